package io.kopra.core.membership.copy;

import io.kopra.core.environment.Lane;
import io.kopra.core.proto.MembershipMessage;

/** Sends a message to any member, this node included. */
public interface MembershipSender {
    void sendMessage(int memberId, Lane lane, MembershipMessage.Builder message);
}
