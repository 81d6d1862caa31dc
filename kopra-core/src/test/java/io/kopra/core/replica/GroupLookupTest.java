package io.kopra.core.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.core.model.Ballots;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.GroupHeader;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.LastDeletion;
import io.kopra.core.proto.Placement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class GroupLookupTest {
    private static final Placement PLACEMENT = Placement.newBuilder()
            .setHomeSite(4)
            .setFullSites(0b11010)
            .setReaderSites(0b10010)
            .setPromotedSites(0b00101)
            .setSuccessorSites(0b01000)
            .build();

    private final HeaderCache headers = new HeaderCache(64);

    @Test
    void findsReplicasWhoseIdsHaveEqualHashes() {
        SplittableRandom random = new SplittableRandom(1);
        ReplicaTable table = new ReplicaTable();
        Map<String, Replica> expectedReplicas = new HashMap<>();
        for (int step = 0; step < 20_000; step++) {
            // "Aa" and "BB" have the same hash.
            String groupId = random.nextInt(20)
                    + Integer.toBinaryString(random.nextInt(64))
                            .replace("0", "Aa")
                            .replace("1", "BB");
            Replica replica = expectedReplicas.remove(groupId);
            table.removeReplica(new Replica(groupId, 0, 0));
            assertThat(table.findReplica(groupId)).isSameAs(replica);
            if (replica == null) {
                table.addReplica(expectedReplicas.computeIfAbsent(groupId, _ -> new Replica(groupId, 0, 0)));
            } else {
                table.removeReplica(replica);
            }
        }
        assertThat(table.listReplicas()).containsExactlyInAnyOrderElementsOf(expectedReplicas.values());
    }

    @Test
    void describesIdleGroupByItsOwnIdOnly() {
        cacheHeader(createIdleReplica("Aa"));
        assertThat(headers.findIdleGroup("Aa")).isEqualTo(new IdleGroup(1_007, 11, 12, PLACEMENT, 3, true));
        assertThat(headers.findIdleGroup("BB")).isNull();
        assertThat(headers.findHeader("BB")).isNull();
    }

    @Test
    void describesNoGroupThatMayLackCommits() {
        for (Consumer<Replica> change : List.<Consumer<Replica>>of(
                replica -> replica.hasRows = false,
                replica -> replica.lastPosition++,
                replica -> replica.mark = Ballots.createMark(replica.promisedBallot, 8))) {
            Replica replica = createIdleReplica("group");
            cacheHeader(replica);
            change.accept(replica);
            cacheHeader(replica);
            assertThat(headers.findIdleGroup("group")).isNull();
        }
    }

    @Test
    void replacesHeaderByOneThatDoesNotFit() {
        Replica replica = createIdleReplica("group");
        cacheHeader(replica);
        replica.commitPosition = ++replica.lastPosition;
        headers.putHeader(replica, ByteString.copyFrom(new byte[300]));
        assertThat(headers.findHeader("group")).isNull();
        assertThat(headers.findIdleGroup("group"))
                .as("a group whose reset token is not cached")
                .isNull();

        replica.setState(replica.getState().toBuilder().clearResetToken().build());
        headers.putHeader(replica, ByteString.copyFrom(new byte[300]));
        assertThat(headers.findIdleGroup("group").position()).isEqualTo(1_008);
    }

    @Test
    void findsLatestHeaderOrNoneWhileSlotsAreReplaced() {
        SplittableRandom random = new SplittableRandom(1);
        Map<String, GroupHeader> expectedHeaders = new HashMap<>();
        int longHeaderHitCount = 0;
        for (int step = 1; step < 20_000; step++) {
            String groupId = "g".repeat(3 * random.nextInt(1, 45));
            GroupHeader found = headers.findHeader(groupId);
            if (found != null) {
                assertThat(found).isEqualTo(expectedHeaders.get(groupId));
                longHeaderHitCount += groupId.length() + found.getSerializedSize() > 200 ? 1 : 0;
            }
            Replica replica = createIdleReplica(groupId);
            byte[] key = new byte[random.nextInt(250)];
            random.nextBytes(key);
            replica.setState(GroupState.newBuilder()
                    .setLastDeletion(LastDeletion.newBuilder().setNextRecordKey(ByteString.copyFrom(key)))
                    .build());
            expectedHeaders.put(groupId, ReplicaCodec.createHeader(replica, step));
            headers.putHeader(replica, expectedHeaders.get(groupId).toByteString());
        }
        assertThat(longHeaderHitCount).isGreaterThan(100);
    }

    @Test
    void keepsTheBytesOfAHeaderWhenAnotherIsFound() {
        for (String groupId : List.of("first", "other")) {
            Replica replica = createIdleReplica(groupId);
            replica.setState(GroupState.newBuilder()
                    .setLastDeletion(LastDeletion.newBuilder().setNextRecordKey(ByteString.copyFromUtf8(groupId)))
                    .build());
            cacheHeader(replica);
        }
        GroupHeader first = headers.findHeader("first");

        assertThat(headers.findHeader("other")).isNotNull();

        assertThat(first.getState().getLastDeletion().getNextRecordKey().toStringUtf8())
                .isEqualTo("first");
    }

    @Test
    void neverReplacesChangedHeaderByInitialOne() {
        List<HeaderCache.EncodedSlot> initialSlots = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            Replica replica = createIdleReplica("group-" + index);
            initialSlots.add(HeaderCache.tryEncodeSlot(
                    replica, ReplicaCodec.createHeader(replica, 1).toByteString()));
            if (index == 0) {
                assertThat(headers.tryAddInitialHeaders(initialSlots)).isTrue();
                assertThat(headers.findHeader("group-0")).isEqualTo(ReplicaCodec.createHeader(replica, 1));
                assertThat(headers.findIdleGroup("group-0"))
                        .isEqualTo(new IdleGroup(1_007, 11, 12, PLACEMENT, 3, true));
            }
            replica.commitPosition = ++replica.lastPosition;
            cacheHeader(replica);
            headers.tryAddInitialHeaders(initialSlots);
            assertThat(initialSlots.stream().map(slot -> headers.findIdleGroup(slot.groupId())))
                    .allMatch(group -> group == null || group.position() == 1_008);
        }
        headers.clearHeaders();
        assertThat(headers.tryAddInitialHeaders(initialSlots)).isFalse();
        assertThat(headers.findHeader("group-0")).isNull();
    }

    private void cacheHeader(Replica replica) {
        headers.putHeader(replica, ReplicaCodec.createHeader(replica, 1).toByteString());
        assertThat(headers.findHeader(replica.getGroupId())).isEqualTo(ReplicaCodec.createHeader(replica, 1));
    }

    private static Replica createIdleReplica(String groupId) {
        Replica replica = new Replica(groupId, 0, 0);
        replica.promisedBallot = Ballot.newBuilder().setRound(1).setSite(3).build();
        replica.lastPosition = 7;
        replica.commitPosition = 7;
        replica.setState(GroupState.newBuilder()
                .setPlacement(PLACEMENT)
                .setPositionOffset(1_000)
                .setHistoryId(11)
                .setResetToken(12)
                .setUsesAlternateRows(true)
                .build());
        return replica;
    }
}
