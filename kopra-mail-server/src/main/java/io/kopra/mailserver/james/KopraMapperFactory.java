package io.kopra.mailserver.james;

import io.kopra.mailserver.account.SessionAccounts;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.james.mailbox.MailboxSession;
import org.apache.james.mailbox.store.MailboxSessionMapperFactory;
import org.apache.james.mailbox.store.mail.MailboxMapper;
import org.apache.james.mailbox.store.mail.MessageIdMapper;
import org.apache.james.mailbox.store.mail.ModSeqProvider;
import org.apache.james.mailbox.store.mail.UidProvider;
import org.apache.james.mailbox.store.user.SubscriptionMapper;

/** The mappers of one connection. */
final class KopraMapperFactory extends MailboxSessionMapperFactory {
    private final SessionAccounts accounts;
    private final Supplier<Set<String>> owners;

    KopraMapperFactory(SessionAccounts accounts, Supplier<Set<String>> owners) {
        this.accounts = accounts;
        this.owners = owners;
    }

    @Override
    public MailboxMapper createMailboxMapper(MailboxSession session) {
        return new KopraMailboxMapper(accounts, owners);
    }

    @Override
    public KopraMessageMapper createMessageMapper(MailboxSession session) {
        return new KopraMessageMapper(accounts);
    }

    @Override
    public KopraAnnotationMapper createAnnotationMapper(MailboxSession session) {
        return new KopraAnnotationMapper(accounts, session.getUser().asString());
    }

    @Override
    public SubscriptionMapper createSubscriptionMapper(MailboxSession session) {
        return new KopraSubscriptionMapper(accounts);
    }

    @Override
    public MessageIdMapper createMessageIdMapper(MailboxSession session) {
        throw new UnsupportedOperationException("Only JMAP finds a message by its id");
    }

    @Override
    public UidProvider getUidProvider(MailboxSession session) {
        throw new UnsupportedOperationException("A UID is allocated only by the commit of its message");
    }

    @Override
    public ModSeqProvider getModSeqProvider(MailboxSession session) {
        throw new UnsupportedOperationException("A MODSEQ is allocated only by the commit of its change");
    }
}
