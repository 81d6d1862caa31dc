package io.kopra.mail;

import static io.kopra.mail.Values.parseValue;

import io.kopra.api.Key;
import io.kopra.api.ReadTransaction;
import io.kopra.api.proto.Row;
import io.kopra.mail.proto.Booking;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Checks that a shared calendar's bookings do not overlap, and that its response counts match them. */
public final class CalendarRecount {
    private CalendarRecount() {}

    /**
     * Returns a description of each inconsistency.
     *
     * @param bookingConsumer receives each stored booking and whether it was accepted; the accepted ones come first
     */
    public static List<String> recountCalendar(
            ReadTransaction transaction, BiConsumer<Booking, Boolean> bookingConsumer) {
        List<String> problems = new ArrayList<>();
        long acceptedCount = 0;
        Booking current = Booking.getDefaultInstance();
        int heldSlotCount = 0;
        for (Row row : transaction.iterateRows(SharedCalendar.SLOTS.getPrefixRange())) {
            Booking booking = parseValue(Booking.parser(), row.getValue());
            if (!booking.equals(current)) {
                checkHeldSlots(current, heldSlotCount, problems);
                current = booking;
                heldSlotCount = 0;
                acceptedCount++;
                bookingConsumer.accept(booking, true);
            }
            if (Key.fromBytes(row.getKey()).getLong(1) == booking.getFirstSlot() + heldSlotCount) {
                heldSlotCount++;
            }
        }
        checkHeldSlots(current, heldSlotCount, problems);

        long declinedCount = 0;
        for (Row row : transaction.iterateRows(SharedCalendar.DECLINES.getPrefixRange())) {
            declinedCount++;
            bookingConsumer.accept(parseValue(Booking.parser(), row.getValue()), false);
        }
        checkCount("accepted", transaction.getLong(SharedCalendar.ACCEPTED_COUNT_KEY), acceptedCount, problems);
        checkCount("declined", transaction.getLong(SharedCalendar.DECLINED_COUNT_KEY), declinedCount, problems);
        return problems;
    }

    /** An overlapping booking overwrites slots of the earlier one. */
    private static void checkHeldSlots(Booking booking, int heldSlotCount, List<String> problems) {
        if (heldSlotCount != booking.getSlotCount()) {
            problems.add("booking %d holds %d of its %d slots"
                    .formatted(booking.getBookingId(), heldSlotCount, booking.getSlotCount()));
        }
    }

    private static void checkCount(String name, long storedCount, long recount, List<String> problems) {
        if (storedCount != recount) {
            problems.add("the %s count is %d, but the recount is %d".formatted(name, storedCount, recount));
        }
    }
}
