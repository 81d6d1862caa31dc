package io.kopra.core.membership;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.kopra.api.proto.Backfill;
import io.kopra.api.proto.Join;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MemberState;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.MemberLifecycle;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.SiteSets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
    private final List<String> unerasedAddresses;
    private int lastMemberId;
    private int recoveryMemberId;
    private boolean hasBlockLayout;

    MapEditor(ShardMap original) {
        this(original, original.getVersion() + 1);
    }

    MapEditor(ShardMap original, long version) {
        this.original = original;
        this.version = version;
        original.getMembersList().forEach(member -> members.put(member.getMemberId(), member));
        shards = new ArrayList<>(original.getShardsList());
        removedAddresses = new ArrayList<>(original.getRemovedAddressesList());
        unerasedAddresses = new ArrayList<>(original.getUnerasedAddressesList());
        lastMemberId = original.getLastMemberId();
        recoveryMemberId = original.getRecoveryMemberId();
        hasBlockLayout = original.getHasBlockLayout();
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

    void setLifecycle(Member.Builder member, MemberLifecycle stage) {
        updateMember(stage.applyTo(member));
    }

    /** Adds {@code member} under a new id, and returns that id. */
    int addMember(Member.Builder member) {
        reuseAddress(member.getAddress());
        updateMember(member.setMemberId(++lastMemberId));
        return lastMemberId;
    }

    void setAddress(Member member, String address) {
        reuseAddress(address);
        updateMember(member.toBuilder().setAddress(address));
    }

    /** The removed member that had {@code address} is no longer reachable there, but its disk may still exist. */
    private void reuseAddress(String address) {
        if (removedAddresses.remove(address)) {
            recordUnerasedAddress(address);
        }
    }

    void removeMember(int memberId) {
        members.remove(memberId);
        for (int index = 0; index < shards.size(); index++) {
            removeCopy(index, memberId);
        }
    }

    void addLearner(int index, int memberId) {
        shards.set(index, shards.get(index).toBuilder().addLearnerIds(memberId).build());
    }

    /** Releases the member's copy of the shard, if that is a learner's or a retained one. */
    void removeCopy(int index, int memberId) {
        Shard shard = shards.get(index);
        if (ShardRecords.isLearner(shard, memberId)
                || shard.getRetainedMemberIdsList().contains(memberId)) {
            shards.set(
                    index,
                    shard.toBuilder()
                            .clearLearnerIds()
                            .addAllLearnerIds(Iterables.filter(shard.getLearnerIdsList(), id -> id != memberId))
                            .clearRetainedMemberIds()
                            .addAllRetainedMemberIds(
                                    Iterables.filter(shard.getRetainedMemberIdsList(), id -> id != memberId))
                            .build());
        }
    }

    void recordRemovedAddress(String address) {
        appendAddress(removedAddresses, address);
    }

    void recordUnerasedAddress(String address) {
        if (ClusterVersions.getVersion(original) >= ClusterVersions.RELEASE_0_7) {
            appendAddress(unerasedAddresses, address);
        }
    }

    private static void appendAddress(List<String> addresses, String address) {
        addresses.add(address);
        if (addresses.size() > MAX_REMOVED_ADDRESSES) {
            addresses.removeFirst();
        }
    }

    /**
     * Replaces a member whose data is lost by {@code successor}, which joins each of its shards. A successor with no
     * admission token is vacant.
     */
    void replaceLostMember(Member lost, Member.Builder successor) {
        int successorId = addMember(successor.clearIsAbandoned().clearKeepsRecoveredData());
        removeMember(lost.getMemberId());
        if (lost.getState() != MemberState.INVITED) {
            // Its disk may only be unmounted, or in another machine.
            recordUnerasedAddress(lost.getAddress());
        }
        for (int index = 0; index < shards.size(); index++) {
            replaceInShard(index, lost, successorId, successor.getAdmissionToken() == 0);
        }
    }

    /** Gives up the data of {@code skipped} only in the shards that {@code forced} stores. */
    void abandonMember(Member skipped, Member forced) {
        setLifecycle(skipped.toBuilder(), new MemberLifecycle.Abandoned(MemberLifecycle.fromMember(skipped)));
        for (int index = 0; index < shards.size(); index++) {
            boolean isForcedShard = ShardRecords.isStoredBy(shards.get(index), forced.getSite(), forced.getMemberId());
            if (isForcedShard || ShardRecords.isLearner(shards.get(index), skipped.getMemberId())) {
                removeCopy(index, skipped.getMemberId());
            }
            if (isForcedShard) {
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
        removeCopy(index, findLearnerId(index, site));
        setMember(index, site, memberId, createJoin(site, ShardRecords.getSourceId(shards.get(index), site)));
    }

    /** Returns the shard's learner in {@code site}, or {@code NO_MEMBER}. */
    int findLearnerId(int index, int site) {
        for (int memberId : shards.get(index).getLearnerIdsList()) {
            if (Objects.requireNonNull(members.get(memberId)).getSite() == site) {
                return memberId;
            }
        }
        return ShardRecords.NO_MEMBER;
    }

    /** Makes the site's joining member a voter that may lack rows, and retains the former voter's copy. */
    void finishJoin(int index, int site) {
        Shard shard = shards.get(index);
        Member formerVoter = members.get(ShardRecords.getSourceId(shard, site));
        if (shard.getIsRecovering()) {
            keepRecoveredData(formerVoter);
        }
        Shard.Builder joined = removeBackfill(shard, site);
        Backfill.Builder backfill = joined.addBackfillsBuilder()
                .setSite(site)
                .setJoinEpoch(ShardRecords.getJoinEpoch(shard, site, shard.getMemberIds(site)));
        if (formerVoter != null) {
            joined.addRetainedMemberIds(formerVoter.getMemberId());
            if (!shard.getIsRecovering()
                    && ShardRecords.findBackfill(shard, site) == null
                    && ClusterVersions.getVersion(original) >= ClusterVersions.RELEASE_0_7) {
                backfill.setRowHolderId(formerVoter.getMemberId());
            }
        }
        shards.set(index, joined.build());
        removeCopy(index, shard.getMemberIds(site));
        setMember(index, site, shard.getMemberIds(site), null);
    }

    /** Records that the site's voter has all its rows. The shard's last backfill releases the retained copies. */
    void finishBackfill(int index, int site) {
        Shard.Builder shard = removeBackfill(shards.get(index), site);
        shards.set(index, (shard.getBackfillsCount() == 0 ? shard.clearRetainedMemberIds() : shard).build());
    }

    private void keepRecoveredData(@Nullable Member formerVoter) {
        if (formerVoter != null && formerVoter.getState() == MemberState.LEAVING) {
            setLifecycle(formerVoter.toBuilder(), new MemberLifecycle.Leaving(true));
        }
    }

    private static Shard.Builder removeBackfill(Shard shard, int site) {
        return shard.toBuilder()
                .clearBackfills()
                .addAllBackfills(Iterables.filter(shard.getBackfillsList(), backfill -> backfill.getSite() != site));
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
        // A learner or a retained copy may have the last rows, and the recovered history must include its commits.
        Shard shard = shards.get(index);
        shards.set(index, shard.toBuilder().clearLearnerIds().build());
        shard.getRetainedMemberIdsList().forEach(memberId -> keepRecoveredData(members.get(memberId)));
        setRecoverySources(
                index,
                Streams.concat(
                                ShardRecords.streamCopySourceIds(shard).boxed(),
                                shard.getLearnerIdsList().stream(),
                                shard.getRetainedMemberIdsList().stream())
                        .distinct());
    }

    void addRecoverySource(int index, int memberId) {
        setRecoverySources(
                index,
                Stream.concat(shards.get(index).getRecoverySourceIdsList().stream(), Stream.of(memberId))
                        .distinct());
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

    void markBlockLayout() {
        hasBlockLayout = true;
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
                .clearUnerasedAddresses()
                .addAllUnerasedAddresses(unerasedAddresses)
                .setLastMemberId(lastMemberId)
                .setHasBlockLayout(hasBlockLayout)
                .setRecoveryMemberId(recoveryMemberId);
        return edited.build().equals(original)
                ? original
                : edited.setVersion(version).build();
    }
}
