package io.kopra.core.runtime;

import io.kopra.core.proto.Call;
import java.util.HashMap;
import java.util.Map;

/**
 * The recent use of one limited resource by each <i>owner</i>: a certificate, all deliveries together, or the node itself.
 * A limit uses it to refuse the heaviest owners first (journal/admission.md).
 */
public final class UsageShares {
    public static final long DELIVERIES_ID = -1;

    private final Map<Long, Long> usageByOwnerId = new HashMap<>();
    private long totalUsage;
    private long maxUsage;

    public static long getOwnerId(Call call) {
        return call.hasDelivery() ? DELIVERIES_ID : call.getCertificateId();
    }

    public void recordUsage(Call call, long amount) {
        maxUsage = Math.max(maxUsage, usageByOwnerId.merge(getOwnerId(call), amount, Long::sum));
        totalUsage += amount;
    }

    /** Returns the fraction of the recent use that was by the owner of {@code call}. */
    public double computeFraction(Call call) {
        return (double) usageByOwnerId.getOrDefault(getOwnerId(call), 0L) / Math.max(1, totalUsage);
    }

    /** Returns whether another owner has used over twice as much as the owner of {@code call}. */
    public boolean isLightOwner(Call call) {
        return 2 * usageByOwnerId.getOrDefault(getOwnerId(call), 0L) < maxUsage;
    }

    /** Halves the weight of the use so far. Called once per tick. */
    public void decayUsage() {
        usageByOwnerId.replaceAll((_, usage) -> usage / 2);
        usageByOwnerId.values().removeIf(usage -> usage == 0);
        totalUsage = usageByOwnerId.values().stream().mapToLong(Long::longValue).sum();
        maxUsage /= 2;
    }
}
