package io.kopra.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.ShardMap;
import io.kopra.server.config.NodeConfig;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No test resolves these addresses, or connects to them. */
class LocalClockTrustTest {
    @ParameterizedTest
    @CsvSource({
        "127.0.0.2:1,true",
        "[::1]:1,true",
        "localhost:1,true",
        "203.0.113.7:1,false",
        "b1.invalid:1,false",
        "127.0.0.1:9,false"
    })
    void trustsLocalClocksOnlyWhileEveryAddedPeerIsOnLoopback(String peerAddress, boolean isExpected) {
        LocalClockTrust trust = new LocalClockTrust(NodeConfig.newBuilder("a1", "127.0.0.1:1", Path.of("unused"))
                .setDialAddresses(Map.of("127.0.0.1:9", "203.0.113.7:9"))
                .setTrustsLocalClocks(true)
                .build());
        assertThat(trust.isTrusted()).isTrue();

        trust.checkMembers(ShardMap.newBuilder()
                .addMembers(Member.newBuilder().setAddress(peerAddress))
                .build());

        assertThat(trust.isTrusted()).isEqualTo(isExpected);
        assertThat(trust.findProblem().isEmpty()).isEqualTo(isExpected);
    }
}
