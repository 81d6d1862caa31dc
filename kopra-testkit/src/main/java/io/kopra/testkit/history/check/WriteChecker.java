package io.kopra.testkit.history.check;

import io.kopra.testkit.history.Event.Outage;
import io.kopra.testkit.history.Event.Outcome;
import io.kopra.testkit.history.Event.PlacementChange;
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
import java.util.stream.LongStream;

/** Compares the outcome of each write with the final lists. */
record WriteChecker(List<History> histories, Map<Integer, FinalList> lists, Violations violations) {
    /** Divides the offset of every shard in a cluster that was upgraded from data format 6. */
    private static final long OFFSET_UNIT = 1_000;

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
        if (write.isCommitted()
                && basePosition != null
                && (basePosition == 0
                        ? !isFirstEntry(write, index)
                        : write.result().position() != basePosition + 1)) {
            violations.addViolation(Guarantee.BASE_POSITION, "%s did not commit directly after its base", write);
        }
    }

    /** Position 0 is the empty group under every offset, so the entry after it is at the shard's offset plus 1. */
    private boolean isFirstEntry(Write write, int index) {
        long position = write.result().position();
        return index == 1
                && position % OFFSET_UNIT == 1
                && histories.stream()
                        .flatMapToLong(
                                history -> streamPositions(history, write.call().group()))
                        .noneMatch(otherPosition -> otherPosition > 0 && otherPosition < position);
    }

    private static LongStream streamPositions(History history, int group) {
        return LongStream.concat(
                Observation.listObservations(history).stream()
                        .filter(observation -> observation.call().group() == group)
                        .mapToLong(Observation::position),
                history.getEvents(PlacementChange.class).stream()
                        .filter(change -> change.call().group() == group)
                        .mapToLong(change -> change.result().position()));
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
