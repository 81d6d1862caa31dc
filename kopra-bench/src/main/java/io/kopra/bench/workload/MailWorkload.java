package io.kopra.bench.workload;

import static io.kopra.bench.workload.GroupLedger.Field.BASE_SEQUENCE;
import static io.kopra.bench.workload.GroupLedger.Field.DELETED_UID;
import static io.kopra.bench.workload.GroupLedger.Field.DELIVERY_COUNT;
import static io.kopra.bench.workload.GroupLedger.Field.LAST_UID;
import static io.kopra.bench.workload.GroupLedger.Field.SEQUENCE;

import io.kopra.api.KopraException;
import io.kopra.bench.measure.Operation;
import io.kopra.client.TransactionResult;
import io.kopra.mail.Actions;
import io.kopra.mail.MailClient;
import io.kopra.mail.proto.Account;
import io.kopra.mail.proto.Change;
import io.kopra.mail.proto.FolderCounts;
import io.kopra.mail.proto.Mail;
import io.kopra.mail.proto.MailBatch;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/** The main job: preloaded mailboxes, and four current reads for each write. */
public final class MailWorkload implements Workload {
    private static final double WRITE_FRACTION = 0.2;
    private static final double LOG_SIZE_DEVIATION = 0.6;
    private static final int MIN_BUSY_MESSAGE_COUNT = 50;
    private static final int IMPORT_BATCH_BYTES = 256 << 10;

    /** A prime above every group count, so that a cycle visits each group once. */
    private static final long CYCLE_STRIDE = 2_654_435_761L;

    private final RunContext context;
    private final MailVariant variant;
    private final GroupSet groups;
    private final GroupLedger ledger;
    private final AtomicInteger cycleGroup = new AtomicInteger();

    MailWorkload(RunContext context, MailVariant variant) {
        this.variant = variant;
        this.context = context;
        this.groups = context.groups();
        this.ledger = new GroupLedger(groups.count());
    }

    @Override
    public void loadGroups() throws InterruptedException {
        context.sweeper().loadGroups(groups.count(), group -> {
            MailClient client =
                    new MailClient(context.getSites().getClient(groups.getHome(group)), GroupSweeper.TIMEOUT);
            if (context.options().reusesGroups) {
                readMailbox(client, group);
            } else {
                context.applyPlacement(groups.formatId(group), groups.getHome(group));
                loadMailbox(client, group);
            }
        });
    }

    @Override
    public LongConsumer createSource(RandomGenerator random, double ratePerSecond) {
        BurstyChooser chooser = new BurstyChooser(groups, random, ratePerSecond);
        MailWrites writes = new MailWrites(context, variant, ledger, random);
        MailReads reads = new MailReads(context, variant, ledger, random);
        return arrivalNanos -> {
            if (random.nextDouble() < WRITE_FRACTION) {
                writes.startWrite(
                        context.options().cyclesWrites
                                ? chooser.chooseGroup(this::advanceCycle)
                                : chooser.chooseGroup(),
                        arrivalNanos);
            } else {
                reads.startRead(chooser.chooseGroup(), arrivalNanos);
            }
        };
    }

    /** Like {@link #createSource}, without the reads. */
    public LongConsumer createWriteSource(RandomGenerator random, double ratePerSecond) {
        BurstyChooser chooser = new BurstyChooser(groups, random, ratePerSecond);
        MailWrites writes = new MailWrites(context, variant, ledger, random);
        return arrivalNanos -> {
            // The omitted reads advance the bursts, so that a burst has as many writes as in the full traffic.
            while (random.nextDouble() >= WRITE_FRACTION) {
                chooser.chooseGroup();
            }
            writes.startWrite(chooser.chooseGroup(), arrivalNanos);
        };
    }

    /** Starts one verified read of the group with index {@code group}. */
    public void startRead(Operation operation, int group, RandomGenerator random) {
        new MailReads(context, variant, ledger, random).startRead(operation, group, System.nanoTime());
    }

    private int advanceCycle() {
        return cycleGroup.updateAndGet(group -> (int) ((group + CYCLE_STRIDE) % groups.count()));
    }

    @Override
    public void verifyGroups() throws InterruptedException {
        context.sweeper().verifyGroups(groups::formatId, new MailVerifier(context, variant, ledger)::verifyMailbox);
    }

    static int drawMessageCount(int medianCount, boolean isBusy, RandomGenerator random) {
        long messageCount = Math.round(medianCount * Math.exp(LOG_SIZE_DEVIATION * random.nextGaussian()));
        return (int) Math.max(isBusy ? MIN_BUSY_MESSAGE_COUNT : 1, messageCount);
    }

    private void loadMailbox(MailClient client, int group) {
        RandomGenerator random = groups.createRandom(context.options().seed, group);
        int messageCount = drawMessageCount(context.options().medianMessageCount, groups.isBusy(group), random);
        for (int loadedCount = 0; loadedCount < messageCount; ) {
            MailBatch.Builder batch = MailBatch.newBuilder();
            for (int batchBytes = 0; loadedCount < messageCount && batchBytes < IMPORT_BATCH_BYTES; loadedCount++) {
                Mail mail = variant.createMail(random.nextLong());
                batch.addMails(mail);
                batchBytes += mail.getBody().size();
            }
            int expectedSequence = loadedCount;
            // A retry of the whole mailbox would import the earlier batches twice.
            GroupSweeper.retryWhileOverloaded(() -> importMessages(client, group, batch.build(), expectedSequence));
        }
        ledger.raiseValue(group, SEQUENCE, messageCount);
        ledger.raiseValue(group, LAST_UID, messageCount);
        ledger.raiseValue(group, DELIVERY_COUNT, messageCount);
    }

    private void importMessages(MailClient client, int group, MailBatch batch, int expectedSequence) {
        TransactionResult<Change> result = client.runAction(groups.formatId(group), Actions.IMPORT_MESSAGES, batch)
                .join();
        ledger.raisePosition(group, result.outcome().requireCommitted().position());
        long sequence = Objects.requireNonNull(result.value()).getSequence();
        if (sequence != ledger.getResetSequence(group) + expectedSequence) {
            // A new mailbox starts with a reset if its shard has ever been recovered.
            GroupSweeper.retryWhileOverloaded(() -> readAccount(client, group));
        }
        if (sequence != ledger.getResetSequence(group) + expectedSequence) {
            throw RunContext.createExistingGroupException(groups.formatId(group));
        }
    }

    private void readMailbox(MailClient client, int group) {
        Account account = readAccount(client, group);
        if (account.getChangeCount() == 0) {
            throw RunContext.createMissingGroupException(groups.formatId(group));
        }
        long messageCount = account.getFoldersList().stream()
                .mapToLong(FolderCounts::getMessageCount)
                .sum();
        long changeCount = account.getChangeCount() - account.getResetSequence();
        long lastUid = account.getLastUid() - account.getResetSequence();
        ledger.raiseValue(group, SEQUENCE, changeCount);
        ledger.raiseValue(group, BASE_SEQUENCE, changeCount);
        ledger.raiseValue(group, LAST_UID, lastUid);
        // The traffic deletes the oldest message, so the rest are the highest UIDs unless a delete has failed.
        ledger.raiseValue(group, DELETED_UID, lastUid - messageCount);
    }

    private Account readAccount(MailClient client, int group) {
        Account account = awaitRead(client.readAccount(groups.formatId(group))).value();
        ledger.setResetSequence(group, account.getResetSequence());
        return account;
    }

    private static <T> T awaitRead(CompletableFuture<T> read) {
        try {
            return read.join();
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof KopraException cause ? cause : exception;
        }
    }
}
