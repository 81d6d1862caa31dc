package io.kopra.server.reactor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class FairQueueTest {
    private final FairQueue queue = new FairQueue();
    private final List<Flow> servedFlows = new ArrayList<>();

    @Test
    void certificatesGetEqualCostWhateverTheirConnectionsAndEventSizes() {
        for (int sourceId = 0; sourceId < 100; sourceId++) {
            addEvents(new Flow(1, sourceId), 10, 128);
        }
        Flow lightFlow = new Flow(2, 0);
        addEvents(lightFlow, 10_000, 8);

        runEvents(100 + 1_600);

        assertThat(Collections.frequency(servedFlows, lightFlow)).isBetween(1_598, 1_602);
        assertThat(servedFlows.stream().filter(flow -> flow.certificateId() == 1))
                .doesNotHaveDuplicates();
    }

    @Test
    void newCertificateWaitsForOneTurnOfABacklog() {
        addEvents(new Flow(1, 0), 1_000, 128);
        runEvents(10);
        servedFlows.clear();

        addEvents(new Flow(2, 0), 1, 1);
        runEvents(2);

        assertThat(servedFlows).contains(new Flow(2, 0));
    }

    @Test
    void eventsOfOneFlowKeepTheirOrder() {
        List<Integer> indexes = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            int eventIndex = index;
            queue.addEvent(new Flow(1, 0), () -> eventIndex, () -> indexes.add(eventIndex));
            addEvents(new Flow(index % 3, 1), 1, 50);
        }

        runEvents(queue.size());

        assertThat(indexes).hasSize(200).isSorted();
        assertThat(queue.isEmpty()).isTrue();
    }

    private void addEvents(Flow flow, int eventCount, int cost) {
        for (int index = 0; index < eventCount; index++) {
            queue.addEvent(flow, () -> cost, () -> servedFlows.add(flow));
        }
    }

    private void runEvents(int eventCount) {
        for (int index = 0; index < eventCount; index++) {
            queue.remove().run();
        }
    }
}
