package io.kopra.server.rpc;

import io.grpc.Context;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.kopra.api.proto.KopraGrpc;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the client calls that are not {@link DataCall}s: the shard map, health and reflection. A large request ends the
 * stream before it is decoded, and responses count as unsent until gRPC has written them or the stream ends.
 */
final class AuxiliaryCalls extends ServerStreamTracer.Factory {
    static final int MAX_REQUEST_BYTES = 1 << 10;

    private static final Set<String> SERVICE_NAMES = Set.of(
            HealthGrpc.SERVICE_NAME,
            ServerReflectionGrpc.SERVICE_NAME,
            io.grpc.reflection.v1alpha.ServerReflectionGrpc.SERVICE_NAME);

    private static final ServerStreamTracer NO_TRACER = new ServerStreamTracer() {};
    private static final Context.Key<CallTracer> TRACER_KEY = Context.key("kopra-auxiliary-call-tracer");

    /** Releases the unsent bytes of an auxiliary call whenever gRPC holds none of its responses. */
    static <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> handler) {
        CallTracer tracer = TRACER_KEY.get();
        if (tracer == null) {
            return handler.startCall(call, headers);
        }
        call.setOnReadyThreshold(1);
        return new SimpleForwardingServerCallListener<>(handler.startCall(call, headers)) {
            @Override
            public void onReady() {
                if (call.isReady()) {
                    tracer.releaseUnsentBytes();
                }
                super.onReady();
            }
        };
    }

    @Override
    public ServerStreamTracer newServerStreamTracer(String fullMethodName, Metadata headers) {
        boolean isAuxiliary = SERVICE_NAMES.contains(
                        String.valueOf(MethodDescriptor.extractFullServiceName(fullMethodName)))
                || fullMethodName.equals(KopraGrpc.getGetShardMapMethod().getFullMethodName());
        return isAuxiliary ? new CallTracer() : NO_TRACER;
    }

    /** Runs on its connection's I/O thread, except that any thread may send a health status. */
    private static final class CallTracer extends ServerStreamTracer {
        /** Null before the call starts and after it ends. */
        private @Nullable ClientConnection connection;

        private long requestBytes;
        private long responseBytes;

        @Override
        public Context filterContext(Context context) {
            return context.withValue(TRACER_KEY, this);
        }

        @Override
        public synchronized void serverCallStarted(ServerCallInfo<?, ?> call) {
            connection = ClientConnection.getConnection(call.getAttributes());
        }

        @Override
        public void inboundMessage(int sequenceNumber) {
            requestBytes = 0;
        }

        @Override
        public void inboundWireSize(long byteCount) {
            requestBytes += byteCount;
            if (requestBytes > MAX_REQUEST_BYTES) {
                throw Status.RESOURCE_EXHAUSTED
                        .withDescription("The request is above this method's limit of " + MAX_REQUEST_BYTES + " bytes")
                        .asRuntimeException();
            }
        }

        @Override
        public synchronized void outboundWireSize(long byteCount) {
            if (connection != null) {
                responseBytes += byteCount;
                connection.addUnsentBytes(byteCount);
            }
        }

        @Override
        public synchronized void streamClosed(Status status) {
            releaseUnsentBytes();
            connection = null;
        }

        synchronized void releaseUnsentBytes() {
            if (connection != null) {
                connection.addUnsentBytes(-responseBytes);
                responseBytes = 0;
            }
        }
    }
}
