package io.kopra.testkit.history.check;

import io.kopra.testkit.history.Event;
import io.kopra.testkit.history.Event.End;
import io.kopra.testkit.history.Event.Start;
import java.util.List;

/** The events of one recorder. */
public record History(Start start, List<Event> events) {
    /** {@code events} must begin with a {@link Start}. */
    public History(List<Event> events) {
        this((Start) events.getFirst(), events);
    }

    boolean isComplete() {
        return !getEvents(End.class).isEmpty();
    }

    <T extends Event> List<T> getEvents(Class<T> type) {
        return events.stream().filter(type::isInstance).map(type::cast).toList();
    }
}
