package io.kopra.mailserver.james;

import io.kopra.api.table.Selection;
import io.kopra.mailserver.account.AccountGroup;
import io.kopra.mailserver.account.SessionAccounts;
import io.kopra.mailstore.Tables;
import io.kopra.mailstore.proto.SubscribedName;
import java.util.List;
import org.apache.james.core.Username;
import org.apache.james.mailbox.store.user.SubscriptionMapper;
import org.apache.james.mailbox.store.user.model.Subscription;

record KopraSubscriptionMapper(SessionAccounts accounts) implements SubscriptionMapper {
    @Override
    public void save(Subscription subscription) {
        getGroup(subscription.getUser())
                .runTransaction(transaction -> Tables.SUBSCRIPTIONS.putRow(
                        transaction,
                        SubscribedName.newBuilder()
                                .setMailboxName(subscription.getMailbox())
                                .build()));
    }

    @Override
    public void delete(Subscription subscription) {
        getGroup(subscription.getUser())
                .runTransaction(transaction -> Tables.SUBSCRIPTIONS.deleteRow(transaction, subscription.getMailbox()));
    }

    @Override
    public List<Subscription> findSubscriptionsForUser(Username user) {
        return Tables.SUBSCRIPTIONS.readRows(getGroup(user), Selection.ALL).stream()
                .map(row -> new Subscription(user, row.getMailboxName()))
                .toList();
    }

    private AccountGroup getGroup(Username user) {
        return accounts.getAccount(user.asString()).group();
    }
}
