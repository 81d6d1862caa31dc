package peers;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.Mutations;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Writes;
import io.kopra.client.ClientConfig;
import io.kopra.client.CommitOutcome;
import io.kopra.client.KopraClient;
import io.kopra.client.ReadMode;
import io.kopra.client.ValueResult;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Each mailbox is a group, and its version is the group's position. Homes are spread evenly over the sites, and have no
 * relation to the site of a client. The system property {@code fullReplicaCount} is 3, Kopra's default, or 5.
 */
final class KopraStore implements Store {
    private static final List<String> SITE_NAMES = List.of("a", "b", "c", "d", "e");
    private static final Duration TIMEOUT = Duration.ofSeconds(15);
    private static final Key ROOT_KEY = Key.fromElements("root");
    private static final Key FOLDER_KEY = Key.fromElements("folder");

    private final boolean usesAllFullReplicas = Integer.getInteger("fullReplicaCount", 3) == SITE_COUNT;
    private final List<KopraClient> clients;

    KopraStore() {
        ClientConfig config = ClientConfig.loadFile(Path.of(System.getProperty("kopraConfig")));
        clients = SITE_NAMES.stream().map(site -> new KopraClient(config.withSite(site))).toList();
    }

    @Override
    public void createMailboxes(int firstMailbox, int mailboxCount, byte[] rootRow) {
        Writes writes = Writes.newBuilder().addMutations(createPut(ROOT_KEY, rootRow)).build();
        IntStream.range(firstMailbox, firstMailbox + mailboxCount).forEach(mailbox -> {
            KopraClient client = clients.get(mailbox % SITE_COUNT);
            if (usesAllFullReplicas) {
                client.setPlacement(formatGroupId(mailbox), SITE_NAMES.get(mailbox % SITE_COUNT), SITE_NAMES, TIMEOUT)
                        .requireCommitted();
            }
            client.commitWrites(formatGroupId(mailbox), writes, TIMEOUT).requireCommitted();
        });
    }

    @Override
    public Root readRoot(int site, int mailbox) {
        ValueResult root = clients.get(site).getValue(formatGroupId(mailbox), ROOT_KEY, ReadMode.CURRENT, TIMEOUT);
        return new Root(root.position(), root.historyId(), Store.decodeCounter(root.value().toByteArray()));
    }

    @Override
    public boolean commitRows(int site, int mailbox, Root expectedRoot, Rows rows) {
        Writes writes = Writes.newBuilder()
                .addMutations(createPut(ROOT_KEY, rows.root()))
                .addMutations(createPut(Key.fromElements("message", rows.messageId()), rows.message()))
                .addMutations(createPut(Key.fromElements("index", rows.messageId()), rows.folderIndex()))
                .addMutations(createPut(FOLDER_KEY, rows.folderCounter()))
                .build();
        CommitOutcome outcome = clients.get(site).commitWrites(formatGroupId(mailbox), expectedRoot.version(), expectedRoot.historyId(), writes, TIMEOUT);
        if (outcome instanceof CommitOutcome.Refused) {
            return false;
        }
        outcome.requireCommitted();
        return true;
    }

    @Override
    public Counts readCounts(int mailbox) {
        KopraClient client = clients.get(mailbox % SITE_COUNT);
        return client.runReadOnlyTransaction(formatGroupId(mailbox), ReadMode.CURRENT, TIMEOUT, transaction -> {
            long rootCounter = 0, folderCounter = 0, messageRowCount = 0, indexRowCount = 0;
            for (Row row : transaction.iterateRows(KeyRanges.ALL_KEYS)) {
                switch (Key.fromBytes(row.getKey()).getString(0)) {
                    case "root" -> rootCounter = Store.decodeCounter(row.getValue().toByteArray());
                    case "folder" -> folderCounter = Store.decodeCounter(row.getValue().toByteArray());
                    case "message" -> messageRowCount++;
                    default -> indexRowCount++;
                }
            }
            return new Counts(rootCounter, folderCounter, messageRowCount, indexRowCount);
        });
    }

    private static String formatGroupId(int mailbox) {
        return Integer.toString(mailbox);
    }

    private static Mutation createPut(Key key, byte[] value) {
        return Mutations.createPut(key.bytes(), ByteString.copyFrom(value));
    }
}
