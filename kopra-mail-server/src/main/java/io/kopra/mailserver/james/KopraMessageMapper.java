package io.kopra.mailserver.james;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.kopra.api.KopraException;
import io.kopra.mailserver.account.AccountGroup;
import io.kopra.mailserver.account.AccountTransfer;
import io.kopra.mailserver.account.Folders;
import io.kopra.mailserver.account.MailAccount;
import io.kopra.mailserver.account.MessageContents;
import io.kopra.mailserver.account.MessageSet;
import io.kopra.mailserver.account.Queries;
import io.kopra.mailserver.account.SessionAccounts;
import io.kopra.mailserver.account.UidIntervals;
import io.kopra.mailstore.FlagNames;
import io.kopra.mailstore.Tables;
import io.kopra.mailstore.UidBlocks;
import io.kopra.mailstore.proto.AppendMessage;
import io.kopra.mailstore.proto.ContentHead;
import io.kopra.mailstore.proto.CopyMessages;
import io.kopra.mailstore.proto.Folder;
import io.kopra.mailstore.proto.FolderReference;
import io.kopra.mailstore.proto.MessageChange;
import io.kopra.mailstore.proto.StoreFlags;
import io.kopra.mailstore.proto.StoredMessage;
import io.kopra.mailstore.proto.UidBlock;
import io.kopra.mailstore.proto.UidInterval;
import jakarta.mail.Flags;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.james.mailbox.ApplicableFlagBuilder;
import org.apache.james.mailbox.MessageUid;
import org.apache.james.mailbox.ModSeq;
import org.apache.james.mailbox.exception.MailboxException;
import org.apache.james.mailbox.model.ByteContent;
import org.apache.james.mailbox.model.Mailbox;
import org.apache.james.mailbox.model.MailboxCounters;
import org.apache.james.mailbox.model.MessageMetaData;
import org.apache.james.mailbox.model.MessageRange;
import org.apache.james.mailbox.model.UpdatedFlags;
import org.apache.james.mailbox.store.FlagsUpdateCalculator;
import org.apache.james.mailbox.store.mail.MessageMapper;
import org.apache.james.mailbox.store.mail.model.MailboxMessage;
import org.jspecify.annotations.Nullable;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;

/** James's view of messages. */
record KopraMessageMapper(SessionAccounts accounts) implements MessageMapper {
    @Override
    public Iterator<MailboxMessage> findInMailbox(Mailbox mailbox, MessageRange range, FetchType type, int limit) {
        MailAccount account = getAccount(mailbox);
        Iterator<StoredMessage> rows = Iterators.limit(
                Iterables.concat(Lists.transform(
                                clipToLastUid(mailbox, range),
                                uids -> account.messages()
                                        .iterateMessages(
                                                Conversions.getId(mailbox).folderId(), uids)))
                        .iterator(),
                limit > 0 ? limit : Integer.MAX_VALUE);
        Iterator<MessageContents.LoadedMessage> messages = type == FetchType.METADATA
                ? Iterators.transform(
                        rows,
                        row -> new MessageContents.LoadedMessage(
                                row, ContentHead.getDefaultInstance(), new ByteContent(new byte[0])))
                : account.contents().loadMessages(rows, type == FetchType.FULL);
        return Iterators.transform(messages, message -> Conversions.decodeMessage(mailbox.getMailboxId(), message));
    }

    /** The default implementation reads before it is subscribed to. */
    @Override
    public Flux<MailboxMessage> findInMailboxReactive(Mailbox mailbox, MessageRange range, FetchType type, int limit) {
        return Flux.fromStream(() -> Streams.stream(findInMailbox(mailbox, range, type, limit)));
    }

    @Override
    public MessageMetaData add(Mailbox mailbox, MailboxMessage message) throws MailboxException {
        FolderReference folder = Conversions.createReference(mailbox);
        MessageMetaData metadata = Conversions.decodeMetadata(
                Objects.requireNonNull(appendMessage(mailbox, folder, Conversions.encodeMessage(message), message)));
        message.setUid(metadata.getUid());
        message.setModSeq(metadata.getModSeq());
        return metadata;
    }

    /** Appends to the folder at the path of {@code mailbox}, and creates it if it is absent. {@code digest} may be empty. */
    void deliverMessage(Mailbox mailbox, MailboxMessage message, ByteString digest) throws MailboxException {
        FolderReference folder = FolderReference.newBuilder()
                .setPath(Conversions.encodePath(mailbox.generateAssociatedPath()))
                .build();
        appendMessage(
                mailbox,
                folder,
                Conversions.encodeMessage(message).setDeliveryDigest(digest).setNewFolderId(Folders.generateFolderId()),
                message);
    }

    @Override
    public Iterator<UpdatedFlags> updateFlags(Mailbox mailbox, FlagsUpdateCalculator calculator, MessageRange range)
            throws MailboxException {
        StoreFlags store = Conversions.encodeFlagUpdate(calculator.providedFlags(), calculator.getMode());
        return collectChanges(consumer -> getAccount(mailbox)
                        .messages()
                        .storeFlags(
                                Conversions.createReference(mailbox),
                                List.of(Conversions.encodeRange(range)),
                                store,
                                consumer))
                .stream()
                .map(change -> {
                    MessageMetaData after = Conversions.decodeMetadata(change.getAfter());
                    return UpdatedFlags.builder()
                            .uid(after.getUid())
                            .messageId(after.getMessageId())
                            .modSeq(after.getModSeq())
                            .oldFlags(Conversions.decodeFlags(change.getBefore().getFlagsList()))
                            .newFlags(after.getFlags())
                            .build();
                })
                .iterator();
    }

    @Override
    public void delete(Mailbox mailbox, MailboxMessage message) throws MailboxException {
        deleteMessages(mailbox, List.of(message.getUid()));
    }

    @Override
    public Map<MessageUid, MessageMetaData> deleteMessages(Mailbox mailbox, List<MessageUid> uids)
            throws MailboxException {
        return collectChanges(consumer -> getAccount(mailbox)
                        .messages()
                        .expungeMessages(
                                Conversions.createReference(mailbox),
                                encodeUids(uids),
                                /* requiresDeletedFlag= */ false,
                                consumer))
                .stream()
                .map(change -> Conversions.decodeMetadata(change.getBefore()))
                .collect(ImmutableMap.toImmutableMap(MessageMetaData::getUid, Function.identity()));
    }

    @Override
    public MessageMetaData copy(Mailbox target, MailboxMessage message) throws MailboxException {
        // A message without a UID is in no folder, and brings its own content.
        return message.getUid() == null
                ? add(target, message)
                : copy(target, List.of(message)).getFirst();
    }

    @Override
    public List<MessageMetaData> copy(Mailbox target, List<MailboxMessage> messages) throws MailboxException {
        return transferMessages(target, messages, /* isMove= */ false);
    }

    @Override
    public MessageMetaData move(Mailbox target, MailboxMessage message) throws MailboxException {
        return move(target, List.of(message)).getFirst();
    }

    @Override
    public List<MessageMetaData> move(Mailbox target, List<MailboxMessage> messages) throws MailboxException {
        return transferMessages(target, messages, /* isMove= */ true);
    }

    /** The default implementation commits once for each message. */
    @Override
    public Mono<List<MessageMetaData>> moveReactive(Mailbox target, List<MailboxMessage> messages) {
        return Mono.fromCallable(() -> move(target, messages));
    }

    @Override
    public Flux<MessageUid> listAllMessageUids(Mailbox mailbox) {
        return Flux.fromStream(() -> streamUids(mailbox, MessageRange.all(), UidBlock::getPresent));
    }

    @Override
    public List<MessageUid> retrieveMessagesMarkedForDeletion(Mailbox mailbox, MessageRange range) {
        return streamUids(mailbox, range, UidBlock::getDeleted).toList();
    }

    @Override
    public @Nullable MessageUid findFirstUnseenMessageUid(Mailbox mailbox) {
        return streamUids(mailbox, MessageRange.all(), UidBlock::getUnseen)
                .findFirst()
                .orElse(null);
    }

    @Override
    public List<MessageUid> findRecentMessageUidsInMailbox(Mailbox mailbox) {
        return Streams.stream(getAccount(mailbox)
                        .messages()
                        .iterateMessages(Conversions.getId(mailbox).folderId(), UidBlocks.ALL_UIDS))
                .filter(message -> message.getFlagsList().contains(FlagNames.RECENT))
                .limit(readFolder(mailbox).getRecentCount())
                .map(message -> MessageUid.of(message.getUid()))
                .toList();
    }

    @Override
    public long countMessagesInMailbox(Mailbox mailbox) {
        return readFolder(mailbox).getMessageCount();
    }

    @Override
    public MailboxCounters getMailboxCounters(Mailbox mailbox) {
        Folder folder = readFolder(mailbox);
        return MailboxCounters.builder()
                .mailboxId(mailbox.getMailboxId())
                .count(folder.getMessageCount())
                .unseen(folder.getUnseenCount())
                .build();
    }

    @Override
    public Optional<MessageUid> getLastUid(Mailbox mailbox) {
        return Optional.of(readFolder(mailbox).getLastUid())
                .filter(uid -> uid > 0)
                .map(MessageUid::of);
    }

    @Override
    public ModSeq getHighestModSeq(Mailbox mailbox) {
        return ModSeq.of(readFolder(mailbox).getHighestModSeq());
    }

    @Override
    public Flags getApplicableFlag(Mailbox mailbox) {
        return ApplicableFlagBuilder.from(
                        Conversions.decodeFlags(readFolder(mailbox).getKeywordsList()))
                .build();
    }

    Stream<MessageUid> streamUids(Mailbox mailbox, MessageRange range, Function<UidBlock, ByteString> bitmap) {
        return clipToLastUid(mailbox, range).stream()
                .flatMapToLong(uids -> UidBlocks.streamUids(
                        getAccount(mailbox).group(), Conversions.getId(mailbox).folderId(), uids, bitmap))
                .mapToObj(MessageUid::of);
    }

    /** A scan can be at a later position than the folder's row, from which the response takes UIDNEXT and the counts. */
    private List<UidInterval> clipToLastUid(Mailbox mailbox, MessageRange range) {
        return UidIntervals.clipIntervals(
                List.of(Conversions.encodeRange(range)), 1, readFolder(mailbox).getLastUid());
    }

    /** Between accounts, each message is a commit, and a move that fails can leave a message in both. */
    private List<MessageMetaData> transferMessages(Mailbox target, List<MailboxMessage> messages, boolean isMove)
            throws MailboxException {
        if (messages.isEmpty()) {
            return List.of();
        }
        KopraMailboxId sourceId = (KopraMailboxId) messages.getFirst().getMailboxId();
        Mailbox source = Failures.runCall(() -> Conversions.decodeMailbox(
                sourceId.owner(),
                KopraMailboxMapper.requireFolder(
                        accounts.getAccount(sourceId.owner()).group(), sourceId)));
        List<MessageUid> uids = messages.stream().map(MailboxMessage::getUid).toList();
        if (sourceId.owner().equals(Conversions.getId(target).owner())) {
            CopyMessages copy = CopyMessages.newBuilder()
                    .setTarget(Conversions.createReference(target))
                    .setIsMove(isMove)
                    .build();
            return collectChanges(consumer -> getAccount(source)
                            .messages()
                            .copyMessages(
                                    Conversions.createReference(source),
                                    new MessageSet(encodeUids(uids)),
                                    copy,
                                    consumer))
                    .stream()
                    .map(change -> Conversions.decodeMetadata(change.getAfter()))
                    .toList();
        }
        AccountTransfer transfer = new AccountTransfer(
                getAccount(source),
                Conversions.createReference(source),
                getAccount(target),
                Conversions.createReference(target));
        return Failures.runCall(() -> transfer.transferMessages(new MessageSet(encodeUids(uids)), isMove)).stream()
                .map(change -> Conversions.decodeMetadata(change.getAfter()))
                .toList();
    }

    private @Nullable StoredMessage appendMessage(
            Mailbox mailbox, FolderReference folder, AppendMessage.Builder append, MailboxMessage message)
            throws MailboxException {
        try (InputStream input = message.getFullContent()) {
            return getAccount(mailbox).contents().appendMessage(folder, append, input);
        } catch (KopraException exception) {
            throw Failures.translateFailure(exception);
        } catch (IOException exception) {
            throw new MailboxException("Cannot read the message for folder " + mailbox.getName(), exception);
        }
    }

    private MailAccount getAccount(Mailbox mailbox) {
        return accounts.getAccount(Conversions.getId(mailbox).owner());
    }

    /** Caches the row for the rest of the command. A deleted folder is empty. */
    private Folder readFolder(Mailbox mailbox) {
        AccountGroup group = getAccount(mailbox).group();
        long folderId = Conversions.getId(mailbox).folderId();
        group.prefetchRows(List.of(Queries.createGetQuery(Tables.FOLDERS, folderId)));
        return Objects.requireNonNullElse(Tables.FOLDERS.getRow(group, folderId), Folder.getDefaultInstance());
    }

    private static List<UidInterval> encodeUids(List<MessageUid> uids) {
        return UidIntervals.collectUids(uids.stream().mapToLong(MessageUid::asLong));
    }

    private static List<MessageChange> collectChanges(Consumer<Consumer<MessageChange>> operation)
            throws MailboxException {
        return Failures.runCall(() -> {
            List<MessageChange> changes = new ArrayList<>();
            operation.accept(changes::add);
            return changes;
        });
    }
}
