package io.kopra.bench.workload;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.bench.TransactionForm;
import io.kopra.bench.WorkloadKind;
import io.kopra.bench.measure.Arrival;
import io.kopra.bench.measure.BudgetClass;
import io.kopra.bench.measure.Findings;
import io.kopra.bench.measure.Operation;
import io.kopra.client.ReadMode;
import io.kopra.client.TransactionResult;
import io.kopra.mail.Actions;
import io.kopra.mail.CalendarRecount;
import io.kopra.mail.MailClient;
import io.kopra.mail.proto.Booking;
import io.kopra.mail.proto.BookingResponse;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/** One shared calendar, with conflicting bookings and current reads from members at every site. */
final class CalendarWorkload implements Workload {
    private static final int MEMBER_COUNT = 3_000;
    private static final int MAX_SLOT_COUNT = 2;
    /** The bookings that ask for one of the slots that others asked for last. They race with those others. */
    private static final double CONFLICTING_FRACTION = 0.15;

    private static final int CONFLICT_WINDOW_SLOTS = 200;

    private final RunContext context;
    private final Traffic traffic;
    private final String groupId;
    private final int home;
    private final AtomicInteger nextBookingId = new AtomicInteger();
    private final AtomicLong nextFreeSlot = new AtomicLong();
    private final AtomicLong seenAcceptedCount = new AtomicLong();
    private final AtomicLong seenDeclinedCount = new AtomicLong();

    // By booking id; guarded by this.
    private final BitSet acceptedBookings = new BitSet();
    private final BitSet declinedBookings = new BitSet();
    private final BitSet unknownBookings = new BitSet();

    CalendarWorkload(RunContext context) {
        this.context = context;
        this.traffic = context.traffic();
        this.groupId = context.groups().formatId(0);
        this.home = context.groups().getHome(0);
    }

    @Override
    public void loadGroups() throws InterruptedException {
        context.sweeper()
                .loadGroups(
                        1,
                        _ -> context.createGroup(
                                groupId, home, Key.fromElements("name"), ByteString.copyFromUtf8("Rooms")));
    }

    @Override
    public double getExtraRatePerSecond() {
        return context.options().readRatePerSecond;
    }

    @Override
    public LongConsumer createSource(RandomGenerator random, double ratePerSecond) {
        double readRate = getExtraRatePerSecond();
        double readFraction = readRate / (readRate + context.options().getRatePerSecond(WorkloadKind.CALENDAR));
        return arrivalNanos -> {
            int member = random.nextInt(MEMBER_COUNT);
            int site = member % context.groups().siteCount();
            if (random.nextDouble() < readFraction) {
                startRead(site, arrivalNanos);
            } else {
                startBooking(site, createBooking(member, random), arrivalNanos);
            }
        };
    }

    @Override
    public void verifyGroups() throws InterruptedException {
        context.sweeper().verifyGroups(_ -> groupId, _ -> verifyCalendar());
    }

    private Booking createBooking(int member, RandomGenerator random) {
        int slotCount = random.nextInt(1, MAX_SLOT_COUNT + 1);
        long firstSlot = random.nextDouble() < CONFLICTING_FRACTION
                ? Math.max(0, nextFreeSlot.get() - random.nextInt(1, CONFLICT_WINDOW_SLOTS))
                : nextFreeSlot.getAndAdd(slotCount);
        return Booking.newBuilder()
                .setBookingId(nextBookingId.getAndIncrement())
                .setMemberId("member-" + member)
                .setFirstSlot(firstSlot)
                .setSlotCount(slotCount)
                .build();
    }

    private void startRead(int site, long arrivalNanos) {
        BudgetClass budgetClass = site == traffic.getLeader(home) ? BudgetClass.HOME_READ : BudgetClass.REMOTE_READ;
        Arrival arrival = traffic.beginArrival(Operation.RESPONSE_COUNTS, arrivalNanos, site, home, budgetClass);
        long minAcceptedCount = seenAcceptedCount.get();
        long minDeclinedCount = seenDeclinedCount.get();
        traffic.trackRead(
                arrival, groupId, context.getSites().getMailClient(site).readResponseCounts(groupId), result -> {
                    traffic.checkNotStale(
                            groupId, "the accepted count", result.value().acceptedCount(), minAcceptedCount);
                    traffic.checkNotStale(
                            groupId, "the declined count", result.value().declinedCount(), minDeclinedCount);
                    seenAcceptedCount.accumulateAndGet(result.value().acceptedCount(), Math::max);
                    seenDeclinedCount.accumulateAndGet(result.value().declinedCount(), Math::max);
                });
    }

    private void startBooking(int site, Booking booking, long arrivalNanos) {
        TransactionForm form = context.options().form;
        BudgetClass budgetClass =
                BudgetClass.classifyWrite(true, form == TransactionForm.OPTIMISTIC && site != traffic.getLeader(home));
        Arrival arrival = traffic.beginArrival(Operation.BOOK, arrivalNanos, site, home, budgetClass);
        MailClient client = context.getSites().getMailClient(site);
        CompletableFuture<TransactionResult<BookingResponse>> result = switch (form) {
            case PROCEDURE -> client.runAction(groupId, Actions.BOOK_SLOTS, booking);
            case CONDITIONAL -> client.bookConditionally(groupId, booking);
            case OPTIMISTIC ->
                client.bookOptimistically(groupId, booking, context.getSites().getTransactionThreads());
        };
        traffic.trackWrite(arrival, groupId, result, new Traffic.WriteHandler<>() {
            @Override
            public boolean handleCommit(long position, BookingResponse response) {
                boolean isAccepted = response.getIsAccepted();
                (isAccepted ? seenAcceptedCount : seenDeclinedCount)
                        .accumulateAndGet(response.getResponseCount(), Math::max);
                addBooking(isAccepted ? acceptedBookings : declinedBookings, booking);
                return true;
            }

            @Override
            public void handleUnknownOutcome() {
                addBooking(unknownBookings, booking);
            }
        });
    }

    private synchronized void addBooking(BitSet bookings, Booking booking) {
        bookings.set((int) booking.getBookingId());
    }

    /** Removes each stored booking from the set of its outcome, so that a duplicate or a lost one stands out. */
    private synchronized void verifyCalendar() {
        Findings findings = traffic.getFindings();
        BitSet takenSlots = new BitSet();
        List<String> problems = context.getSites()
                .getBlockingClient(traffic.getLeader(home))
                .runReadOnlyTransaction(
                        groupId,
                        ReadMode.CURRENT,
                        GroupSweeper.TIMEOUT,
                        transaction -> CalendarRecount.recountCalendar(transaction, (booking, isAccepted) -> {
                            int bookingId = (int) booking.getBookingId();
                            BitSet expectedBookings = isAccepted ? acceptedBookings : declinedBookings;
                            if (!expectedBookings.get(bookingId) && !unknownBookings.get(bookingId)) {
                                findings.reportViolation(
                                        groupId, "booking %d is stored twice or contrary to its outcome", bookingId);
                            }
                            expectedBookings.clear(bookingId);
                            unknownBookings.clear(bookingId);
                            int firstSlot = (int) booking.getFirstSlot();
                            int endSlot = firstSlot + booking.getSlotCount();
                            if (isAccepted) {
                                takenSlots.set(firstSlot, endSlot);
                            } else if (takenSlots.get(firstSlot, endSlot).isEmpty()) {
                                findings.reportViolation(
                                        groupId, "booking %d was declined, but its slots are free", bookingId);
                            }
                        }));
        problems.forEach(problem -> findings.reportViolation(groupId, "%s", problem));
        acceptedBookings.or(declinedBookings);
        acceptedBookings.stream()
                .forEach(bookingId ->
                        findings.reportViolation(groupId, "acknowledged booking %d is missing", bookingId));
        findings.countVerifiedGroup();
    }
}
