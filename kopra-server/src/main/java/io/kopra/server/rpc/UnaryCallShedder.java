package io.kopra.server.rpc;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.CodedInputStream;
import io.kopra.api.proto.KopraGrpc;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Answers {@code Kopra.Execute} with {@code OVERLOADED} before gRPC sees the call. Inside gRPC a refusal costs nearly as much
 * as a read, so refusals alone would saturate the node (journal/overload.md).
 */
final class UnaryCallShedder extends Http2FrameListenerDecorator {
    /** A poll that takes longer than this to read its sockets is slow. During an overload, it refuses its remaining calls. */
    static final long MAX_POLL_NANOS = Duration.ofMillis(40).toNanos();

    /** An overload ends after this long without a refusal. It spans two of the sockets' pauses. */
    private static final long RECOVERY_NANOS = Duration.ofSeconds(1).toNanos();

    /** An overload starts once every poll has been slow for this long, or with a refusal for another cause. */
    static final long OVERLOAD_NANOS = Duration.ofMillis(500).toNanos();

    /** A poll admits at least this many calls, in equal shares by certificate, so that a pause of a lightly loaded node refuses none. */
    static final int MIN_CALLS_PER_POLL = 256;

    /** After a refusal the socket is not read for this long, so that its next calls share their system calls. */
    private static final long PAUSE_MILLIS = 400;

    private static final AsciiString PATH =
            AsciiString.of("/" + KopraGrpc.getExecuteMethod().getFullMethodName());
    private static final Http2Headers HEADERS = ReadOnlyHttp2Headers.serverHeaders(
            false, AsciiString.of("200"), AsciiString.of("content-type"), AsciiString.of("application/grpc"));
    private static final Http2Headers TRAILERS =
            ReadOnlyHttp2Headers.trailers(false, AsciiString.of("grpc-status"), AsciiString.of("0"));

    /** A gRPC message starts with a compression flag and its length. */
    private static final int MESSAGE_PREFIX_BYTES = 5;

    /** A refused stream counts as open until its answer is flushed. */
    private static final int REFUSALS_PER_FLUSH = 32;

    private static final FastThreadLocal<Poll> POLL = new FastThreadLocal<>() {
        @Override
        protected Poll initialValue() {
            return new Poll();
        }
    };

    private final Http2ConnectionHandler http2;
    private final RequestQueue requests;
    private final long certificateId;
    private final BooleanSupplier isMemoryLow;

    /** A refused stream has the id of its request, which is empty until the first DATA frame. */
    private final Http2Connection.PropertyKey requestIdKey;

    private boolean isPaused;
    private long refusalCount;

    UnaryCallShedder(
            Http2ConnectionHandler http2, RequestQueue requests, long certificateId, BooleanSupplier isMemoryLow) {
        super(http2.decoder().frameListener());
        this.http2 = http2;
        this.requests = requests;
        this.certificateId = certificateId;
        this.isMemoryLow = isMemoryLow;
        requestIdKey = http2.connection().newKey();
    }

    @Override
    public void onHeadersRead(
            ChannelHandlerContext context,
            int streamId,
            Http2Headers headers,
            int dependency,
            short weight,
            boolean isExclusive,
            int padding,
            boolean isLast)
            throws Http2Exception {
        if (!isLast
                && PATH.contentEquals(headers.path())
                && (!POLL.get().admitCall(context, certificateId)
                        || requests.isBacklogged(certificateId)
                        || isMemoryLow.getAsBoolean())) {
            POLL.get().recordRefusal();
            http2.connection().stream(streamId).setProperty(requestIdKey, OptionalLong.empty());
        } else {
            super.onHeadersRead(context, streamId, headers, dependency, weight, isExclusive, padding, isLast);
        }
    }

    @Override
    public int onDataRead(ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean isLast)
            throws Http2Exception {
        Http2Stream stream = http2.connection().stream(streamId);
        OptionalLong knownId = stream.getProperty(requestIdKey);
        if (knownId == null) {
            return super.onDataRead(context, streamId, data, padding, isLast);
        }
        long requestId = knownId.orElseGet(() -> findRequestId(data));
        if (isLast) {
            writeRefusal(context, streamId, requestId);
            pauseReading(context);
        } else {
            stream.setProperty(requestIdKey, OptionalLong.of(requestId));
        }
        return data.readableBytes() + padding;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The timer is never cancelled.
    private void pauseReading(ChannelHandlerContext context) {
        if (isPaused) {
            return;
        }
        isPaused = true;
        // In a task, because the handlers would request one more read at the end of this one.
        context.executor().execute(() -> updateAutoRead(context));
        context.executor()
                .schedule(
                        () -> {
                            isPaused = false;
                            updateAutoRead(context);
                        },
                        PAUSE_MILLIS,
                        TimeUnit.MILLISECONDS);
    }

    private void updateAutoRead(ChannelHandlerContext context) {
        if (context.channel().isActive()) {
            context.channel().config().setAutoRead(!isPaused);
        }
    }

    /** Returns 0 unless the id is the request's first field, where every protobuf library puts it. */
    private static long findRequestId(ByteBuf data) {
        try {
            CodedInputStream input = CodedInputStream.newInstance(data.nioBuffer());
            input.skipRawBytes(MESSAGE_PREFIX_BYTES);
            return input.readTag() == RequestDecoder.REQUEST_ID_TAG ? input.readUInt64() : 0;
        } catch (IOException _) {
            return 0;
        }
    }

    /** The HTTP/2 handler flushes at the end of the read. */
    @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
    private void writeRefusal(ChannelHandlerContext context, int streamId, long requestId) {
        byte[] response = requests.refuseUnreadRequest(requestId).toByteArray();
        ByteBuf message = context.alloc().buffer(MESSAGE_PREFIX_BYTES + response.length);
        message.writeByte(0).writeInt(response.length).writeBytes(response);
        Http2ConnectionEncoder encoder = http2.encoder();
        encoder.writeHeaders(context, streamId, HEADERS, 0, false, context.newPromise());
        encoder.writeData(context, streamId, message, 0, false, context.newPromise());
        encoder.writeHeaders(context, streamId, TRAILERS, 0, true, context.newPromise());
        if (++refusalCount % REFUSALS_PER_FLUSH == 0) {
            http2.flush(context);
        }
    }

    /** One pass of an I/O thread over its readable sockets, after which it runs its tasks. */
    private static final class Poll {
        private final Multiset<Long> callCountsByCertificateId = HashMultiset.create();
        private long startNanos;
        private boolean wasPreviousPollSlow;

        /** The start of the first of the consecutive slow polls, or else {@link #startNanos}. */
        private long delayStartNanos;

        private long overloadEndNanos = System.nanoTime();

        boolean admitCall(ChannelHandlerContext context, long certificateId) {
            if (callCountsByCertificateId.isEmpty()) {
                startNanos = System.nanoTime();
                if (!wasPreviousPollSlow) {
                    delayStartNanos = startNanos;
                }
                context.executor().execute(this::finishPoll);
            }
            int previousCount = callCountsByCertificateId.add(certificateId, 1);
            if (previousCount
                    < MIN_CALLS_PER_POLL
                            / callCountsByCertificateId.elementSet().size()) {
                return true;
            }
            long nowNanos = System.nanoTime();
            boolean isOverloaded = nowNanos - overloadEndNanos < 0 || nowNanos - delayStartNanos >= OVERLOAD_NANOS;
            return !isOverloaded || nowNanos - startNanos < MAX_POLL_NANOS;
        }

        void recordRefusal() {
            overloadEndNanos = System.nanoTime() + RECOVERY_NANOS;
        }

        private void finishPoll() {
            wasPreviousPollSlow = callCountsByCertificateId.size() > MIN_CALLS_PER_POLL
                    && System.nanoTime() - startNanos >= MAX_POLL_NANOS;
            callCountsByCertificateId.clear();
        }
    }
}
