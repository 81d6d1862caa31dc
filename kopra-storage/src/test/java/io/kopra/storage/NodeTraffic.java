package io.kopra.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.api.Mutations;
import io.kopra.core.environment.ReadMode;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.proto.Effects;
import io.kopra.core.replica.StoreKeys;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;

/** The store writes and checked reads of one full replica under the workload {@code mail} or {@code mail-write}. */
final class NodeTraffic {
    private static final int ACCOUNT = 0;
    private static final int CHANGE_PAGES = 1;
    private static final int LOCATIONS = 2;
    private static final int INBOX = 3;
    private static final int ARCHIVE = 4;
    private static final int BODIES = 6;
    private static final int TRANSACTION_IDS = 7;
    private static final int CHANGES_PER_PAGE = 16;
    private static final int PAGE_ROWS = 50;

    private final boolean isMail;
    private final SplittableRandom random;
    private final ByteString[] groupKeys;
    private final int[] lastUids;
    private final int[] changeCounts;
    private final BitSet[] inboxUids;
    private int transactionCount;

    NodeTraffic(boolean isMail, int groupCount, long seed) {
        this.isMail = isMail;
        random = new SplittableRandom(seed);
        groupKeys = new ByteString[groupCount];
        Arrays.setAll(groupKeys, group -> StoreKeys.createGroupKey(random.nextInt(4_096), "run1a2b3c-" + group));
        lastUids = new int[groupCount];
        changeCounts = new int[groupCount];
        inboxUids = new BitSet[groupCount];
        Arrays.setAll(inboxUids, _ -> new BitSet());
    }

    /** In {@code mail}, the busiest 1% of the groups get 30% of the traffic. */
    int chooseGroup() {
        return random.nextInt(isMail && random.nextInt(10) < 3 ? groupKeys.length / 100 : groupKeys.length);
    }

    /** A node leads a third of the groups whose rows it holds. */
    int chooseLedGroup() {
        return chooseGroup() / 3 * 3;
    }

    List<StoreWrite> createLoadWrites(int group) {
        Effects.Builder effects = Effects.newBuilder();
        for (int count = !isMail ? 0 : group < groupKeys.length / 100 ? PAGE_ROWS : 2; count > 0; count--) {
            addMessage(group, effects);
        }
        return List.of(finishTransaction(group, effects), createHeaderWrite(group));
    }

    StoreWrite createTransactionWrite(int group) {
        Effects.Builder effects = Effects.newBuilder();
        int choice = random.nextInt(100);
        int uid = chooseInboxUid(group);
        if (!isMail || choice < 45 || uid < 0) {
            addMessage(group, effects);
        } else if (choice < 75) {
            addPut(effects, INBOX, uid, uid, 64);
        } else {
            inboxUids[group].clear(uid);
            effects.addMutations(Mutations.createDelete(createKey(INBOX, uid)));
            if (choice < 90) {
                addPut(effects, ARCHIVE, uid, uid, 64);
                addPut(effects, LOCATIONS, uid, uid, 4);
            } else {
                effects.addMutations(Mutations.createDelete(createKey(LOCATIONS, uid)))
                        .addMutations(Mutations.createDelete(createKey(BODIES, uid)));
            }
        }
        return finishTransaction(group, effects);
    }

    StoreWrite createHeaderWrite(int group) {
        return new StoreWrite.Put(Table.HEADERS, groupKeys[group], createValue(changeCounts[group], 24, 56));
    }

    private void addMessage(int group, Effects.Builder effects) {
        int uid = ++lastUids[group];
        inboxUids[group].set(uid);
        effects.addMutations(
                Mutations.createPut(createKey(BODIES, uid), createValue(uid, isMail ? 512 : 1_024, 1_024)));
        addPut(effects, INBOX, uid, uid, 64);
        addPut(effects, LOCATIONS, isMail ? uid : 0, uid, isMail ? 4 : 32);
    }

    private StoreWrite finishTransaction(int group, Effects.Builder effects) {
        int changeCount = ++changeCounts[group];
        addPut(effects, ACCOUNT, 0, changeCount, isMail ? 24 + 10 * (changeCount % CHANGES_PER_PAGE) : 32);
        if (isMail && changeCount % CHANGES_PER_PAGE == 0) {
            addPut(effects, CHANGE_PAGES, changeCount / CHANGES_PER_PAGE, changeCount, 160);
        }
        effects.addMutations(Mutations.createPut(
                createKey(TRANSACTION_IDS, 0).concat(createValue(++transactionCount, 14, 14)), createValue(0, 4, 4)));
        return new StoreWrite.ApplyEffects(groupKeys[group], effects.build().toByteString());
    }

    /** Performs the gets of the leader's reads and procedures for one write. */
    void checkGets(StoreSnapshot snapshot) {
        int group = chooseLedGroup();
        checkRow(snapshot, group, ACCOUNT, 0, changeCounts[group]);
        if (!isMail) {
            return;
        }
        int uid = chooseInboxUid(group);
        if (uid >= 0 && random.nextInt(100) < 55) {
            checkRow(snapshot, group, LOCATIONS, uid, uid);
            checkRow(snapshot, group, INBOX, uid, uid);
        }
        for (int readIndex = 0; readIndex < 4; readIndex++) {
            int readGroup = chooseLedGroup();
            int choice = random.nextInt(100);
            if (choice < 85) {
                checkRow(snapshot, readGroup, ACCOUNT, 0, changeCounts[readGroup]);
            }
            if (choice < 35) {
                checkRow(snapshot, readGroup, CHANGE_PAGES, changeCounts[readGroup] / CHANGES_PER_PAGE + 1, 0);
            }
        }
    }

    /** Performs the scans of the leader's reads for one write. */
    void checkScans(StoreSnapshot snapshot) {
        if (!isMail || random.nextInt(100) >= 60) {
            return;
        }
        int group = chooseLedGroup();
        List<Integer> uids = new ArrayList<>();
        snapshot.scanRows(
                groupKeys[group],
                createKey(INBOX, 0),
                createKey(INBOX + 1, 0),
                true,
                ReadMode.BLOCKING,
                (_, value) -> uids.add(parseNumber(value)) && uids.size() < PAGE_ROWS);
        int expectedUid = inboxUids[group].length();
        for (int index = 0; index < PAGE_ROWS && expectedUid >= 0; index++) {
            expectedUid = inboxUids[group].previousSetBit(expectedUid - 1);
            checkNumber(index < uids.size() ? uids.get(index) : -1, expectedUid);
        }
    }

    /** Returns a recent message of the inbox, or -1. */
    private int chooseInboxUid(int group) {
        return inboxUids[group].previousSetBit(lastUids[group] - random.nextInt(Math.clamp(lastUids[group], 1, 20)));
    }

    /** An {@code expectedNumber} of 0 stands for an absent row. */
    private void checkRow(StoreSnapshot snapshot, int group, int table, int id, int expectedNumber) {
        ByteString value = snapshot.getRow(groupKeys[group], createKey(table, id), ReadMode.BLOCKING);
        checkNumber(value == null ? 0 : parseNumber(value), expectedNumber);
    }

    private static void checkNumber(int actual, int expected) {
        if (actual != expected) {
            throw new AssertionError("Wrong read: actual=%d, expected=%d".formatted(actual, expected));
        }
    }

    private static int parseNumber(ByteString value) {
        return value.asReadOnlyByteBuffer().getInt();
    }

    private void addPut(Effects.Builder effects, int table, int id, int number, int valueBytes) {
        effects.addMutations(Mutations.createPut(createKey(table, id), createValue(number, valueBytes, valueBytes)));
    }

    private static ByteString createKey(int table, int id) {
        return UnsafeByteOperations.unsafeWrap(
                ByteBuffer.allocate(5).put((byte) table).putInt(id).array());
    }

    /** Returns {@code number}, random bytes up to {@code randomBytes}, and zeros up to {@code valueBytes}. */
    private ByteString createValue(int number, int randomBytes, int valueBytes) {
        byte[] prefix = new byte[randomBytes];
        random.nextBytes(prefix);
        return UnsafeByteOperations.unsafeWrap(
                ByteBuffer.allocate(valueBytes).put(prefix).putInt(0, number).array());
    }
}
