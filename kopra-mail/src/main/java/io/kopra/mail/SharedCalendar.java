package io.kopra.mail;

import static io.kopra.mail.Values.parseValue;

import com.google.protobuf.ByteString;
import io.kopra.api.ConditionalWriteBuilder;
import io.kopra.api.Counters;
import io.kopra.api.Key;
import io.kopra.api.Transaction;
import io.kopra.api.proto.ConditionalWrite;
import io.kopra.api.proto.ConditionalWriteResult;
import io.kopra.mail.proto.Booking;
import io.kopra.mail.proto.BookingResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A calendar that many members book, in a group of its own. Bookings must not overlap; one that would is recorded as
 * declined. The rule is written twice, with the same rows: as a function, and as a conditional write.
 */
public final class SharedCalendar {
    public static final int MAX_SLOTS_PER_BOOKING = 96;

    static final Key ACCEPTED_COUNT_KEY = Key.fromElements("accepted");
    static final Key DECLINED_COUNT_KEY = Key.fromElements("declined");
    /** {@code (slot)} to the Booking that holds it. */
    static final Key SLOTS = Key.fromElements("s");
    /** {@code (decline number)} to the declined Booking. */
    static final Key DECLINES = Key.fromElements("d");

    private SharedCalendar() {}

    /** Books the slots if all are free. Runs as a procedure or as an optimistic transaction. */
    public static BookingResponse bookSlots(Transaction transaction, Booking booking) {
        List<Key> slotKeys = createSlotKeys(booking);
        // One multi-get, because each read of an optimistic transaction is a request.
        List<Key> keys = new ArrayList<>(List.of(ACCEPTED_COUNT_KEY, DECLINED_COUNT_KEY));
        keys.addAll(slotKeys);
        List<@Nullable ByteString> values = transaction.getValues(keys);
        boolean isFree = values.subList(2, values.size()).stream().allMatch(Objects::isNull);

        long responseCount = Counters.decodeCounter(values.get(isFree ? 0 : 1)) + 1;
        ByteString value = booking.toByteString();
        if (isFree) {
            transaction.putLong(ACCEPTED_COUNT_KEY, responseCount);
            slotKeys.forEach(slotKey -> transaction.putValue(slotKey, value));
        } else {
            transaction.putLong(DECLINED_COUNT_KEY, responseCount);
            transaction.putValue(DECLINES.appendElements(responseCount), value);
        }
        return createResponse(isFree, responseCount);
    }

    /** Returns the equivalent of {@link #bookSlots} that needs no code on the servers. */
    static ConditionalWrite createConditionalBooking(Booking booking) {
        ByteString value = booking.toByteString();
        ConditionalWriteBuilder write = new ConditionalWriteBuilder();
        for (Key slotKey : createSlotKeys(booking)) {
            write.requireAbsent(slotKey).putValue(slotKey, value);
        }
        return write.addLong(ACCEPTED_COUNT_KEY, 1)
                .beginElseBranch()
                .addLong(DECLINED_COUNT_KEY, 1)
                .putNumberedRow(DECLINES, 0, value)
                .build();
    }

    static BookingResponse parseConditionalResult(ByteString resultBytes) {
        ConditionalWriteResult result = parseValue(ConditionalWriteResult.parser(), resultBytes);
        return createResponse(result.getIsConditionTrue(), result.getNumbers(0));
    }

    private static BookingResponse createResponse(boolean isAccepted, long responseCount) {
        return BookingResponse.newBuilder()
                .setIsAccepted(isAccepted)
                .setResponseCount(responseCount)
                .build();
    }

    private static List<Key> createSlotKeys(Booking booking) {
        int slotCount = booking.getSlotCount();
        if (slotCount < 1 || slotCount > MAX_SLOTS_PER_BOOKING) {
            throw new IllegalArgumentException(
                    "slot_count must be between 1 and %d, but is %d".formatted(MAX_SLOTS_PER_BOOKING, slotCount));
        }
        List<Key> slotKeys = new ArrayList<>(slotCount);
        for (int offset = 0; offset < slotCount; offset++) {
            slotKeys.add(SLOTS.appendElements(Math.addExact(booking.getFirstSlot(), offset)));
        }
        return slotKeys;
    }
}
