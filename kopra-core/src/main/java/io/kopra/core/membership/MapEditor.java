package io.kopra.core.membership;

import io.kopra.api.proto.Join;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MemberState;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.SiteSets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the successor of a shard map. Each shard that it changes gets the new version as its epoch. */
final class MapEditor {

    private static final int MAX_REMOVED_ADDRESSES = 64;

    private final ShardMap original;
    private final long version;
    private final Map<Integer, Member> members = new TreeMap<>();
    private final List<Shard> shards;
    private final List<String> removedAddresses;
    private int lastMemberId;
    private int recoveryMemberId;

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

    void startRecovery(int index) {
        shards.set(
                index,
                shards.get(index).toBuilder()
                        .setEpoch(version)
                        .setIsRecovering(true)
                        .build());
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
                .setRecoveryMemberId(recoveryMemberId);
        return edited.build().equals(original)
                ? original
                : edited.setVersion(version).build();
    }
}
