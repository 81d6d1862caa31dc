package io.kopra.mailserver.james;

import io.kopra.mailserver.TestStore;
import io.kopra.mailserver.account.CleanupCalls;
import io.kopra.mailserver.account.Folders;
import io.kopra.mailserver.account.SessionAccounts;
import io.kopra.mailstore.launch.MailServerOptions;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.james.events.EventBus;
import org.apache.james.mailbox.MailboxManagerTest;
import org.apache.james.mailbox.MessageUid;
import org.apache.james.mailbox.ModSeq;
import org.apache.james.mailbox.SubscriptionManager;
import org.apache.james.mailbox.model.Mailbox;
import org.apache.james.mailbox.model.MailboxId;
import org.apache.james.mailbox.model.MessageId;
import org.apache.james.mailbox.store.FakeAuthenticator;
import org.apache.james.mailbox.store.PreDeletionHooks;
import org.apache.james.mailbox.store.StoreSubscriptionManager;
import org.apache.james.mailbox.store.mail.AnnotationMapper;
import org.apache.james.mailbox.store.mail.AttachmentMapper;
import org.apache.james.mailbox.store.mail.MailboxMapper;
import org.apache.james.mailbox.store.mail.MessageIdMapper;
import org.apache.james.mailbox.store.mail.model.AnnotationMapperTest;
import org.apache.james.mailbox.store.mail.model.MailboxMapperACLTest;
import org.apache.james.mailbox.store.mail.model.MailboxMapperTest;
import org.apache.james.mailbox.store.mail.model.MapperProvider;
import org.apache.james.mailbox.store.mail.model.MessageMapperTest;
import org.apache.james.mailbox.store.mail.model.MessageMoveTest;
import org.apache.james.mailbox.store.user.SubscriptionMapper;
import org.apache.james.mailbox.store.user.SubscriptionMapperTest;
import org.apache.james.utils.UpdatableTickingClock;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the test suites that Apache James provides for a storage back end. docs/mail-server.md lists the skipped tests. */
@Tag("slow")
class JamesSuitesTest {
    private static final Set<String> OWNERS = Stream.concat(
                    Stream.of("user", "user1", "user2", "user_1", "user_2", "benwa", "bob", "boby"),
                    IntStream.range(0, 9).mapToObj(index -> "user" + index % 3 + "@localhost" + index / 3))
            .collect(Collectors.toSet());

    private static final String NO_RECENT_FLAG = "The server never sets \\Recent";
    private static final String ONE_ACCOUNT = "A folder cannot move to another account's group";
    private static final Map<String, String> SKIP_REASONS = Map.of(
            "copiedMessageShouldBeMarkedAsRecent", NO_RECENT_FLAG,
            "copiedRecentMessageShouldBeMarkedAsRecent", NO_RECENT_FLAG,
            "movingAMessageShouldReturnCorrectMetadata", NO_RECENT_FLAG,
            "renameShouldRenameTheMailbox", "The account allocates UIDVALIDITY, and the test expects its own value",
            "renameMailboxByIdShouldReturnRenamedResultWhenDestinationIsSharedMailboxWithParentHasCreateMailboxRight",
                    ONE_ACCOUNT,
            "renameMailboxByIdShouldReturnRenamedResultWhenOriginalIsSharedMailboxWithDeleteMailboxRight", ONE_ACCOUNT);

    @RegisterExtension
    static final ExecutionCondition SKIP_CONDITION = context -> context.getTestMethod()
            .map(method -> SKIP_REASONS.get(method.getName()))
            .map(ConditionEvaluationResult::disabled)
            .orElse(ConditionEvaluationResult.enabled("Not in SKIP_REASONS"));

    private final MailServerOptions.Storage storage = TestStore.createStorage(0);
    private final SessionAccounts accounts =
            new SessionAccounts(TestStore.CLIENT, storage, new CleanupCalls(TestStore.CLIENT, storage));
    private final UpdatableTickingClock clock = new UpdatableTickingClock(Instant.now());
    private final KopraMapperFactory mappers = new KopraMapperFactory(accounts, () -> OWNERS);
    private final Provider provider = new Provider();

    @Nested
    class Mailboxes extends MailboxMapperTest {
        @Override
        protected MailboxMapper createMailboxMapper() {
            return provider.createMailboxMapper();
        }

        @Override
        protected MailboxId generateId() {
            return provider.generateId();
        }
    }

    @Nested
    class Acls extends MailboxMapperACLTest {
        @Override
        protected MailboxMapper createMailboxMapper() {
            return provider.createMailboxMapper();
        }
    }

    @Nested
    class MessageRows extends MessageMapperTest {
        @Override
        protected MapperProvider createMapperProvider() {
            return provider;
        }

        @Override
        protected UpdatableTickingClock updatableTickingClock() {
            return clock;
        }
    }

    @Nested
    class Moves extends MessageMoveTest {
        @Override
        protected MapperProvider createMapperProvider() {
            return provider;
        }
    }

    @Nested
    class Annotations extends AnnotationMapperTest {
        @Override
        protected AnnotationMapper createAnnotationMapper() {
            return new KopraAnnotationMapper(accounts, "user@example.com");
        }

        @Override
        protected MailboxId generateMailboxId() {
            return provider.generateId();
        }
    }

    @Nested
    class Subscriptions extends SubscriptionMapperTest {
        @Override
        protected SubscriptionMapper createSubscriptionMapper() {
            return new KopraSubscriptionMapper(accounts);
        }
    }

    @Nested
    class Manager extends MailboxManagerTest<KopraMailboxManager> {
        private KopraMailboxManager manager;

        @Override
        protected KopraMailboxManager provideMailboxManager() {
            PreDeletionHooks hooks = new PreDeletionHooks(preDeletionHooks(), JamesRuntime.METRICS);
            manager = KopraMailboxManager.createManager(
                    mappers, new FakeAuthenticator(), new KopraMailboxManager.Settings(3, 30, hooks));
            return manager;
        }

        @Override
        protected SubscriptionManager provideSubscriptionManager() {
            return new StoreSubscriptionManager(mappers, mappers, manager.getEventBus());
        }

        @Override
        protected EventBus retrieveEventBus(KopraMailboxManager mailboxManager) {
            return mailboxManager.getEventBus();
        }
    }

    private final class Provider implements MapperProvider {
        private final AtomicLong lastGeneratedUid = new AtomicLong(1_000);

        @Override
        public List<Capabilities> getSupportedCapabilities() {
            return List.of(Capabilities.values());
        }

        @Override
        public MailboxMapper createMailboxMapper() {
            return mappers.createMailboxMapper(null);
        }

        @Override
        public KopraMessageMapper createMessageMapper() {
            return mappers.createMessageMapper(null);
        }

        @Override
        public MessageIdMapper createMessageIdMapper() {
            return mappers.createMessageIdMapper(null);
        }

        @Override
        public AttachmentMapper createAttachmentMapper() {
            throw new UnsupportedOperationException("Only JMAP stores attachments apart from their messages");
        }

        @Override
        public MailboxId generateId() {
            return new KopraMailboxId("benwa", Folders.generateFolderId());
        }

        @Override
        public MessageId generateMessageId() {
            return KopraMessageId.FACTORY.generate();
        }

        @Override
        public MessageUid generateMessageUid(Mailbox mailbox) {
            return MessageUid.of(lastGeneratedUid.incrementAndGet());
        }

        @Override
        public ModSeq generateModSeq(Mailbox mailbox) {
            return highestModSeq(mailbox).next();
        }

        @Override
        public ModSeq highestModSeq(Mailbox mailbox) {
            return createMessageMapper().getHighestModSeq(mailbox);
        }

        @Override
        public boolean supportPartialAttachmentFetch() {
            return false;
        }
    }
}
