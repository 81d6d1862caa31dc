package io.kopra.testkit.history.check;

import io.kopra.api.HistoryIds;
import io.kopra.testkit.history.Event.Read;
import io.kopra.testkit.history.Event.ReadKind;
import io.kopra.testkit.history.Event.WatchedChange;
import io.kopra.testkit.history.GroupState;
import io.kopra.testkit.history.Guarantee;
import java.util.Map;

/** Checks that each read and each watched change shows a prefix of the final list. */
record ReadChecker(Map<Integer, FinalList> lists, Violations violations) {
    void checkReads(History history) {
        history.getEvents(Read.class).forEach(this::checkRead);
        history.getEvents(WatchedChange.class).forEach(this::checkChange);
    }

    private void checkRead(Read read) {
        GroupState state = read.state();
        FinalList list = lists.get(read.call().group());
        if (state == null || list == null) {
            return;
        }
        int suffixLength = read.kind() == ReadKind.FINAL ? Integer.MAX_VALUE : GroupState.SUFFIX_LENGTH;
        GroupState expectedState = list.findState(state.position(), state.historyId(), state.length(), suffixLength);
        if (!state.equals(expectedState)) {
            violations.addViolation(
                    Guarantee.COMMITTED_PREFIX,
                    "%s is not a prefix of the final list, whose state at that length is %s",
                    read,
                    expectedState);
        }
        if (state.position() < read.minPosition()) {
            violations.addViolation(Guarantee.READ_POSITION, "%s is below its minimum position", read);
        }
    }

    private void checkChange(WatchedChange change) {
        FinalList list = lists.get(change.call().group());
        if (list == null) {
            return;
        }
        GroupState expectedState = list.findState(change.position(), HistoryIds.NONE, change.previousIndex() + 1, 0);
        if (expectedState == null || !expectedState.latestEntries().equals(change.entries())) {
            violations.addViolation(
                    Guarantee.WATCH, "%s is not the next append, whose state is %s", change, expectedState);
        }
    }
}
