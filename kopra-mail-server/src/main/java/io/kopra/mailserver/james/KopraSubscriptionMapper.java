package io.kopra.mailserver.james;

import com.google.protobuf.Empty;
import io.kopra.mailserver.account.AccountGroup;
import io.kopra.mailserver.account.SessionAccounts;
import io.kopra.mailstore.Tables;
import java.util.List;
import org.apache.james.core.Username;
import org.apache.james.mailbox.store.user.SubscriptionMapper;
import org.apache.james.mailbox.store.user.model.Subscription;

record KopraSubscriptionMapper(SessionAccounts accounts) implements SubscriptionMapper {
    @Override
    public void save(Subscription subscription) {
        getGroup(subscription.getUser())
                .runTransaction(transaction -> Tables.SUBSCRIPTIONS.putRow(
                        transaction, Empty.getDefaultInstance(), subscription.getMailbox()));
    }

    @Override
    public void delete(Subscription subscription) {
        getGroup(subscription.getUser())
                .runTransaction(transaction -> Tables.SUBSCRIPTIONS.deleteRow(transaction, subscription.getMailbox()));
    }

    @Override
    public List<Subscription> findSubscriptionsForUser(Username user) {
        return Tables.SUBSCRIPTIONS.readRows(getGroup(user)).keySet().stream()
                .map(key -> new Subscription(user, key.getString(1)))
                .toList();
    }

    private AccountGroup getGroup(Username user) {
        return accounts.getAccount(user.asString()).group();
    }
}
