package io.kopra.server.peer;

import static io.kopra.server.Fixtures.takeNext;
import static io.kopra.server.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Metadata;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.MetadataUtils;
import io.kopra.core.Node;
import io.kopra.core.environment.Lane;
import io.kopra.core.environment.Network;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.PeerTransportGrpc;
import io.kopra.server.Fixtures;
import io.kopra.server.StubServer;
import io.kopra.server.loop.Priority;
import io.kopra.server.security.CertificateAuthority;
import io.kopra.server.security.NodeTls;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeerNetworkTest {
    /** Is never resolved: the dial addresses map it to the receiver's port. */
    private static final String PEER_ADDRESS = "peer.invalid:7400";

    /** Lower than {@link #PEER_ADDRESS}, so the sender opens the live connection that both use. */
    private static final String SENDER_ADDRESS = "caller.invalid:7400";

    private NodeTls tls;
    private StubServer sender;
    private StubServer receiver;

    @BeforeEach
    void startNodes(@TempDir Path directory) throws IOException {
        Duration validity = Duration.ofDays(1);
        tls = new NodeTls(CertificateAuthority.createAuthority(directory, validity)
                .issueNodeCertificate("node", List.of("peer.invalid", "caller.invalid", "127.0.0.1"), validity));
        String senderAddress = Fixtures.findFreeAddress();
        receiver = new StubServer(
                Fixtures.findFreeAddress(),
                tls.getServerContext(),
                new PeerDialer(PEER_ADDRESS, tls.getClientContext(), Map.of(SENDER_ADDRESS, senderAddress)));
        startSender(senderAddress);
    }

    private void startSender(String address) throws IOException {
        PeerDialer dialer =
                new PeerDialer(SENDER_ADDRESS, tls.getClientContext(), Map.of(PEER_ADDRESS, receiver.address));
        sender = new StubServer(address, tls.getServerContext(), dialer);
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
        CountDownLatch released = receiver.blockLoop();

        waitUntil("frames are dropped after the window is full", () -> {
            sendFrame(Lane.BULK, frame);
            return getTotal(sender, "sent_frames") >= 16 && getTotal(sender, "dropped_frames") > 50;
        });

        assertThat(getTotal(receiver, "received_frame_bytes"))
                .isLessThan(2 * FrameReceiver.MAX_QUEUED_BYTES_PER_STREAM);
        assertThat(getTotal(sender, "sent_frames")).isLessThan(25);
        long receivedCount = getTotal(receiver, "received_frames");
        sendFrame(Lane.CONTROL, createFrame(42).build());
        waitUntil("the control frame is queued", () -> getTotal(receiver, "received_frames") > receivedCount);
        released.countDown();
        waitUntil("the bulk lane resumes", () -> receiver.frames.size() > 25);
        assertThat(receiver.frames).anyMatch(received -> received.getSyncedSequence() == 42);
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

        receiver = new StubServer(receiver.address, tls.getServerContext());

        waitUntil("a frame arrives", () -> {
            sendFrame(Lane.CONTROL, createFrame(3).build());
            return !receiver.frames.isEmpty();
        });
    }

    @Test
    void reopensALinkThatWasClosedAsIdle() throws Exception {
        sendFrame(Lane.LIVE, createFrame(1).build());
        takeNext(receiver.frames);
        sender.loop.submitEvent(Priority.LIVE, sender.network::closeIdleLinks);
        sender.loop.submitEvent(Priority.LIVE, sender.network::closeIdleLinks);

        sendFrame(Lane.LIVE, createFrame(2).build());

        assertThat(takeNext(receiver.frames).getSyncedSequence()).isEqualTo(2);
        assertThat(getTotal(sender, "failed_peer_connections")).isZero();
    }

    @Test
    void returnsFramesOnTheLiveStreamOfALowerAddress() throws Exception {
        openLiveStream();
        // No connection to the sender can be opened from here on.
        sender.rpcServer.stop();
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
    void returnsNoFrameToACallerOfAnEarlierRelease() throws Exception {
        var stream = openStreamWithoutReturnAddress();
        stream.write(createFrame(1).setSenderAddress(SENDER_ADDRESS).build());
        takeNext(receiver.frames);

        returnFrame(createFrame(2).build());

        assertThat(takeNext(sender.frames).getSyncedSequence()).isEqualTo(2);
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
        sender.loop.submitEvent(
                Priority.LIVE,
                () -> sender.network.sendFrame("", Lane.LIVE, createFrame(1).build()));

        waitUntil("the frame is dropped", () -> getTotal(sender, "dropped_frames") == 1);
    }

    @Test
    void refusesAnotherFormatVersionOrClusterByName() throws Exception {
        assertRefused(createFrame(1).setFormatVersion(99).build(), "format version 99");
        assertRefused(
                createFrame(1).setClusterId("other").build(), "cluster other, and this node to cluster test-cluster");
        assertThat(receiver.frames).isEmpty();
    }

    private void assertRefused(Frame frame, String expectedMessage) throws Exception {
        var stream = openStreamWithoutReturnAddress();
        stream.write(frame);
        assertThatThrownBy(stream::read).hasMessageContainingAll("FAILED_PRECONDITION", expectedMessage);
    }

    private BlockingClientCall<Frame, Frame> openStreamWithoutReturnAddress() throws Exception {
        Metadata headers = new Metadata();
        headers.put(PeerService.LANE_HEADER, Lane.LIVE.name());
        var stream = PeerTransportGrpc.newBlockingV2Stub(receiver.openChannel(tls.getClientContext()))
                .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
                .streamFrames();
        stream.read();
        return stream;
    }

    private void openLiveStream() throws InterruptedException {
        sendFrame(Lane.LIVE, createFrame(0).build());
        takeNext(receiver.frames);
    }

    private void returnFrame(Frame frame) {
        receiver.loop.submitEvent(Priority.LIVE, () -> receiver.network.sendFrame(SENDER_ADDRESS, Lane.LIVE, frame));
    }

    private void sendFrame(Lane lane, Frame frame) {
        sender.loop.submitEvent(Priority.LIVE, () -> sender.network.sendFrame(PEER_ADDRESS, lane, frame));
    }

    private static long getTotal(StubServer server, String name) {
        return server.traffic.getTotals().get(name);
    }

    private static Frame createPaddedFrame(int paddingBytes) {
        return createFrame(0).setSenderAddress("x".repeat(paddingBytes)).build();
    }

    private static Frame.Builder createFrame(long sequence) {
        return Frame.newBuilder()
                .setFormatVersion(Node.FORMAT_VERSION)
                .setClusterId(StubServer.CLUSTER_ID)
                .setSyncedSequence(sequence);
    }
}
