package io.kopra.mailserver.james;

import com.google.protobuf.ByteString;
import io.kopra.mailserver.account.SessionAccounts;
import jakarta.mail.Flags;
import java.io.IOException;
import java.time.Clock;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.commons.lang3.tuple.Pair;
import org.apache.james.core.Username;
import org.apache.james.events.EventBus;
import org.apache.james.mailbox.Authenticator;
import org.apache.james.mailbox.Authorizator;
import org.apache.james.mailbox.MailboxSession;
import org.apache.james.mailbox.MessageManager;
import org.apache.james.mailbox.MessageUid;
import org.apache.james.mailbox.SessionProvider;
import org.apache.james.mailbox.exception.MailboxException;
import org.apache.james.mailbox.model.Content;
import org.apache.james.mailbox.model.FetchGroup;
import org.apache.james.mailbox.model.Mailbox;
import org.apache.james.mailbox.model.MailboxACL;
import org.apache.james.mailbox.model.MailboxConstants;
import org.apache.james.mailbox.model.MailboxPath;
import org.apache.james.mailbox.model.MessageId;
import org.apache.james.mailbox.model.MessageMetaData;
import org.apache.james.mailbox.model.MessageRange;
import org.apache.james.mailbox.model.MessageResult;
import org.apache.james.mailbox.model.ThreadId;
import org.apache.james.mailbox.model.UidValidity;
import org.apache.james.mailbox.store.MailboxManagerConfiguration;
import org.apache.james.mailbox.store.MessageFactory;
import org.apache.james.mailbox.store.MessageStorer;
import org.apache.james.mailbox.store.NoMailboxPathLocker;
import org.apache.james.mailbox.store.PreDeletionHooks;
import org.apache.james.mailbox.store.SessionProviderImpl;
import org.apache.james.mailbox.store.StoreMailboxManager;
import org.apache.james.mailbox.store.StoreMessageManager;
import org.apache.james.mailbox.store.StoreRightManager;
import org.apache.james.mailbox.store.mail.NaiveThreadIdGuessingAlgorithm;
import org.apache.james.mailbox.store.mail.model.MailboxMessage;
import org.apache.james.mailbox.store.mail.model.impl.MessageParserImpl;
import org.apache.james.mailbox.store.quota.QuotaComponents;
import org.apache.james.mime4j.message.HeaderImpl;
import org.reactivestreams.Publisher;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;

/** James's mailbox logic on the accounts of one connection. */
public final class KopraMailboxManager extends StoreMailboxManager {
    private final KopraMapperFactory mappers;

    /** The parts of a manager that James's test suites set. */
    record Settings(int maxAnnotationCount, int maxAnnotationBytes, PreDeletionHooks hooks) {
        static final Settings DEFAULT = new Settings(
                MailboxConstants.DEFAULT_LIMIT_ANNOTATIONS_ON_MAILBOX,
                MailboxConstants.DEFAULT_LIMIT_ANNOTATION_SIZE,
                PreDeletionHooks.NO_PRE_DELETION_HOOK);
    }

    private KopraMailboxManager(
            KopraMapperFactory mappers,
            SessionProvider sessions,
            EventBus eventBus,
            StoreRightManager rights,
            Settings settings) {
        super(
                mappers,
                sessions,
                new NoMailboxPathLocker(),
                new MessageParserImpl(),
                KopraMessageId.FACTORY,
                new KopraAnnotationManager(mappers, rights, settings),
                eventBus,
                rights,
                QuotaComponents.disabled(sessions, mappers),
                new StreamingSearchIndex(mappers),
                MailboxManagerConfiguration.DEFAULT,
                settings.hooks(),
                new NaiveThreadIdGuessingAlgorithm(),
                Clock.systemUTC());
        this.mappers = mappers;
    }

    /** {@code owners} supplies the addresses of all accounts. */
    public static KopraMailboxManager createManager(
            SessionAccounts accounts, Supplier<Set<String>> owners, Authenticator authenticator) {
        return createManager(new KopraMapperFactory(accounts, owners), authenticator, Settings.DEFAULT);
    }

    static KopraMailboxManager createManager(
            KopraMapperFactory mappers, Authenticator authenticator, Settings settings) {
        EventBus eventBus = JamesRuntime.createEventBus();
        SessionProvider sessions =
                new SessionProviderImpl(authenticator, (_, _) -> Authorizator.AuthorizationState.FORBIDDEN);
        return new KopraMailboxManager(mappers, sessions, eventBus, new KopraRightManager(mappers, eventBus), settings);
    }

    @Override
    public EnumSet<MailboxCapabilities> getSupportedMailboxCapabilities() {
        // Quota stands for James's quota events, not for IMAP's QUOTA.
        return EnumSet.complementOf(EnumSet.of(MailboxCapabilities.Quota));
    }

    @Override
    public EnumSet<MessageCapabilities> getSupportedMessageCapabilities() {
        return EnumSet.of(MessageCapabilities.UniqueID);
    }

    /**
     * Stores {@code content} in the INBOX of {@code user} with one commit and no read, unless {@code digest} has been
     * delivered. Without a Message-ID or Received field, equal bytes may be two messages, so the digest is ignored.
     */
    public void deliverMessage(Username user, Content content, ByteString digest) throws MailboxException {
        MailboxSession session = createSystemSession(user);
        Mailbox inbox = new Mailbox(MailboxPath.inbox(user), UidValidity.of(1), new KopraMailboxId(user.asString(), 0));
        createMessageManager(inbox, (message, header) -> {
                    boolean isIdentified = header.getField("Message-ID") != null || header.getField("Received") != null;
                    mappers.createMessageMapper(session)
                            .deliverMessage(inbox, message, isIdentified ? digest : ByteString.EMPTY);
                    // James requires a UID for its result, which this method discards.
                    message.setUid(MessageUid.MIN_VALUE);
                    return message.metaData();
                })
                .appendMessage(MessageManager.AppendCommand.builder().build(content), session);
    }

    @Override
    protected StoreMessageManager createMessageManager(Mailbox mailbox, MailboxSession session) {
        return createMessageManager(
                mailbox, (message, _) -> mappers.createMessageMapper(session).add(mailbox, message));
    }

    private StoreMessageManager createMessageManager(Mailbox mailbox, ParsedMessageStore store) {
        MessageStorer storer = (_, internalDate, size, _, parsedContent, flags, properties, _, _, header) -> {
            MessageId messageId = getMessageIdFactory().generate();
            // A stored \Recent would make SELECT a write. IMAP4rev2 has dropped the flag.
            flags.remove(Flags.Flag.RECENT);
            Content content =
                    parsedContent instanceof HeaderLimit.ParsedContent(Content original) ? original : parsedContent;
            int headerBytes;
            try {
                headerBytes = HeaderLimit.countHeaderBytes(content);
            } catch (IOException exception) {
                throw new MailboxException("Cannot read the message", exception);
            }
            MailboxMessage message = new MessageFactory.StoreMessageFactory()
                    .createMessage(
                            messageId,
                            ThreadId.fromBaseMessageId(messageId),
                            mailbox,
                            internalDate,
                            internalDate,
                            size,
                            headerBytes,
                            content,
                            flags,
                            properties,
                            List.of());
            return Mono.fromCallable(() -> Pair.of(store.storeMessage(message, header), Optional.empty()));
        };
        return new StoreMessageManager(
                getSupportedMessageCapabilities(),
                mappers,
                getMessageSearchIndex(),
                getEventBus(),
                getLocker(),
                mailbox,
                getQuotaComponents().getQuotaManager(),
                getQuotaComponents().getQuotaRootResolver(),
                configuration.getBatchSizes(),
                getStoreRightManager(),
                getPreDeletionHooks(),
                storer) {
            @Override
            public AppendResult appendMessage(AppendCommand command, MailboxSession session) throws MailboxException {
                return super.appendMessage(HeaderLimit.limitCommand(command), session);
            }

            @Override
            public Publisher<AppendResult> appendMessageReactive(AppendCommand command, MailboxSession session) {
                return super.appendMessageReactive(HeaderLimit.limitCommand(command), session);
            }

            @Override
            public Flags getPermanentFlags(MailboxSession session) {
                Flags flags = super.getPermanentFlags(session);
                flags.add(Flags.Flag.USER);
                return flags;
            }

            @Override
            public Publisher<MessageResult> getMessagesReactive(
                    MessageRange range, FetchGroup fetchGroup, MailboxSession session) {
                // James checks this right for STATUS, but not for the same items of LIST.
                if (!getStoreRightManager().hasRight(mailbox, MailboxACL.Right.Read, session)) {
                    return Flux.empty();
                }
                return super.getMessagesReactive(range, fetchGroup, session);
            }
        };
    }

    private interface ParsedMessageStore {
        MessageMetaData storeMessage(MailboxMessage message, HeaderImpl header) throws MailboxException;
    }
}
