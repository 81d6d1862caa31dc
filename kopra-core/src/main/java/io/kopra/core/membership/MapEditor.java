package io.kopra.core.membership;

import io.kopra.api.Positions;
import io.kopra.api.proto.Join;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MemberState;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.ClientPositions;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.SiteSets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the successor of a shard map. Each shard that it changes gets the new version as its epoch. */
final class MapEditor {
    private static final long RECOVERY_MARGIN = 20 * Positions.MIN_JUMP;

    /** The smallest jump, in seconds of a million positions each. */
    private static final long MIN_JUMP_SECONDS = 2;

    /** Each of five voters may ask for a jump in the same second. A clock that is further behind the last jump is wrong. */
    private static final long MAX_CLOCK_LAG_SECONDS = 5 * MIN_JUMP_SECONDS;

    /** A smaller value is no Unix time: release 0.2.0 started positions at 0, and a host may boot with its clock at 0. */
    private static final long MIN_VALID_SECONDS = 1_000_000_000;

    /** 2027-01-01, from which the first jump of such a shard is measured. */
    private static final long DEFAULT_START_SECONDS = 1_798_761_600;

    /** Keeps message sequences, which have the time of a jump above bit 31, below 2^63. */
    private static final long MAX_JUMP_SECONDS = 4_000_000_000L;

    private static final int MAX_REMOVED_ADDRESSES = 64;

    private final ShardMap original;
    private final long version;
    private final Map<Integer, Member> members = new TreeMap<>();
    private final List<Shard> shards;
    private final List<String> removedAddresses;
    private int lastMemberId;
    private int recoveryMemberId;
    private long positionOffset;

    MapEditor(ShardMap original) {
        this(original, original.getVersion() + 1);
    }

    MapEditor(ShardMap original, long version) {
        this.original = original;
        this.version = version;
        original.getMembersList().forEach(member -> members.put(member.getMemberId(), member));
        shards = new ArrayList<>(original.getShardsList());
        removedAddresses = new ArrayList<>(original.getRemovedAddressesList());
        lastMemberId = original.getLastMemberId();
        recoveryMemberId = original.getRecoveryMemberId();
        positionOffset = original.getPositionOffset();
    }

    List<Member> listMembers() {
        return List.copyOf(members.values());
    }

    Shard getShard(int index) {
        return shards.get(index);
    }

    void updateMember(Member.Builder member) {
        members.put(member.getMemberId(), member.build());
    }

    /** Adds {@code member} under a new id, and returns that id. */
    int addMember(Member.Builder member) {
        removedAddresses.remove(member.getAddress());
        updateMember(member.setMemberId(++lastMemberId));
        return lastMemberId;
    }

    void removeMember(int memberId) {
        members.remove(memberId);
    }

    void recordRemovedAddress(String address) {
        removedAddresses.add(address);
        if (removedAddresses.size() > MAX_REMOVED_ADDRESSES) {
            removedAddresses.removeFirst();
        }
    }

    /**
     * Replaces a member whose data is lost by {@code successor}, which joins each of its shards. A successor with no
     * admission token is vacant.
     */
    void replaceLostMember(Member lost, Member.Builder successor) {
        int successorId = addMember(successor.clearIsAbandoned().clearKeepsRecoveredData());
        removeMember(lost.getMemberId());
        for (int index = 0; index < shards.size(); index++) {
            replaceInShard(index, lost, successorId, successor.getAdmissionToken() == 0);
        }
    }

    /** Gives up the data of {@code skipped} only in the shards that {@code forced} stores. */
    void abandonMember(Member skipped, Member forced) {
        updateMember(skipped.toBuilder().setIsAbandoned(true));
        for (int index = 0; index < shards.size(); index++) {
            if (ShardRecords.isStoredBy(shards.get(index), forced.getSite(), forced.getMemberId())) {
                replaceInShard(index, skipped, skipped.getMemberId(), true);
            }
        }
    }

    private void replaceInShard(int index, Member lost, int successorId, boolean isSuccessorVacant) {
        int site = lost.getSite();
        List<Integer> recoverySourceIds = shards.get(index).getRecoverySourceIdsList();
        if (recoverySourceIds.contains(lost.getMemberId())) {
            setRecoverySources(index, recoverySourceIds.stream().filter(id -> id != lost.getMemberId()));
        }
        Shard shard = shards.get(index);
        if (ShardRecords.isStoredBy(shard, site, lost.getMemberId())) {
            int memberId = shard.getMemberIds(site);
            int sourceId = ShardRecords.getSourceId(shard, site);
            boolean isReplaced = memberId == lost.getMemberId();
            Join.Builder join = createJoin(site, sourceId == lost.getMemberId() ? ShardRecords.NO_MEMBER : sourceId)
                    .setIsVacant(
                            isReplaced
                                    ? isSuccessorVacant
                                    : ShardRecords.streamJoinerIds(shard).noneMatch(id -> id == memberId));
            setMember(index, site, isReplaced ? successorId : memberId, join);
        }
    }

    /** Lets {@code memberId} join the shard in place of the site's member. */
    void startJoin(int index, int site, int memberId) {
        setMember(index, site, memberId, createJoin(site, ShardRecords.getSourceId(shards.get(index), site)));
    }

    /** Makes the site's joining member a voter, and releases the former one. */
    void finishJoin(int index, int site) {
        Shard shard = shards.get(index);
        Member formerVoter = members.get(ShardRecords.getSourceId(shard, site));
        if (shard.getIsRecovering() && formerVoter != null && formerVoter.getState() == MemberState.LEAVING) {
            updateMember(formerVoter.toBuilder().setKeepsRecoveredData(true));
        }
        setMember(index, site, shard.getMemberIds(site), null);
    }

    /** Starts a new epoch with the same members. */
    void renewEpoch(int index) {
        shards.set(index, shards.get(index).toBuilder().setEpoch(version).build());
    }

    /**
     * The positions must also pass those of restores that no survivor knows of. A restore moves a group to the time in
     * microseconds, or a few jumps above it if the backup's cluster had jumped.
     */
    void startRecovery(int index, long wallMillis) {
        raiseShardOffset(index, wallMillis, 0);
        Shard shard = shards.get(index);
        long wallMicros = TimeUnit.SECONDS.toMicros(TimeUnit.MILLISECONDS.toSeconds(wallMillis));
        long jump = Math.max(0, wallMicros - ClientPositions.computeShardOffset(original, shard)) + RECOVERY_MARGIN;
        shards.set(index, addJump(shard, jump).setIsRecovering(true).build());
        setRecoverySources(
                index, ShardRecords.streamCopySourceIds(shards.get(index)).boxed());
    }

    private void setRecoverySources(int index, Stream<Integer> memberIds) {
        shards.set(
                index,
                shards.get(index).toBuilder()
                        .setEpoch(version)
                        .clearRecoverySourceIds()
                        .addAllRecoverySourceIds(memberIds.toList())
                        .build());
    }

    /** Gives the shard the random {@code token} as its generation, and as its reset token too if {@code isReset}. */
    void startGeneration(int index, long token, boolean isReset) {
        Shard.Builder shard = shards.get(index).toBuilder().setEpoch(version).setGeneration(token);
        shards.set(index, (isReset ? shard.setResetToken(token) : shard).build());
    }

    void setRecoveryMemberId(int memberId) {
        recoveryMemberId = memberId;
    }

    void raisePositionOffset(long minPosition) {
        long jump = Positions.computeJump(positionOffset, minPosition);
        positionOffset += jump;
        if (jump > 0) {
            shards.replaceAll(shard -> addJump(shard, jump).build());
        }
    }

    /**
     * Starts an epoch whose positions pass those of every lost history of the shard, also if this map was rolled back: the
     * offset advances with the time in microseconds, and no group commits that fast (journal/bugs/rollback_jumps_positions_backwards.md).
     * They also pass {@code undoneOffset}, which is from another branch of the map, or 0.
     */
    void raiseShardOffset(int index, long wallMillis, long undoneOffset) {
        Shard shard = shards.get(index);
        long wallSeconds = Math.min(TimeUnit.MILLISECONDS.toSeconds(wallMillis), MAX_JUMP_SECONDS);
        long startSeconds = getOffsetSeconds(shard);
        long jumpSeconds;
        long jump;
        if (wallSeconds >= startSeconds - MAX_CLOCK_LAG_SECONDS) {
            jumpSeconds = Math.max(startSeconds + MIN_JUMP_SECONDS, wallSeconds);
            jump = TimeUnit.SECONDS.toMicros(jumpSeconds - startSeconds);
        } else {
            jumpSeconds = Math.max(shard.getJumpSeconds() + 1, wallSeconds);
            jump = Positions.MIN_JUMP + Positions.chooseExtraJump(wallMillis);
        }
        if (undoneOffset > 0) {
            jump += Math.max(0, undoneOffset - ClientPositions.computeShardOffset(original, shard))
                    + Positions.MIN_JUMP;
        }
        shards.set(
                index,
                addJump(shard, jump)
                        .setRecoveryCount(shard.getRecoveryCount() + 1)
                        .setJumpSeconds(jumpSeconds)
                        .build());
    }

    /** Returns the Unix time of the shard's last jump, or else of the cluster's creation. A restore changes neither. */
    private long getOffsetSeconds(Shard shard) {
        // The base offset includes the shard's jumps under earlier releases, which are no times.
        long seconds = shard.getJumpSeconds() > 0
                ? shard.getJumpSeconds()
                : TimeUnit.MICROSECONDS.toSeconds(ClientPositions.computeBaseOffset(original, shard)
                        - ClientPositions.computeEarlierJumps(shard));
        return seconds < MIN_VALID_SECONDS ? DEFAULT_START_SECONDS : seconds;
    }

    /** The new epoch ends the leases under which a node with an older map would serve the earlier positions. */
    private Shard.Builder addJump(Shard shard, long jump) {
        return shard.toBuilder()
                .setEpoch(version)
                .setBaseOffset(ClientPositions.computeBaseOffset(original, shard))
                .setJumpOffset(shard.getJumpOffset() + jump);
    }

    private Join.Builder createJoin(int site, int formerMemberId) {
        return Join.newBuilder().setSite(site).setEpoch(version).setFormerMemberId(formerMemberId);
    }

    private void setMember(int index, int site, int memberId, Join.@Nullable Builder join) {
        Shard previous = shards.get(index);
        Shard.Builder shard = previous.toBuilder()
                .setEpoch(version)
                .setMemberIds(site, memberId)
                .setJoiningSites(SiteSets.remove(previous.getJoiningSites(), site))
                .clearJoins();
        previous.getJoinsList().stream()
                .filter(other -> other.getSite() != site)
                .forEach(shard::addJoins);
        if (join != null) {
            shard.addJoins(join).setJoiningSites(shard.getJoiningSites() | SiteSets.of(site));
        }
        if (shard.getJoinsCount() == 0) {
            shard.clearIsRecovering().clearRecoverySourceIds();
        }
        shards.set(index, shard.build());
    }

    /** Returns the edited map, or the original if nothing has changed. */
    ShardMap buildMap() {
        ShardMap.Builder edited = original.toBuilder()
                .clearMembers()
                .addAllMembers(members.values())
                .clearShards()
                .addAllShards(shards)
                .clearRemovedAddresses()
                .addAllRemovedAddresses(removedAddresses)
                .setLastMemberId(lastMemberId)
                .setRecoveryMemberId(recoveryMemberId)
                .setPositionOffset(positionOffset);
        return edited.build().equals(original)
                ? original
                : edited.setVersion(version).build();
    }
}
