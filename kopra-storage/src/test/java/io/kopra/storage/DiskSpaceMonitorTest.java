package io.kopra.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiskSpaceMonitorTest {
    @Test
    void staysFullUntilWellAboveTheReserve() throws IOException {
        Iterator<Long> freeBytes = List.of(100L, 99L, 124L, 125L, 101L).iterator();
        DiskSpaceMonitor monitor = new DiskSpaceMonitor(freeBytes::next, 100);
        List<Boolean> states = new ArrayList<>();
        while (freeBytes.hasNext()) {
            monitor.refreshState();
            states.add(monitor.isDiskFull());
        }
        assertThat(states).containsExactly(false, true, true, false, false);
    }

    @Test
    void limitsIndexGrowthWithinTheReserveIfACompactionFits() throws IOException {
        Iterator<Long> freeBytes = List.of(600L, 599L, 101L, 100L).iterator();
        DiskSpaceMonitor monitor = new DiskSpaceMonitor(freeBytes::next, 800);
        List<Long> limits = new ArrayList<>();
        while (freeBytes.hasNext()) {
            monitor.refreshState();
            limits.add(monitor.computeMaxIndexGrowthBytes());
        }
        assertThat(limits).containsExactly(Long.MAX_VALUE, 100L, 100L, Long.MAX_VALUE);
    }
}
