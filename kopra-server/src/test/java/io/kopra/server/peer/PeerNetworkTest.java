package io.kopra.server.peer;

import static io.kopra.server.Fixtures.takeNext;
import static io.kopra.server.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.CallOptions;
import io.grpc.stub.ClientCalls;
import io.kopra.api.proto.AdminGrpc;
import io.kopra.api.proto.GetStatusRequest;
import io.kopra.api.proto.KopraGrpc;
import io.kopra.api.proto.StreamKind;
import io.kopra.client.config.PemFiles;
import io.kopra.core.environment.Lane;
import io.kopra.core.environment.Network;
import io.kopra.core.proto.Frame;
import io.kopra.junit.TestPorts;
import io.kopra.server.StubServer;
import io.kopra.server.TestStream;
import io.kopra.server.reactor.Priority;
import io.kopra.server.security.CertificateAuthority;
import io.kopra.server.security.Credential;
import io.kopra.server.security.NodeTls;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.logging.Logger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class PeerNetworkTest {
    /** Is never resolved: the dial addresses map it to the receiver's port. */
    private static final String PEER_ADDRESS = "peer.invalid:7400";

    /** Lower than {@link #PEER_ADDRESS}, so the sender opens the live connection that both use. */
    private static final String SENDER_ADDRESS = "caller.invalid:7400";

    private CertificateAuthority authority;
    private NodeTls tls;
    private Path nodeCertificate;
    private StubServer sender;
    private StubServer receiver;

    @BeforeEach
    void startNodes(@TempDir Path directory) throws IOException {
        Duration validity = Duration.ofDays(1);
        authority = CertificateAuthority.createAuthority(directory, validity);
        tls = new NodeTls(
                authority.issueNodeCertificate(
                        "node", List.of("peer.invalid", "caller.invalid", "127.0.0.1"), validity),
                PEER_ADDRESS);
        nodeCertificate = CertificateAuthority.getTlsFiles(directory, "node").certificate();
        String senderAddress = TestPorts.reserveAddress();
        receiver = new StubServer(
                TestPorts.reserveAddress(),
                tls::getServerContext,
                new PeerDialer(PEER_ADDRESS, tls, Map.of(SENDER_ADDRESS, senderAddress)),
                false);
        startSender(senderAddress);
    }

    private void startSender(String address) throws IOException {
        PeerDialer dialer = new PeerDialer(SENDER_ADDRESS, tls, Map.of(PEER_ADDRESS, receiver.address));
        sender = new StubServer(address, tls::getServerContext, dialer, true);
    }

    @AfterEach
    void stopNodes() throws InterruptedException {
        receiver.close();
        sender.close();
    }

    @Test
    void deliversInOrderTheFramesSentBeforeTheConnectionOpens() throws Exception {
        for (int sequence = 0; sequence < 5_000; sequence++) {
            sendFrame(Lane.LIVE, createFrame(sequence).build());
        }

        for (int sequence = 0; sequence < 5_000; sequence++) {
            assertThat(takeNext(receiver.frames).getSyncedSequence()).isEqualTo(sequence);
        }
    }

    @Test
    void deliversNothingToAnotherNodeWithTheSameCertificate() throws Exception {
        receiver.close();
        receiver = new StubServer(
                receiver.address,
                tls::getServerContext,
                new PeerDialer("other.invalid:7400", tls, Map.of(SENDER_ADDRESS, sender.address)),
                false);

        sendFrame(Lane.CONTROL, createFrame(1).build());

        waitUntil(
                "the frame is dropped or delivered",
                () -> getTotal(sender, "dropped_frames") + receiver.frames.size() == 1);
        assertThat(receiver.frames).isEmpty();
    }

    @Test
    void sendsNothingToANodeWhoseKeyIsRevoked() throws Exception {
        sendFrame(Lane.BULK, createFrame(1).build());
        takeNext(receiver.frames);

        revokeNodeKey(sender);
        for (Lane lane : List.of(Lane.BULK, Lane.CONTROL)) {
            long droppedCount = getTotal(sender, "dropped_frames");
            sendFrame(lane, createFrame(2).build());
            waitUntil(
                    "the frame is dropped or delivered",
                    () -> getTotal(sender, "dropped_frames") + receiver.frames.size() > droppedCount);
        }

        assertThat(receiver.frames).isEmpty();
    }

    @Test
    void onlyARunningNodeGivesARevokedKeyAFinalRefusal() throws Exception {
        revokeNodeKey(receiver);

        assertThatThrownBy(this::fetchReceiverStatus).hasMessageContainingAll("PERMISSION_DENIED", "revoked");
        receiver.isRunning = false;
        assertThatThrownBy(this::fetchReceiverStatus).hasMessageContaining("UNAVAILABLE");
    }

    private void fetchReceiverStatus() {
        var _ = AdminGrpc.newBlockingStub(receiver.openChannel(tls.getContexts().client()))
                .getStatus(GetStatusRequest.getDefaultInstance());
    }

    private void revokeNodeKey(StubServer server) throws Exception {
        server.revokedKeyHashes = Set.of(Credential.hashPublicKey(PemFiles.readCertificates(nodeCertificate)[0]));
        long mapVersion = server.shardMap.getVersion() + 1;
        server.shardMap = server.shardMap.toBuilder().setVersion(mapVersion).build();
        waitUntil("the revocation is enforced", () -> server.rpcServer.getRevocationMapVersion() == mapVersion);
    }

    @Test
    void replacesAConnectionAtItsByteLimit() throws Exception {
        AtomicLong handshakeCount = new AtomicLong();
        receiver.close();
        sender.close();
        receiver = new StubServer(
                receiver.address,
                () -> {
                    handshakeCount.incrementAndGet();
                    return tls.getServerContext();
                },
                new PeerDialer(PEER_ADDRESS, tls, Map.of(SENDER_ADDRESS, sender.address)),
                false);
        sender = new StubServer(
                sender.address,
                tls::getServerContext,
                new PeerDialer(SENDER_ADDRESS, tls, Map.of(PEER_ADDRESS, receiver.address), 1),
                true);
        openLiveStream();

        waitUntil("a second connection is opened", () -> handshakeCount.get() >= 2);

        sendFrame(Lane.LIVE, createFrame(2).build());
        assertThat(takeNext(receiver.frames).getSyncedSequence()).isEqualTo(2);
    }

    @Test
    void deliversTheLargestFrame() throws Exception {
        sendFrame(Lane.BULK, createPaddedFrame(Network.MAX_FRAME_BYTES - 100));
        sendFrame(Lane.CONTROL, createFrame(1).build());

        assertThat(List.of(
                        takeNext(receiver.frames).getSerializedSize(),
                        takeNext(receiver.frames).getSerializedSize()))
                .anyMatch(byteCount -> byteCount > Network.MAX_FRAME_BYTES - 100);
    }

    @Test
    void dropsOnlyTheFullLaneWhileTheReceiverIsBlocked() throws Exception {
        Frame frame = createPaddedFrame(1 << 20);
        sendFrame(Lane.CONTROL, createFrame(1).build());
        takeNext(receiver.frames);
        CountDownLatch released = receiver.blockLoop();

        AtomicLong offeredCount = new AtomicLong(1);
        waitUntil("frames are dropped after the socket is full", () -> {
            offeredCount.incrementAndGet();
            sendFrame(Lane.BULK, frame);
            return getTotal(receiver, "received_frames") >= 2 && getTotal(sender, "dropped_frames") > 50;
        });

        assertThat(getTotal(receiver, "received_frame_bytes")).isLessThan(2 * PeerConnection.MAX_QUEUED_BYTES);
        assertThat(getTotal(sender, "sent_frames")).isLessThan(25);
        long sentCount = getTotal(sender, "sent_frames");
        sendFrame(Lane.CONTROL, createFrame(42).build());
        waitUntil("the control frame is sent", () -> getTotal(sender, "sent_frames") > sentCount);
        released.countDown();
        waitUntil(
                "every frame that was not dropped arrives",
                () -> receiver.frames.size() + getTotal(sender, "dropped_frames") == offeredCount.get());
        assertThat(receiver.frames).anyMatch(received -> received.getSyncedSequence() == 42);
    }

    @Test
    void discardsThePartlySentFrameOfABlockedLinkAndReconnects() throws Exception {
        sendFrame(Lane.BULK, createFrame(1).build());
        takeNext(receiver.frames);
        CountDownLatch released = receiver.blockLoop();
        sendFrame(Lane.BULK, createPaddedFrame(Network.MAX_FRAME_BYTES - 100));
        sendFrame(Lane.BULK, createFrame(2).build());
        waitUntil("the large frame is being sent", () -> getTotal(sender, "sent_frames") == 2);

        sender.reactor.submitEvent(
                Priority.LIVE,
                () -> sender.network.getLink(PEER_ADDRESS, Lane.BULK).discardFrames());
        waitUntil("the connection has ended", () -> getTotal(sender, "failed_peer_connections") == 1);
        released.countDown();
        sendFrame(Lane.BULK, createFrame(3).build());

        assertThat(takeNext(receiver.frames).getSyncedSequence()).isEqualTo(3);
    }

    @Test
    void reconnectsAfterThePeerRestarts() throws Exception {
        sendFrame(Lane.CONTROL, createFrame(1).build());
        takeNext(receiver.frames);
        receiver.close();
        waitUntil("attempts fail", () -> {
            sendFrame(Lane.CONTROL, createFrame(2).build());
            return getTotal(sender, "failed_peer_connections") >= 3;
        });

        restartReceiver(false);

        waitUntil("a frame arrives", () -> {
            sendFrame(Lane.CONTROL, createFrame(3).build());
            return !receiver.frames.isEmpty();
        });
    }

    @Test
    void reopensALinkThatWasClosedAsIdle() throws Exception {
        sendFrame(Lane.LIVE, createFrame(1).build());
        takeNext(receiver.frames);
        sender.reactor.submitEvent(Priority.LIVE, sender.network::closeIdleLinks);
        sender.reactor.submitEvent(Priority.LIVE, sender.network::closeIdleLinks);

        sendFrame(Lane.LIVE, createFrame(2).build());

        assertThat(takeNext(receiver.frames).getSyncedSequence()).isEqualTo(2);
        assertThat(getTotal(sender, "failed_peer_connections")).isZero();
    }

    @Test
    void returnsFramesOnTheLiveStreamOfALowerAddress() throws Exception {
        openLiveStream();
        CountDownLatch released = blockSenderHandshakes();
        Frame paddedFrame = createPaddedFrame(100 << 10);

        // Several times the flow control limits, in steps that stay below the limit of the queue.
        for (int step = 0; step < 8; step++) {
            for (int index = 0; index < 50; index++) {
                returnFrame(paddedFrame.toBuilder().setSyncedSequence(index).build());
            }
            for (int index = 0; index < 50; index++) {
                assertThat(takeNext(sender.frames).getSyncedSequence()).isEqualTo(index);
            }
        }

        assertThat(getTotal(receiver, "failed_peer_connections")).isZero();
        released.countDown();
    }

    @Test
    void returnsFramesFromALiveThread() throws Exception {
        receiver.close();
        restartReceiver(true);
        openLiveStream();
        CountDownLatch released = blockSenderHandshakes();

        returnFrame(createFrame(7).build());

        assertThat(takeNext(sender.frames).getSyncedSequence()).isEqualTo(7);
        released.countDown();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesACopyOfAPeerWhetherOrNotTheOriginalRuns(boolean isOriginalStopped) throws Exception {
        openLiveStream();
        if (isOriginalStopped) {
            sender.close();
        }
        PeerDialer dialer = new PeerDialer(SENDER_ADDRESS, tls, Map.of(PEER_ADDRESS, receiver.address));

        try (StubServer copy = new StubServer(TestPorts.reserveAddress(), tls::getServerContext, dialer, false)) {
            for (Lane lane : Lane.values()) {
                copy.reactor.submitEvent(
                        Priority.LIVE,
                        () -> copy.network.sendFrame(
                                PEER_ADDRESS, lane, createFrame(1).build()));
            }
            waitUntil(
                    "each frame is dropped or delivered",
                    () -> getTotal(copy, "dropped_frames") + receiver.frames.size() == Lane.values().length);
            if (isOriginalStopped) {
                startSender(sender.address);
            }
            assertThat(receiver.frames).isEmpty();

            waitUntil("a frame returns to the original", () -> {
                returnFrame(createFrame(2).build());
                return !sender.frames.isEmpty();
            });
            assertThat(copy.frames).isEmpty();
        }
    }

    @Test
    void opensItsOwnConnectionAfterTheReturnStreamEnds() throws Exception {
        openLiveStream();
        sender.close();
        startSender(sender.address);

        waitUntil("a frame arrives", () -> {
            returnFrame(createFrame(1).build());
            return !sender.frames.isEmpty();
        });
    }

    @Test
    void keepsItsLinksThroughTheExpiryOfARenewedCertificate() throws Exception {
        authority.renewCertificate("node", Duration.ofSeconds(4));
        tls.reloadFiles();
        Instant oldExpiry = tls.getContexts().certificateExpiry();
        openLiveStream();

        authority.renewCertificate("node", Duration.ofDays(1));
        tls.reloadFiles();
        waitUntil("the old certificate has expired", () -> Instant.now().isAfter(oldExpiry.plusMillis(1)));
        sendFrame(Lane.LIVE, createFrame(1).build());
        returnFrame(createFrame(2).build());

        assertThat(takeNext(receiver.frames).getSyncedSequence()).isEqualTo(1);
        assertThat(takeNext(sender.frames).getSyncedSequence()).isEqualTo(2);
        assertThat(getTotal(sender, "failed_peer_connections")).isZero();
    }

    @Test
    void abandonsAConnectionWhoseDataStaysUnacknowledged() throws Exception {
        openLiveStream();
        Frame frame = createPaddedFrame(1 << 20);
        List<String> messages = new CopyOnWriteArrayList<>();
        Logger logger = Logger.getLogger(PeerLink.class.getName());
        logger.setFilter(logRecord -> messages.add(logRecord.getMessage()));
        CountDownLatch released = receiver.blockLoop();

        // TCP_USER_TIMEOUT also limits the time for which the receiver's window stays closed.
        waitUntil("the connection fails", () -> {
            sendFrame(Lane.LIVE, frame);
            return !messages.isEmpty();
        });

        released.countDown();
        logger.setFilter(null);
        assertThat(messages.getFirst()).doesNotContain("nothing arrived");
    }

    @Test
    void refusesAReturnedFrameOfAnotherCluster() throws Exception {
        openLiveStream();

        returnFrame(createFrame(1).setClusterId("other").build());

        waitUntil("the stream is closed", () -> getTotal(sender, "failed_peer_connections") == 1);
        assertThat(sender.frames).isEmpty();
    }

    @Test
    void dropsFramesToAMalformedAddress() throws Exception {
        sender.reactor.submitEvent(
                Priority.LIVE,
                () -> sender.network.sendFrame("", Lane.LIVE, createFrame(1).build()));

        waitUntil("the frame is dropped", () -> getTotal(sender, "dropped_frames") == 1);
    }

    @Test
    void refusesAnotherProtocolVersionOrClusterByName() throws Exception {
        assertThat(openStream(99).awaitCloseCause()).contains("peer protocol version 99");
        TestStream stream = openStream(Network.PROTOCOL_VERSION);
        stream.sendData(createFrame(1).setClusterId("other").build());
        assertThat(stream.awaitCloseCause()).contains("cluster other, and the receiver to cluster test-cluster");
        assertThat(receiver.frames).isEmpty();
    }

    @Test
    void refusesAPeerThatCallsOverGrpc() {
        var method = KopraGrpc.getExecuteBatchesMethod().toBuilder()
                .setFullMethodName("kopra.internal.PeerTransport/StreamFrames")
                .build();
        var stream = ClientCalls.blockingBidiStreamingCall(
                receiver.openChannel(tls.getContexts().client()), method, CallOptions.DEFAULT);

        assertThatThrownBy(stream::read).hasMessageContainingAll("FAILED_PRECONDITION", "peer protocol version 1");
    }

    private void restartReceiver(boolean hasLiveThread) throws IOException {
        PeerDialer dialer = new PeerDialer(PEER_ADDRESS, tls, Map.of(SENDER_ADDRESS, sender.address));
        receiver = new StubServer(receiver.address, tls::getServerContext, dialer, hasLiveThread);
    }

    /** No connection to the sender can be opened until the returned latch is counted down. */
    private CountDownLatch blockSenderHandshakes() {
        CountDownLatch released = new CountDownLatch(1);
        sender.ioThreads.getHandshakeThread().execute(() -> {
            var _ = Uninterruptibles.awaitUninterruptibly(released, Duration.ofMinutes(1));
        });
        return released;
    }

    private TestStream openStream(int version) {
        return TestStream.openStream(receiver, tls.getContexts().client(), StreamKind.STREAM_KIND_PEER_LIVE, version);
    }

    private void openLiveStream() throws InterruptedException {
        sendFrame(Lane.LIVE, createFrame(0).build());
        takeNext(receiver.frames);
    }

    private void returnFrame(Frame frame) {
        receiver.reactor.submitEvent(Priority.LIVE, () -> receiver.network.sendFrame(SENDER_ADDRESS, Lane.LIVE, frame));
    }

    private void sendFrame(Lane lane, Frame frame) {
        sender.reactor.submitEvent(Priority.LIVE, () -> sender.network.sendFrame(PEER_ADDRESS, lane, frame));
    }

    private static long getTotal(StubServer server, String name) {
        return server.traffic.getTotals().get(name);
    }

    private static Frame createPaddedFrame(int paddingBytes) {
        return createFrame(0).setSenderAddress("x".repeat(paddingBytes)).build();
    }

    private static Frame.Builder createFrame(long sequence) {
        return Frame.newBuilder()
                .setFormatVersion(Network.PROTOCOL_VERSION)
                .setClusterId(StubServer.CLUSTER_ID)
                .setSyncedSequence(sequence);
    }
}
