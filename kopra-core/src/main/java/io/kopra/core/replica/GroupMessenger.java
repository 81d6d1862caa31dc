package io.kopra.core.replica;

import io.kopra.core.cluster.Messenger;
import io.kopra.core.cluster.ReplyQueue;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.environment.Lane;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.GroupMessage;
import io.kopra.core.wire.ControlMessage;
import io.kopra.core.wire.ReplicaMessage;
import java.util.function.Consumer;

/** Sends messages about a group to its other voters. */
public record GroupMessenger(LocalVoter localVoter, Messenger messenger) {
    /** Sends {@code message} to the group's voter at {@code site}, if this node still votes. */
    public void sendMessage(Replica replica, int site, GroupMessage message) {
        sendMessage(replica, site, false, message);
    }

    /** Like {@link #sendMessage(Replica, int, GroupMessage)}. Returns the lane, which is BULK for background work. */
    public Lane sendMessage(Replica replica, int site, boolean isBackground, GroupMessage message) {
        return sendMessage(replica, site, isBackground, new ControlMessage(message));
    }

    public Lane sendMessage(Replica replica, int site, boolean isBackground, ReplicaMessage message) {
        Lane lane = isBackground ? Lane.BULK : Messenger.selectLane(message.getPayloadBytes());
        VoterSet voters = localVoter.findVoters(replica);
        if (voters != null) {
            messenger.sendToSites(voters, SiteSets.of(site), lane, message);
        }
        return lane;
    }

    /**
     * Has {@code queue} admit a reply to the group's voter at {@code site}, if this node still votes. The replica stays
     * cached until the permit is passed on. See {@link ReplyQueue.Request} for the parameters.
     */
    public void queueReply(
            ReplyQueue queue,
            Replica replica,
            int site,
            Object key,
            long maxReplyBytes,
            int copyCount,
            Consumer<ReplyQueue.Permit> onAdmitted) {
        VoterSet voters = localVoter.findVoters(replica);
        if (voters == null) {
            return;
        }
        replica.addPin();
        queue.submitRequest(
                voters.getMemberId(site),
                new ReplyQueue.Request(
                        key,
                        maxReplyBytes,
                        copyCount,
                        permit -> {
                            replica.removePin();
                            onAdmitted.accept(permit);
                        },
                        replica::removePin));
    }

    /** Sends a message that no client waits for to the group's voters at {@code sites}, if this node still votes. */
    public void sendLazily(Replica replica, int sites, GroupMessage message) {
        sendLazily(replica, sites, new ControlMessage(message));
    }

    public void sendLazily(Replica replica, int sites, ReplicaMessage message) {
        VoterSet voters = localVoter.findVoters(replica);
        if (voters != null) {
            messenger.sendLazily(voters, sites, message);
        }
    }
}
