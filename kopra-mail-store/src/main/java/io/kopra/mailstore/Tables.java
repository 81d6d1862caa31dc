package io.kopra.mailstore;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.kopra.api.Key;
import io.kopra.api.ReadTransaction;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.table.IndexDeclaration;
import io.kopra.api.table.LocalIndex;
import io.kopra.api.table.Table;
import io.kopra.mailstore.proto.Account;
import io.kopra.mailstore.proto.Annotation;
import io.kopra.mailstore.proto.ContentHead;
import io.kopra.mailstore.proto.ContentTail;
import io.kopra.mailstore.proto.ContentUse;
import io.kopra.mailstore.proto.Delivery;
import io.kopra.mailstore.proto.Folder;
import io.kopra.mailstore.proto.FolderName;
import io.kopra.mailstore.proto.FolderPath;
import io.kopra.mailstore.proto.Grant;
import io.kopra.mailstore.proto.StoredMessage;
import io.kopra.mailstore.proto.SubscribedName;
import io.kopra.mailstore.proto.UidBlock;
import java.util.Objects;

/** Every row of an account. */
public final class Tables {
    public static final Table<Account> ACCOUNT = declareTable("account", Account.getDefaultInstance());

    public static final Table<Folder> FOLDERS = declareTable("folder", Folder.getDefaultInstance(), "id");

    /** The folders by name. A row outlives its folder, to keep the name's last UIDVALIDITY. */
    public static final Table<FolderName> FOLDER_NAMES =
            declareTable("folder_name", FolderName.getDefaultInstance(), "path.namespace", "path.name");

    public static final Table<StoredMessage> MESSAGES = Table.createBuilder(
                    "message", StoredMessage.getDefaultInstance())
            .setPrimaryKey("folder_id", "uid")
            .addIndex(IndexDeclaration.declareLocal("mod_seq", "folder_id", "mod_seq")
                    .withStoredFields("uid", "mod_seq", "flags"))
            .build();

    /** Every account has had this index since its first message, so it is always ready. */
    public static final LocalIndex<StoredMessage> MESSAGES_BY_MOD_SEQ = MESSAGES.getLocalIndex("mod_seq");

    /** A bitmap index of {@link #MESSAGES}, without empty blocks. */
    public static final Table<UidBlock> UID_BLOCKS =
            declareTable("uid_block", UidBlock.getDefaultInstance(), "folder_id", "first_uid");

    public static final Table<ContentUse> CONTENT_USES =
            declareTable("use", ContentUse.getDefaultInstance(), "content_id");

    public static final Table<ContentHead> CONTENT_HEADS =
            declareTable("head", ContentHead.getDefaultInstance(), "content_id");

    /** A row is absent if the tail is at {@link #createStreamedTailKey}. */
    public static final Table<ContentTail> CONTENT_TAILS =
            declareTable("tail", ContentTail.getDefaultInstance(), "content_id");

    public static final Table<Delivery> DELIVERIES =
            declareTable("delivery", Delivery.getDefaultInstance(), "day", "digest");

    public static final Table<SubscribedName> SUBSCRIPTIONS =
            declareTable("subscription", SubscribedName.getDefaultInstance(), "mailbox_name");

    public static final Table<Annotation> ANNOTATIONS =
            declareTable("annotation", Annotation.getDefaultInstance(), "folder_id", "key", "private_user");

    /** Has a row for at least each other account in which an ACL names this one. */
    public static final Table<Grant> GRANTS = declareTable("grant", Grant.getDefaultInstance(), "owner", "folder_id");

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

    private static <R extends Message> Table<R> declareTable(String name, R defaultRow, String... primaryKey) {
        return Table.createBuilder(name, defaultRow).setPrimaryKey(primaryKey).build();
    }

    /** {@code query} is a get or a scan. */
    public static QueryResult executeQuery(ReadTransaction transaction, Query query) {
        if (query.hasScan()) {
            return transaction.scanPage(query.getScan());
        }
        ByteString value = transaction.getValue(Key.fromBytes(query.getGet()));
        return value == null
                ? QueryResult.getDefaultInstance()
                : QueryResult.newBuilder().setValue(value).build();
    }
}
