package example;

import io.kopra.api.Counters;
import io.kopra.client.ClientConfig;
import io.kopra.client.KopraClient;
import io.kopra.client.ReadMode;
import io.kopra.client.ValueResult;
import java.nio.file.Path;
import java.time.Duration;

/** Deposits 100 with Alice and transfers 30 to Bob. The argument is the client configuration file. */
public final class Main {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    public static void main(String[] arguments) {
        try (KopraClient client = new KopraClient(ClientConfig.loadFile(Path.of(arguments[0])))) {
            ValueResult bobBalance = client.getValue("account/bob", Deposit.BALANCE_KEY, ReadMode.CURRENT, TIMEOUT);

            client.callProcedure("account/alice", Deposit.NAME, Counters.encodeCounter(100), TIMEOUT).requireCommitted();

            client.runTransaction("account/alice", TIMEOUT, transaction -> {
                if (transaction.addLong(Deposit.BALANCE_KEY, -30) < 0) {
                    throw new IllegalStateException("The balance is below 30");
                }
                transaction.enqueueCall("account/bob", Deposit.NAME, Counters.encodeCounter(30));
            }).requireCommitted();

            // The message is applied after the commit, as a change of Bob's group.
            client.pollChanges("account/bob", bobBalance.position(), bobBalance.historyId(), TIMEOUT);
            printBalance(client, "account/alice");
            printBalance(client, "account/bob");
        }
    }

    private static void printBalance(KopraClient client, String groupId) {
        ValueResult balance = client.getValue(groupId, Deposit.BALANCE_KEY, ReadMode.CURRENT, TIMEOUT);
        System.out.println(groupId + " has " + Counters.decodeCounter(balance.value()));
    }
}
