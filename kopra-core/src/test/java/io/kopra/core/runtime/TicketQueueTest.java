package io.kopra.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class TicketQueueTest {
    private final TicketQueue<Integer> queue = new TicketQueue<>();

    @Test
    void matchesSortedMapThroughGrowthAndWrapAround() {
        SplittableRandom random = new SplittableRandom(1);
        TreeMap<Long, Integer> expected = new TreeMap<>();
        long lastTicket = TicketQueue.NO_TICKET;
        for (int step = 0; step < 3_000; step++) {
            int operation = random.nextInt(6);
            if (operation < 3) {
                lastTicket = queue.addElement(step);
                assertThat(expected.put(lastTicket, step)).isNull();
            } else if (operation < 5) {
                long ticket = random.nextLong(lastTicket + 2);
                assertThat(queue.findElement(ticket)).isEqualTo(expected.get(ticket));
                assertThat(queue.removeElement(ticket)).isEqualTo(expected.remove(ticket) != null);
            } else {
                queue.removeFirst();
                expected.pollFirstEntry();
            }
            assertThat(queue.getSize()).isEqualTo(expected.size());
            assertThat(queue.getSpan()).isEqualTo(expected.isEmpty() ? 0 : lastTicket + 1 - expected.firstKey());
            assertThat(ImmutableList.copyOf(queue)).isEqualTo(List.copyOf(expected.values()));
            assertThat(ImmutableList.copyOf(queue.reversed()))
                    .isEqualTo(List.copyOf(expected.descendingMap().values()));
        }
    }

    @Test
    void ignoresOldTicketOfReusedSlot() {
        long oldTicket = queue.addElement(0);
        queue.removeFirst();
        for (int element = 1; element <= 100; element++) {
            queue.addElement(element);
            assertThat(queue.removeElement(oldTicket)).isFalse();
            assertThat(queue.peekFirst()).isEqualTo(element);
            queue.removeFirst();
        }
    }
}
