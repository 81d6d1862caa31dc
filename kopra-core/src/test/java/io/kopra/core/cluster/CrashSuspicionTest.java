package io.kopra.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.environment.Clock;
import io.kopra.core.execution.CrashSuspicion;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Delivery;
import io.kopra.core.proto.Heartbeat;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In this package, because it sets the state of peers. */
class CrashSuspicionTest {
    private static final String NAME = "procedure";
    private static final Clock STOPPED_CLOCK =
            (Clock) Proxy.newProxyInstance(Clock.class.getClassLoader(), new Class<?>[] {Clock.class}, (_, _, _) -> 1L);

    @ParameterizedTest
    @CsvSource({"3,0,1", "3,1,0", "5,0,2", "5,1,1", "5,2,0"})
    void oneRequestRunsInNoMoreNodesThanTheClusterCanLose(int siteCount, int silentCount, int expectedCount) {
        Topology topology = createTopology(siteCount);
        topology.getPeers().stream().limit(silentCount).forEach(peer -> peer.isResponsive = false);
        CrashSuspicion suspicion = new CrashSuspicion(topology, STOPPED_CLOCK, false);

        assertThat(IntStream.range(0, 100).filter(index -> !suspicion.isSuspected(createDelivery(index, false))))
                .hasSize(expectedCount);
        assertThat(suspicion.isSuspected(createDelivery(0, true))).isTrue();
        assertThat(suspicion.isSuspected(createCall(NAME, false))).isEqualTo(expectedCount == 0);
        assertThat(suspicion.isSuspected(createCall(NAME, true))).isEqualTo(silentCount > 0);
    }

    @Test
    void singleSiteSuspectsNoFirstAttempt() {
        CrashSuspicion suspicion = new CrashSuspicion(createTopology(1), STOPPED_CLOCK, true);

        assertThat(suspicion.isSuspected(createCall(NAME, false))).isFalse();
        assertThat(suspicion.isSuspected(createDelivery(5, true))).isFalse();
    }

    @Test
    void suspectsAProcedureWhileAPeerQuarantinesIt() {
        Topology topology = createTopology(5);
        Peer peer = topology.getPeers().iterator().next();
        peer.lastHeartbeat =
                Heartbeat.newBuilder().addQuarantinedProcedureNames(NAME).build();
        CrashSuspicion suspicion = new CrashSuspicion(topology, STOPPED_CLOCK, false);

        assertThat(suspicion.isSuspected(createCall(NAME, false))).isTrue();
        assertThat(suspicion.isSuspected(createDelivery(0, false))).isTrue();
        assertThat(suspicion.isSuspected(createCall("other", false))).isFalse();

        peer.lastHeartbeat = Heartbeat.getDefaultInstance();
        suspicion.observePeers();
        assertThat(suspicion.isSuspected(createCall(NAME, false))).isFalse();
    }

    private static Topology createTopology(int siteCount) {
        ShardMap.Builder map = ShardMap.newBuilder();
        Shard.Builder shard = map.addShardsBuilder();
        for (int site = 0; site < siteCount; site++) {
            map.addSitesBuilder();
            map.addMembersBuilder().setMemberId(site + 1).setSite(site);
            shard.addMemberIds(site + 1);
        }
        return new Topology(map.build(), 1, 0, List.of(NAME), 0);
    }

    private static Call createCall(String procedureName, boolean isResend) {
        Call.Builder call = Call.newBuilder();
        call.getRequestBuilder()
                .getCommitBuilder()
                .setIsResend(isResend)
                .getProcedureCallBuilder()
                .setName(procedureName);
        return call.build();
    }

    private static Call createDelivery(int messageIndex, boolean isBroadcast) {
        Delivery.Builder delivery = Delivery.newBuilder().setIsBroadcast(isBroadcast);
        delivery.getSequenceBuilder().setIndex(messageIndex);
        delivery.getMessageBuilder().getProcedureCallBuilder().setName(NAME);
        return Call.newBuilder().setDelivery(delivery).build();
    }
}
