package io.kopra.core.queue;

import static io.kopra.core.transaction.TestCalls.createCall;
import static io.kopra.core.transaction.TestCalls.createSend;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.model.ClusterVersions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeliveryShareTest {
    private static final long JOB_KEY_ID = 1;
    private static final long APPLICATION_KEY_ID = 2;

    /** The job fills the congestion window, the limit of streams, or the limit of senders. */
    @ParameterizedTest
    @CsvSource({"50000, 500, 10", "64, 2, 6000", "64, 500, 1"})
    void backlogOfOneCertificateDoesNotDelayAnother(int maxStreamCount, int senderCount, int receiverCount) {
        TestNetwork network = new TestNetwork(1, maxStreamCount);
        network.maxAdmittedDeliveries = 64;
        for (int index = 0; index < senderCount; index++) {
            sendMessage(network, JOB_KEY_ID, "job/" + index, receiverCount);
        }
        network.runForMillis(receiverCount == 1 ? 0 : 500);
        network.maxAdmittedDeliveries = Integer.MAX_VALUE;

        sendMessage(network, APPLICATION_KEY_ID, "application", 1);
        network.runForMillis(200);

        assertThat(network.listApplied("application/0")).containsExactly("message");
    }

    private static void sendMessage(TestNetwork network, long keyId, String senderId, int receiverCount) {
        List<String> receiverIds = IntStream.range(0, receiverCount)
                .mapToObj(index -> senderId + "/" + index)
                .toList();
        network.getGroup(senderId).clusterVersion = ClusterVersions.RELEASE_0_7;
        network.commitCall(createCall(senderId, createSend("message", receiverIds)).toBuilder()
                .setKeyId(keyId)
                .build());
    }
}
