package io.kopra.testkit.history.check;

import io.kopra.testkit.history.Call;
import io.kopra.testkit.history.Event;
import io.kopra.testkit.history.Event.Read;
import io.kopra.testkit.history.Event.WatchedChange;
import io.kopra.testkit.history.Event.Write;
import java.util.ArrayList;
import java.util.List;

/** A successful call, which says that the group's list had {@code length} entries at {@code position}. */
record Observation(Event event, Call call, long position, long length) {
    static List<Observation> listObservations(History history) {
        List<Observation> observations = new ArrayList<>();
        for (Event event : history.events()) {
            if (event instanceof Write write && write.isCommitted()) {
                observations.add(
                        new Observation(write, write.call(), write.result().position(), write.index()));
            } else if (event instanceof Read read && read.state() != null) {
                observations.add(new Observation(
                        read, read.call(), read.state().position(), read.state().length()));
            } else if (event instanceof WatchedChange change
                    && !change.entries().isEmpty()) {
                observations.add(new Observation(
                        change,
                        change.call(),
                        change.position(),
                        change.entries().getLast().index()));
            }
        }
        return observations;
    }
}
