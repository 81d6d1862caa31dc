package io.kopra.mailstore;

import com.google.protobuf.Empty;
import com.google.protobuf.StringValue;
import io.kopra.api.Key;
import io.kopra.api.ReadTransaction;
import io.kopra.mailstore.proto.Account;
import io.kopra.mailstore.proto.ContentHead;
import io.kopra.mailstore.proto.ContentTail;
import io.kopra.mailstore.proto.ContentUse;
import io.kopra.mailstore.proto.FlagState;
import io.kopra.mailstore.proto.Folder;
import io.kopra.mailstore.proto.FolderName;
import io.kopra.mailstore.proto.FolderPath;
import io.kopra.mailstore.proto.StoredMessage;
import io.kopra.mailstore.proto.UidBlock;
import java.util.Objects;

/** Every row of an account. Each comment lists the key's elements after the table's name. */
public final class Tables {
    /** No elements. */
    public static final Table<Account> ACCOUNT = new Table<>("account", Account.parser());

    /** Folder id. */
    public static final Table<Folder> FOLDERS = new Table<>("folder", Folder.parser());

    /** Namespace, name. An index of {@link #FOLDERS}. */
    public static final Table<FolderName> FOLDER_NAMES = new Table<>("folder_name", FolderName.parser());

    /** Folder id, UID. */
    public static final Table<StoredMessage> MESSAGES = new Table<>("message", StoredMessage.parser());

    /** Folder id, MODSEQ, UID. A covering index of {@link #MESSAGES}. */
    public static final Table<FlagState> MESSAGES_BY_MOD_SEQ = new Table<>("mod_seq", FlagState.parser());

    /** Folder id, first UID. A bitmap index of {@link #MESSAGES}, without empty blocks. */
    public static final Table<UidBlock> UID_BLOCKS = new Table<>("uid_block", UidBlock.parser());

    /** Content id. */
    public static final Table<ContentUse> CONTENT_USES = new Table<>("use", ContentUse.parser());

    /** Content id. */
    public static final Table<ContentHead> CONTENT_HEADS = new Table<>("head", ContentHead.parser());

    /** Content id. Absent if the tail is at {@link #createStreamedTailKey}. */
    public static final Table<ContentTail> CONTENT_TAILS = new Table<>("tail", ContentTail.parser());

    /** Day since 1970, digest. */
    public static final Table<Empty> DELIVERIES = new Table<>("delivery", Empty.parser());

    /** Mailbox name. */
    public static final Table<Empty> SUBSCRIPTIONS = new Table<>("subscription", Empty.parser());

    /** Folder id, annotation key. */
    public static final Table<StringValue> ANNOTATIONS = new Table<>("annotation", StringValue.parser());

    /** Owner, folder id. A superset of the folders of other accounts whose ACL names this one. */
    public static final Table<Empty> GRANTS = new Table<>("grant", Empty.parser());

    private Tables() {}

    public static Key createStreamedTailKey(long contentId) {
        return Key.fromElements("streamed_tail", contentId);
    }

    public static Account getAccount(ReadTransaction transaction) {
        return Objects.requireNonNullElse(ACCOUNT.getRow(transaction), Account.getDefaultInstance());
    }

    static FolderName getFolderName(ReadTransaction transaction, FolderPath path) {
        return Objects.requireNonNullElse(
                FOLDER_NAMES.getRow(transaction, path.getNamespace(), path.getName()), FolderName.getDefaultInstance());
    }
}
