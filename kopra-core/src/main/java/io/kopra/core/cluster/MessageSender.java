package io.kopra.core.cluster;

/** The member that sent a message, and the version of the shard map that it had. */
public record MessageSender(int site, int memberId, long shardMapVersion) {
    /** Returns whether the sender votes in the epoch of {@code voters}, and knew of it. */
    public boolean isVoterIn(VoterSet voters) {
        return shardMapVersion >= voters.getEpoch() && voters.getMemberId(site) == memberId && voters.isVoting(site);
    }
}
