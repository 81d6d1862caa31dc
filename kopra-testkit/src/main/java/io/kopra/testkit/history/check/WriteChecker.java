package io.kopra.testkit.history.check;

import io.kopra.testkit.history.Event.Outage;
import io.kopra.testkit.history.Event.Outcome;
import io.kopra.testkit.history.Event.Write;
import io.kopra.testkit.history.Guarantee;
import io.kopra.testkit.history.ListEntry;
import io.kopra.testkit.history.Token;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Compares the outcome of each write with the final lists. */
record WriteChecker(List<History> histories, Map<Integer, FinalList> lists, Violations violations) {
    void checkWrites() {
        Map<String, Write> writesByToken = new HashMap<>();
        for (History history : histories) {
            for (Write write : history.getEvents(Write.class)) {
                FinalList list = lists.get(write.call().group());
                if (list != null) {
                    checkOutcome(write, list.findIndex(write.token()));
                }
                writesByToken.merge(write.token(), write, this::checkResend);
            }
            checkOutages(history);
        }
        checkOrigins(writesByToken);
    }

    private void checkOutcome(Write write, int index) {
        if (index == 0) {
            if (write.isCommitted()) {
                violations.addViolation(Guarantee.DURABILITY, "The final list lacks %s", write);
            }
        } else if (write.result().outcome() == Outcome.REFUSED) {
            violations.addViolation(Guarantee.REFUSAL, "The final list has %s at index %d", write, index);
        } else if (write.index() != 0 && write.index() != index) {
            violations.addViolation(Guarantee.SERIAL_ORDER, "The final list has %s at index %d", write, index);
        }
        Long basePosition = write.basePosition();
        // Position 0 is the empty group under every offset, so the commit after it is the first append.
        if (write.isCommitted()
                && basePosition != null
                && (basePosition == 0 ? index != 1 : write.result().position() != basePosition + 1)) {
            violations.addViolation(Guarantee.BASE_POSITION, "%s did not commit directly after its base", write);
        }
    }

    /** Returns the call that later resends must agree with. */
    private Write checkResend(Write first, Write resend) {
        if (first.isCommitted() && resend.isCommitted() && !first.result().equals(resend.result())) {
            violations.addViolation(Guarantee.EXACTLY_ONCE, "%s did not return the result of %s", resend, first);
        }
        return first.isCommitted() ? first : resend;
    }

    private void checkOutages(History history) {
        Map<String, TreeMap<Long, Outage>> outagesBySite = new HashMap<>();
        for (Outage outage : history.getEvents(Outage.class)) {
            outagesBySite.computeIfAbsent(outage.site(), _ -> new TreeMap<>()).put(outage.startNanos(), outage);
        }
        for (Write write : history.getEvents(Write.class)) {
            TreeMap<Long, Outage> outages = outagesBySite.get(write.call().site());
            Map.Entry<Long, Outage> outage =
                    outages == null ? null : outages.floorEntry(write.call().startNanos());
            if (outage != null
                    && write.call().endNanos() <= outage.getValue().endNanos()
                    && write.isCommitted()
                    && !write.isResend()) {
                violations.addViolation(Guarantee.MAJORITY, "%s was acknowledged in %s", write, outage.getValue());
            }
        }
    }

    /** Every token must come from a write to its group, unless its recorder was killed. */
    private void checkOrigins(Map<String, Write> writesByToken) {
        Set<String> killedRecorderIds = histories.stream()
                .filter(history -> !history.isComplete())
                .map(history -> history.start().recorderId())
                .collect(Collectors.toSet());
        lists.forEach((group, list) -> {
            for (ListEntry entry : list.getEntries()) {
                Token token = Token.parseToken(entry.token());
                Write write = writesByToken.get(entry.token());
                boolean isExplained = write == null
                        ? Token.parseDelivery(entry.token()) != null
                                || (token != null && killedRecorderIds.contains(token.recorderId()))
                        : write.call().group() == group;
                if (!isExplained) {
                    violations.addViolation(
                            Guarantee.EXACTLY_ONCE,
                            "Group %d has %s, which no given history wrote there. Pass the file of every recorder that used this seed",
                            group,
                            entry);
                }
            }
        });
    }
}
