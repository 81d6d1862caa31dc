package io.kopra.core.coordinator;

import com.google.common.hash.Hashing;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.model.SiteSets;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.runtime.NodeRuntime;
import org.jspecify.annotations.Nullable;

/**
 * The groups that this node has listed to each disconnected peer. The peer cannot have read that change or received its
 * entry, so it will mark the group and fetch the whole log: its backlog needs no later change of the group. The table
 * holds 64-bit fingerprints, exists only during an outage, and may forget any group (journal/catch-up.md).
 */
final class ListedGroups {
    /** The slots of a bucket fill one cache line. */
    private static final int BUCKET_SLOTS = 8;

    private static final int MAX_BUCKETS = 1 << 18;

    private final NodeRuntime runtime;
    private final Topology topology;
    private final LocalVoter localVoter;
    private long @Nullable [] fingerprints;

    ListedGroups(NodeRuntime runtime, Topology topology, LocalVoter localVoter) {
        this.runtime = runtime;
        this.topology = topology;
        this.localVoter = localVoter;
    }

    /**
     * Records that a new entry of the group is listed to those of {@code sites} that have sent no frame for {@code minSilenceNanos}.
     * Returns those that have had an earlier one.
     */
    int addGroup(Replica replica, int sites, long minSilenceNanos) {
        VoterSet voters = localVoter.findVoters(replica);
        int repeatedSites = 0;
        for (int rest = sites; voters != null && rest != 0; rest &= rest - 1) {
            int site = Integer.numberOfTrailingZeros(rest);
            Peer peer = voters.findPeer(site);
            if (peer != null
                    && peer.isDisconnected()
                    && runtime.getNowNanos() - peer.getLastFrameNanos() >= minSilenceNanos
                    && !addFingerprint(computeFingerprint(peer, replica))) {
                repeatedSites |= SiteSets.of(site);
            }
        }
        return repeatedSites;
    }

    /** The time of the last frame identifies the outage, so the groups of an earlier one do not match. Never 0. */
    private static long computeFingerprint(Peer peer, Replica replica) {
        return 1
                | Hashing.murmur3_128()
                        .newHasher()
                        .putInt(peer.getMemberId())
                        .putLong(peer.getLastFrameNanos())
                        .putUnencodedChars(replica.getGroupId())
                        .hash()
                        .asLong();
    }

    private boolean addFingerprint(long fingerprint) {
        if (fingerprints == null) {
            int maxCachedGroups = runtime.settings().capacity().maxCachedGroups();
            fingerprints = new long[Math.clamp(maxCachedGroups / 4, 1, MAX_BUCKETS) * BUCKET_SLOTS];
        }
        int firstSlot = Math.floorMod(fingerprint >> 1, fingerprints.length / BUCKET_SLOTS) * BUCKET_SLOTS;
        for (int slot = firstSlot; slot < firstSlot + BUCKET_SLOTS; slot++) {
            if (fingerprints[slot] == fingerprint) {
                return false;
            }
        }
        System.arraycopy(fingerprints, firstSlot, fingerprints, firstSlot + 1, BUCKET_SLOTS - 1);
        fingerprints[firstSlot] = fingerprint;
        return true;
    }

    /** Frees the table if every peer is connected. */
    void releaseIfUnused() {
        if (fingerprints != null && topology.getPeers().stream().noneMatch(Peer::isDisconnected)) {
            fingerprints = null;
        }
    }
}
