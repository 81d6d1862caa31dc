package io.kopra.bench.workload;

import io.kopra.bench.WorkloadKind;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One workload, whose methods are called in the order of their declaration. */
public interface Workload {
    static Workload createWorkload(WorkloadKind kind, RunContext context) {
        return switch (kind) {
            case MAIL, OUTAGE -> new MailWorkload(context, MailVariant.STANDARD);
            case MAIL_BODIES -> new MailWorkload(context, MailVariant.BODIES);
            case MAIL_WRITE -> new MailWriteWorkload(context);
            case CALENDAR -> new CalendarWorkload(context);
            case FANOUT -> new FanoutWorkload(context);
            case WATCH -> new WatchWorkload(context);
        };
    }

    void loadGroups() throws InterruptedException;

    /** Returns the arrivals per second that the workload adds to {@code --rate}. */
    default double getExtraRatePerSecond() {
        return 0;
    }

    /** Returns the time from one arrival to the next, as a multiple of its mean. The default is a Poisson process. */
    default double drawArrivalGap(RandomGenerator random) {
        return random.nextExponential();
    }

    /**
     * Returns one thread's function that starts a transaction, given its scheduled arrival. The function must not block.
     *
     * @param ratePerSecond the rate at which that thread calls it
     */
    LongConsumer createSource(RandomGenerator random, double ratePerSecond);

    /** Checks the final state, after the traffic has ended. */
    void verifyGroups() throws InterruptedException;

    default @Nullable Long getDeliveredCount() {
        return null;
    }

    default @Nullable Long getBytesPerWatch() {
        return null;
    }
}
