package io.kopra.mailserver.james;

import com.github.fge.lambdas.Throwing;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableBiMap;
import io.kopra.mailserver.account.MessageContents;
import io.kopra.mailserver.account.UidIntervals;
import io.kopra.mailstore.Acls;
import io.kopra.mailstore.FlagNames;
import io.kopra.mailstore.UidBlocks;
import io.kopra.mailstore.proto.AppendMessage;
import io.kopra.mailstore.proto.Folder;
import io.kopra.mailstore.proto.FolderPath;
import io.kopra.mailstore.proto.FolderReference;
import io.kopra.mailstore.proto.MimeProperty;
import io.kopra.mailstore.proto.StoreFlags;
import io.kopra.mailstore.proto.StoredMessage;
import io.kopra.mailstore.proto.UidInterval;
import jakarta.mail.Flags;
import java.time.Instant;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.james.core.Username;
import org.apache.james.mailbox.MessageManager;
import org.apache.james.mailbox.MessageUid;
import org.apache.james.mailbox.ModSeq;
import org.apache.james.mailbox.model.Mailbox;
import org.apache.james.mailbox.model.MailboxACL;
import org.apache.james.mailbox.model.MailboxId;
import org.apache.james.mailbox.model.MailboxPath;
import org.apache.james.mailbox.model.MessageMetaData;
import org.apache.james.mailbox.model.MessageRange;
import org.apache.james.mailbox.model.ThreadId;
import org.apache.james.mailbox.model.UidValidity;
import org.apache.james.mailbox.store.mail.model.MailboxMessage;
import org.apache.james.mailbox.store.mail.model.Property;
import org.apache.james.mailbox.store.mail.model.StandardNames;
import org.apache.james.mailbox.store.mail.model.impl.Properties;
import org.apache.james.mailbox.store.mail.model.impl.SimpleMailboxMessage;
import org.jspecify.annotations.Nullable;

/** Converts between James's types and the rows of an account. */
public final class Conversions {
    private static final ImmutableBiMap<String, Flags.Flag> SYSTEM_FLAGS = ImmutableBiMap.of(
            FlagNames.ANSWERED,
            Flags.Flag.ANSWERED,
            FlagNames.DRAFT,
            Flags.Flag.DRAFT,
            FlagNames.FLAGGED,
            Flags.Flag.FLAGGED,
            FlagNames.DELETED,
            Flags.Flag.DELETED,
            FlagNames.RECENT,
            Flags.Flag.RECENT,
            FlagNames.SEEN,
            Flags.Flag.SEEN);

    private static final CharMatcher ATOM_CHARS = CharMatcher.inRange('!', '~').and(CharMatcher.noneOf("(){%*\"\\]"));

    private static final int MAX_PROPERTY_BYTES = 64 << 10;

    /** RFC 6838 allows 127. */
    private static final int MAX_MEDIA_TYPE_CHARS = 1 << 10;

    private Conversions() {}

    /** Returns the empty string for the null user of a path outside any account. */
    public static String encodeOwner(@Nullable Username user) {
        return user == null ? "" : user.asString();
    }

    public static FolderPath encodePath(MailboxPath path) {
        return FolderPath.newBuilder()
                .setNamespace(path.getNamespace())
                .setName(path.getName())
                .build();
    }

    public static StoreFlags encodeFlagUpdate(Flags flags, MessageManager.FlagsUpdateMode mode) {
        return StoreFlags.newBuilder()
                .setMode(StoreFlags.Mode.valueOf(mode.name()))
                .addAllFlags(encodeFlags(flags))
                .build();
    }

    /** Returns whether {@code name} is an atom, as RFC 3501 requires of a keyword. A response cannot quote a flag. */
    public static boolean isKeyword(String name) {
        return !name.isEmpty() && ATOM_CHARS.matchesAllOf(name);
    }

    /** Omits a name that is no keyword, which release 0.6.0 may have stored. */
    public static Flags decodeFlags(List<String> names) {
        Flags flags = new Flags();
        for (String name : names) {
            Flags.Flag systemFlag = SYSTEM_FLAGS.get(name);
            if (systemFlag != null) {
                flags.add(systemFlag);
            } else if (isKeyword(name)) {
                flags.add(name);
            }
        }
        return flags;
    }

    public static MessageMetaData decodeMetadata(StoredMessage message) {
        return new MessageMetaData(
                MessageUid.of(message.getUid()),
                ModSeq.of(message.getModSeq()),
                decodeFlags(message.getFlagsList()),
                message.getSizeBytes(),
                decodeDate(message.getInternalDateMillis()),
                Optional.of(decodeDate(message.getSaveDateMillis())),
                new KopraMessageId(message.getEmailId()),
                ThreadId.fromBaseMessageId(new KopraMessageId(
                        message.getThreadId().isEmpty() ? message.getEmailId() : message.getThreadId())));
    }

    static List<String> encodeFlags(Flags flags) {
        Stream<String> systemNames = SYSTEM_FLAGS.entrySet().stream()
                .filter(entry -> flags.contains(entry.getValue()))
                .map(Map.Entry::getKey);
        return Stream.concat(systemNames, Stream.of(flags.getUserFlags())).toList();
    }

    static KopraMailboxId getId(Mailbox mailbox) {
        return (KopraMailboxId) mailbox.getMailboxId();
    }

    static FolderReference createReference(Mailbox mailbox) {
        return FolderReference.newBuilder()
                .setId(getId(mailbox).folderId())
                .setPath(encodePath(mailbox.generateAssociatedPath()))
                .setUidValidity(mailbox.getUidValidity().asLong())
                .build();
    }

    static UidInterval encodeRange(MessageRange range) {
        return UidIntervals.createInterval(
                Math.min(range.getUidFrom().asLong(), UidBlocks.MAX_UID),
                Math.min(range.getUidTo().asLong(), UidBlocks.MAX_UID));
    }

    static Mailbox decodeMailbox(String owner, Folder folder) {
        MailboxPath path = new MailboxPath(
                folder.getPath().getNamespace(),
                owner.isEmpty() ? null : Username.of(owner),
                folder.getPath().getName());
        Mailbox mailbox =
                new Mailbox(path, UidValidity.of(folder.getUidValidity()), new KopraMailboxId(owner, folder.getId()));
        mailbox.setACL(decodeAcl(folder));
        return mailbox;
    }

    static MailboxACL decodeAcl(Folder folder) {
        Map<MailboxACL.EntryKey, MailboxACL.Rfc4314Rights> entries = new HashMap<>();
        Acls.canonicalizeAcl(folder.getAclMap())
                .forEach(Throwing.biConsumer((identifier, rights) -> entries.put(
                        MailboxACL.EntryKey.deserialize(identifier), MailboxACL.Rfc4314Rights.deserialize(rights))));
        return new MailboxACL(entries);
    }

    static MailboxACL.EntryKey canonicalizeKey(MailboxACL.EntryKey key) {
        // A login accepts every spelling that Username does, such as a domain in brackets.
        return key.getNameType() == MailboxACL.NameType.user
                ? MailboxACL.EntryKey.createUserEntryKey(Username.of(key.getName()), key.isNegative())
                : key;
    }

    static Map<String, String> encodeAcl(MailboxACL acl) {
        return acl.getEntries().entrySet().stream()
                .collect(Collectors.toMap(
                        entry -> Acls.canonicalizeIdentifier(entry.getKey().serialize()),
                        entry -> entry.getValue().serialize()));
    }

    /** Omits the message's bytes. */
    static AppendMessage.Builder encodeMessage(MailboxMessage message) {
        AppendMessage.Builder append = AppendMessage.newBuilder();
        String emailId = message.getMessageId().serialize();
        String threadId = message.getThreadId().serialize();
        append.getMessageBuilder()
                .addAllFlags(encodeFlags(message.createFlags()))
                .setSizeBytes(message.getFullContentOctets())
                .setHeaderBytes(message.getHeaderOctets())
                .setInternalDateMillis(message.getInternalDate().toInstant().toEpochMilli())
                .setEmailId(emailId)
                .setThreadId(threadId.equals(emailId) ? "" : threadId);
        // The properties share a row with the header. Without a bound, no retry could store the message.
        int remainingBytes = MAX_PROPERTY_BYTES;
        for (Property property : message.getProperties().toProperties()) {
            // A structure needs its type and subtype, so those are shortened instead of omitted.
            boolean isMediaType = property.getNamespace().equals(StandardNames.MIME_MIME_TYPE_SPACE);
            String value = Objects.requireNonNullElse(property.getValue(), "");
            MimeProperty encoded = MimeProperty.newBuilder()
                    .setNamespace(property.getNamespace())
                    .setName(property.getLocalName())
                    .setValue(isMediaType ? Ascii.truncate(value, MAX_MEDIA_TYPE_CHARS, "") : value)
                    .build();
            if (isMediaType || encoded.getSerializedSize() <= remainingBytes) {
                remainingBytes -= encoded.getSerializedSize();
                append.getHeadBuilder().addProperties(encoded);
            }
        }
        if (message.getTextualLineCount() != null) {
            append.getHeadBuilder().setLineCount(message.getTextualLineCount());
        }
        return append;
    }

    static MailboxMessage decodeMessage(MailboxId mailboxId, MessageContents.LoadedMessage loaded) {
        MessageMetaData metadata = decodeMetadata(loaded.message());
        List<Property> properties = loaded.head().getPropertiesList().stream()
                .map(property -> new Property(property.getNamespace(), property.getName(), property.getValue()))
                .toList();
        return SimpleMailboxMessage.builder()
                .mailboxId(mailboxId)
                .uid(metadata.getUid())
                .modseq(metadata.getModSeq())
                .flags(metadata.getFlags())
                .size(metadata.getSize())
                .internalDate(metadata.getInternalDate())
                .saveDate(metadata.getSaveDate())
                .messageId(metadata.getMessageId())
                .threadId(metadata.getThreadId())
                .bodyStartOctet((int) loaded.message().getHeaderBytes())
                .properties(new Properties(
                        properties, loaded.head().hasLineCount() ? loaded.head().getLineCount() : null))
                .content(loaded.bytes())
                .build();
    }

    private static Date decodeDate(long millis) {
        return Date.from(Instant.ofEpochMilli(millis));
    }
}
