package io.kopra.server.rpc;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2RemoteFlowController;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the streams of one gRPC connection whose client has stopped reading: a response waits for a flow-control window that
 * the client does not extend. A window's timeout starts when the client acknowledges a ping that follows the window's
 * data, so the time in transit on a slow link does not count. Runs on the socket's thread, except where a method says
 * otherwise.
 */
final class BlockedStreams extends Http2FrameListenerDecorator {
    /** The timeout, in calls of {@link #checkStreams}. Unlike a clock, those do not advance while the node is paused. */
    static final int TIMEOUT_CHECK_COUNT = 20;

    /** Differs from the payloads of gRPC's own pings. */
    private static final long PING_PAYLOAD = 0x4B6F707261L;

    final ClientConnection connection;
    private final Http2ConnectionHandler http2;
    private final ChannelHandlerContext context;

    // A window's id is that of its stream, or 0 for the connection's window.
    private final Set<Integer> pingedWindowIds = new HashSet<>();
    private final Map<Integer, Integer> checkCountsByWindowId = new HashMap<>();
    private boolean isPingPending;
    private volatile boolean hasStalledStream;

    BlockedStreams(ClientConnection connection, Http2ConnectionHandler http2) {
        super(http2.decoder().frameListener());
        this.connection = connection;
        this.http2 = http2;
        context = connection.getSocket().pipeline().context(http2);
    }

    @Override
    public void onWindowUpdateRead(ChannelHandlerContext context, int streamId, int increment) throws Http2Exception {
        pingedWindowIds.remove(streamId);
        checkCountsByWindowId.remove(streamId);
        super.onWindowUpdateRead(context, streamId, increment);
    }

    @Override
    public void onPingAckRead(ChannelHandlerContext context, long payload) throws Http2Exception {
        if (payload != PING_PAYLOAD) {
            super.onPingAckRead(context, payload);
            return;
        }
        isPingPending = false;
        pingedWindowIds.forEach(windowId -> checkCountsByWindowId.put(windowId, 0));
        pingedWindowIds.clear();
    }

    /** Returns the result of the last check. Called on any thread. */
    boolean hasStalledStream() {
        return hasStalledStream;
    }

    /** Advances the timeout of each exhausted window. */
    void checkStreams() {
        Set<Integer> windowIds = groupBlockedStreamsByWindow().keySet();
        checkCountsByWindowId.keySet().retainAll(windowIds);
        checkCountsByWindowId.replaceAll((_, checkCount) -> checkCount + 1);
        hasStalledStream = windowIds.stream().anyMatch(this::hasTimedOut);
        windowIds.removeAll(checkCountsByWindowId.keySet());
        if (!isPingPending && !windowIds.isEmpty()) {
            isPingPending = true;
            pingedWindowIds.addAll(windowIds);
            var _ = http2.encoder().writePing(context, false, PING_PAYLOAD, context.newPromise());
            context.channel().flush();
        }
    }

    /** Resets the streams that have timed out, and returns their count. Their clients see {@code RESOURCE_EXHAUSTED}. */
    int resetStalledStreams() {
        List<Integer> streamIds = groupBlockedStreamsByWindow().entrySet().stream()
                .filter(entry -> hasTimedOut(entry.getKey()))
                .flatMap(entry -> entry.getValue().stream())
                .toList();
        for (int streamId : streamIds) {
            // This fails the stream's queued writes, and gRPC then cancels its call.
            var _ = http2.resetStream(context, streamId, Http2Error.ENHANCE_YOUR_CALM.code(), context.newPromise());
        }
        context.channel().flush();
        hasStalledStream = false;
        return streamIds.size();
    }

    private boolean hasTimedOut(int windowId) {
        return checkCountsByWindowId.getOrDefault(windowId, 0) >= TIMEOUT_CHECK_COUNT;
    }

    /** Returns the ids of the streams that have queued data, by the id of the exhausted window that blocks them. */
    private Map<Integer, List<Integer>> groupBlockedStreamsByWindow() {
        Http2RemoteFlowController flowController = http2.encoder().flowController();
        boolean isConnectionBlocked =
                flowController.windowSize(http2.connection().connectionStream()) <= 0;
        Map<Integer, List<Integer>> streamIdsByWindowId = new HashMap<>();
        try {
            http2.connection().forEachActiveStream(stream -> {
                boolean isStreamBlocked = flowController.windowSize(stream) <= 0;
                if (flowController.hasFlowControlled(stream) && (isStreamBlocked || isConnectionBlocked)) {
                    int windowId = isStreamBlocked ? stream.id() : Http2CodecUtil.CONNECTION_STREAM_ID;
                    streamIdsByWindowId
                            .computeIfAbsent(windowId, _ -> new ArrayList<>())
                            .add(stream.id());
                }
                return true;
            });
        } catch (Http2Exception e) {
            throw new IllegalStateException("The stream visitor throws no Http2Exception", e);
        }
        return streamIdsByWindowId;
    }
}
