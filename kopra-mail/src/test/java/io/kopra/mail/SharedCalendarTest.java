package io.kopra.mail;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.api.Transaction;
import io.kopra.mail.proto.Booking;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedCalendarTest {
    private final MemoryGroup group = new MemoryGroup();

    @Test
    void declinesOverlapAndAcceptsAdjacentSlots() {
        assertThat(List.of(bookSlots(10, 3), bookSlots(12, 2), bookSlots(8, 3), bookSlots(13, 1), bookSlots(8, 2)))
                .containsExactly(true, false, false, true, true);
        assertThat(group.beginTransaction().getLong(SharedCalendar.DECLINED_COUNT_KEY))
                .isEqualTo(2);
        assertThat(recountCalendar(group.beginTransaction())).isEmpty();
    }

    @Test
    void refusesEmptyBooking() {
        assertThatThrownBy(() -> bookSlots(1, 0)).hasMessageContaining("slot_count");
    }

    @Test
    void recountDetectsOverlapAndWrongCount() {
        bookSlots(10, 2);
        Transaction damaged = group.beginTransaction();
        damaged.putValue(
                SharedCalendar.SLOTS.appendElements(11), createBooking(11, 1).toByteString());
        assertThat(recountCalendar(damaged))
                .containsExactly("booking 10 holds 1 of its 2 slots", "the accepted count is 1, but the recount is 2");
    }

    private boolean bookSlots(long firstSlot, int slotCount) {
        return group.runFunction(SharedCalendar::bookSlots, createBooking(firstSlot, slotCount))
                .getIsAccepted();
    }

    private static Booking createBooking(long firstSlot, int slotCount) {
        return Booking.newBuilder()
                .setBookingId(firstSlot)
                .setFirstSlot(firstSlot)
                .setSlotCount(slotCount)
                .build();
    }

    private static List<String> recountCalendar(Transaction transaction) {
        return CalendarRecount.recountCalendar(transaction, (booking, isAccepted) -> {});
    }
}
