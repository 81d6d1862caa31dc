package io.kopra.core.catchup;

import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.proto.CatchUpMessage;
import java.util.ArrayList;
import java.util.List;

/** Consecutive shards with the same {@code voters}, excluding {@code endShard}. */
record ShardSlice(int firstShard, int endShard, VoterSet voters) {
    CatchUpMessage.Builder createQuery() {
        return CatchUpMessage.newBuilder().setFirstShard(firstShard).setEndShard(endShard);
    }

    /** Returns the other voters that are likely to answer. */
    List<Peer> listAvailablePeers() {
        List<Peer> peers = new ArrayList<>();
        for (int site = 0; site < voters.getSiteCount(); site++) {
            Peer peer = voters.findPeer(site);
            if (peer != null && voters.isVoting(site) && peer.isResponsive() && !peer.isSuspected()) {
                peers.add(peer);
            }
        }
        return peers;
    }
}
