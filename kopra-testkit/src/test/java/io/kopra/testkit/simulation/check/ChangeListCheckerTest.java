package io.kopra.testkit.simulation.check;

import static io.kopra.testkit.simulation.check.ViolationAssertions.assertViolates;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.proto.AcceptedEntries;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.LeaseReply;
import io.kopra.core.wire.Accept;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In each test, the grantor's cursor passes an accept that the holder lacks, and no member has synced map version 2. */
class ChangeListCheckerTest {
    private static final String GROUP_ID = "group";
    private static final int HOLDER_SITE = 0;
    private static final int LEADER_SITE = 1;
    private static final int GRANTOR_SITE = 2;
    private static final int HOLDER_ID = 1;
    private static final int GRANTOR_ID = 3;
    private static final long SEQUENCE = 10;
    private static final Shard DURABLE_RECORD = Shard.newBuilder()
            .setEpoch(1)
            .addAllMemberIds(List.of(HOLDER_ID, 2, GRANTOR_ID))
            .build();

    private final ChangeListChecker checker = new ChangeListChecker(_ -> DURABLE_RECORD, (_, _, _) -> false);

    @BeforeEach
    void recordAccept() {
        Ballot ballot = Ballot.newBuilder().setRound(1).setSite(LEADER_SITE).build();
        List<Entry> entries = List.of(Entry.getDefaultInstance());
        int readerSites = 1 << HOLDER_SITE;
        checker.recordDeliveredAccept(
                GRANTOR_ID,
                new Accept(
                        GROUP_ID,
                        ballot,
                        1,
                        entries,
                        0,
                        0,
                        readerSites,
                        0,
                        0,
                        false,
                        null,
                        ByteString.EMPTY,
                        Accept.NO_BATCH,
                        0));
        checker.recordDurableAccept(
                GRANTOR_ID,
                SEQUENCE,
                GROUP_ID,
                AcceptedEntries.newBuilder()
                        .setBallot(ballot)
                        .setFirstPosition(1)
                        .addAllEntries(entries)
                        .build());
    }

    @Test
    void rejectsReplyWithUnchangedMap() {
        assertViolates("change list", () -> checkReply(1));
    }

    @ParameterizedTest
    @ValueSource(ints = {HOLDER_SITE, GRANTOR_SITE})
    void acceptsReplyWhoseMapReplacesHolderOrGrantor(int replacedSite) {
        attachMap(replacedSite);
        assertThatCode(() -> checkReply(2)).doesNotThrowAnyException();
    }

    @Test
    void rejectsReplyWhoseMapReplacesAnotherMember() {
        attachMap(LEADER_SITE);
        assertViolates("change list", () -> checkReply(2));
    }

    @Test
    void rejectsReplyWhoseVersionPrecedesTheReplacement() {
        attachMap(HOLDER_SITE);
        assertViolates("change list", () -> checkReply(1));
    }

    @Test
    void acceptsReplyThatOmitsAnAcceptWhichTheHolderSyncedBeforeItsRollback() {
        recordAcceptAroundHolderRollback(Entry.getDefaultInstance(), SEQUENCE - 1);

        assertThatCode(() -> checkReply(1)).doesNotThrowAnyException();
    }

    @Test
    void rejectsReplyIfTheHolderSyncedOtherEntriesInTheSameBallot() {
        recordAcceptAroundHolderRollback(
                Entry.newBuilder().setPreviousHistoryId(7).build(), SEQUENCE - 1);

        assertViolates("change list", () -> checkReply(1));
    }

    @Test
    void rejectsReplyIfTheHolderLacksASyncedAcceptThatNoRollbackErased() {
        recordAcceptAroundHolderRollback(Entry.getDefaultInstance(), SEQUENCE);

        assertViolates("change list", () -> checkReply(1));
    }

    /** The holder syncs {@code holderEntry} and rolls back to {@code lastSequence}. The grantor then syncs the default entry. */
    private void recordAcceptAroundHolderRollback(Entry holderEntry, long lastSequence) {
        AcceptedEntries accepted = AcceptedEntries.newBuilder()
                .setBallot(Ballot.newBuilder().setRound(1).setSite(LEADER_SITE))
                .setFirstPosition(1)
                .addEntries(Entry.getDefaultInstance())
                .build();
        checker.recordDurableAccept(
                HOLDER_ID,
                SEQUENCE,
                GROUP_ID,
                accepted.toBuilder().setEntries(0, holderEntry).build());
        checker.recordStop(HOLDER_ID);
        checker.recordLostBatches(HOLDER_ID, lastSequence);
        checker.recordDurableAccept(GRANTOR_ID, SEQUENCE, GROUP_ID, accepted);
    }

    private void attachMap(int replacedSite) {
        ShardMap shardMap = ShardMap.newBuilder()
                .setVersion(2)
                .addShards(DURABLE_RECORD.toBuilder()
                        .setEpoch(2)
                        .setMemberIds(replacedSite, 4)
                        .setJoiningSites(1 << replacedSite))
                .build();
        checker.recordAttachedMap(
                createFrame(2).setShardMap(shardMap.toByteString()).build(), ShardMap.getDefaultInstance());
    }

    private void checkReply(long shardMapVersion) {
        checker.checkReply(
                createFrame(shardMapVersion).build(),
                LeaseReply.newBuilder().setReaderCursor(SEQUENCE).build());
    }

    private static Frame.Builder createFrame(long shardMapVersion) {
        return Frame.newBuilder()
                .setSenderMemberId(GRANTOR_ID)
                .setReceiverMemberId(HOLDER_ID)
                .setShardMapVersion(shardMapVersion);
    }
}
