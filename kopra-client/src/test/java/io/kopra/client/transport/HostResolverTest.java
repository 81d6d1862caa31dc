package io.kopra.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.InetAddresses;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HostResolverTest {
    private static final InetAddress FIRST = InetAddresses.forString("127.0.0.2");
    private static final InetAddress SECOND = InetAddresses.forString("127.0.0.3");

    private volatile HostResolver.NameService nameService = host -> new InetAddress[] {FIRST, SECOND};
    private final HostResolver resolver = new HostResolver("node.invalid", host -> nameService.lookUpHost(host));

    @Test
    void triesEachAddressInTurn() {
        assertThat(resolver.resolveHost().join()).containsExactly(FIRST, SECOND);
        resolver.recordFailure(FIRST);
        assertThat(resolver.resolveHost().join()).containsExactly(SECOND, FIRST);
        resolver.recordFailure(SECOND);
        assertThat(resolver.resolveHost().join()).containsExactly(FIRST, SECOND);
    }

    @Test
    void usesTheKnownAddressesWhileLookupsFailOrHang() throws Exception {
        assertThat(resolver.resolveHost().join()).containsExactly(FIRST, SECOND);
        nameService = host -> {
            throw new UnknownHostException(host);
        };
        assertThat(resolver.resolveHost().join()).containsExactly(FIRST, SECOND);

        CompletableFuture<InetAddress[]> answer = new CompletableFuture<>();
        nameService = host -> answer.join();
        assertThat(resolver.resolveHost().get(30, TimeUnit.SECONDS)).containsExactly(FIRST, SECOND);
        answer.complete(new InetAddress[] {SECOND});
    }
}
