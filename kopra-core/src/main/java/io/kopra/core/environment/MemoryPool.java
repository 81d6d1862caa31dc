package io.kopra.core.environment;

import io.kopra.core.model.NodeSettings.Capacity;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The heap memory that a node's queues and transfers share (journal/memory-pool.md): a tree of the total, three categories, and an account
 * for each {@link MemoryUse}. Each account has a reserve, and admits one item while it is empty, so none waits for another.
 */
public final class MemoryPool {
    private static final int RESERVE_DIVISOR = 16;

    private final MemoryAccount total;
    private final Map<MemoryUse, MemoryAccount> accounts = new EnumMap<>(MemoryUse.class);

    public MemoryPool(Capacity capacity) {
        total = MemoryAccount.createDetached(capacity.getPoolBytes());
        Map<MemoryUse.Category, MemoryAccount> categories = new EnumMap<>(MemoryUse.Category.class);
        for (MemoryUse use : MemoryUse.values()) {
            MemoryAccount parent = categories.computeIfAbsent(
                    use.category, category -> new MemoryAccount(total, category.computeMaxBytes(capacity), 0));
            long maxBytes = use.maxBytes.applyAsLong(capacity);
            accounts.put(use, new MemoryAccount(parent, maxBytes, maxBytes / RESERVE_DIVISOR));
        }
    }

    public MemoryAccount getAccount(MemoryUse use) {
        return Objects.requireNonNull(accounts.get(use));
    }

    /** Returns the size of each account, by its name in lower case. */
    public Map<String, Long> listUsedBytes() {
        Map<String, Long> usedBytes = new TreeMap<>();
        accounts.forEach((use, account) -> usedBytes.put(use.getName(), account.getUsedBytes()));
        return usedBytes;
    }

    public long getMaxBytes() {
        return total.getMaxBytes();
    }
}
