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
}
