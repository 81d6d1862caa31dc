package io.kopra.testkit.history.check;

import io.kopra.testkit.history.Guarantee;
import io.kopra.testkit.history.ListEntry;
import io.kopra.testkit.history.Token;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Checks that the deliveries in the final lists are exactly the committed messages, in each sender's order. */
record QueueChecker(Map<Integer, FinalList> lists, Violations violations) {
    private record Route(int sender, int receiver) {}

    /** Returns the number of delivered messages. */
    long checkMessages() {
        Map<Route, Integer> lastIndexes = new HashMap<>();
        Set<Token> sentTokens = new HashSet<>();
        lists.forEach((sender, list) -> {
            for (ListEntry entry : list.getEntries()) {
                Token token = Token.parseToken(entry.token());
                if (token != null && sentTokens.add(token)) {
                    token.receivers()
                            .forEach(receiver -> checkDelivery(token, new Route(sender, receiver), lastIndexes));
                }
            }
        });
        long deliveryCount = 0;
        for (Map.Entry<Integer, FinalList> receiver : lists.entrySet()) {
            for (ListEntry entry : receiver.getValue().getEntries()) {
                Token token = Token.parseDelivery(entry.token());
                if (token == null) {
                    continue;
                }
                deliveryCount++;
                if (!sentTokens.contains(token) || !token.receivers().contains(receiver.getKey())) {
                    violations.addViolation(
                            Guarantee.QUEUE,
                            "Group %d has %s, which no committed write sent to it",
                            receiver.getKey(),
                            entry);
                }
            }
        }
        return deliveryCount;
    }

    private void checkDelivery(Token token, Route route, Map<Route, Integer> lastIndexes) {
        FinalList receiverList = lists.get(route.receiver());
        int index = receiverList == null ? 0 : receiverList.findIndex(token.formatDelivery());
        if (index == 0) {
            violations.addViolation(Guarantee.QUEUE, "%s was not delivered on %s", token.formatToken(), route);
        } else if (lastIndexes.merge(route, index, Math::max) != index) {
            violations.addViolation(
                    Guarantee.QUEUE, "%s overtook an earlier message on %s", token.formatToken(), route);
        }
    }
}
