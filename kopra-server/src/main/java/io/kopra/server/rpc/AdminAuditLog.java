package io.kopra.server.rpc;

import com.google.common.base.Ascii;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.kopra.api.proto.BackupTask;
import java.time.Duration;
import java.util.Set;
import java.util.logging.Logger;

/** Logs each admin action with the caller's certificate before it runs, and again if it fails. */
final class AdminAuditLog implements ServerInterceptor {
    private static final Logger LOGGER = Logger.getLogger(AdminAuditLog.class.getName());
    private static final int MAX_REQUEST_CHARS = 500;

    /** These change nothing and return no rows, and monitoring polls them. */
    private static final Set<String> INSPECTING_METHODS =
            Set.of("GetStatus", "CollectStatuses", "DescribeReplica", "ListGroups");

    /** One backup has thousands of tasks, of which one a minute is logged for each kind. */
    private final Cache<String, Boolean> recentTasks = CacheBuilder.newBuilder()
            .maximumSize(1_000)
            .expireAfterWrite(Duration.ofMinutes(1))
            .build();

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        String methodName = String.valueOf(call.getMethodDescriptor().getBareMethodName());
        if (INSPECTING_METHODS.contains(methodName)) {
            return next.startCall(call, headers);
        }
        ClientConnection connection = ClientConnection.getConnection(call.getAttributes());
        String action = "method=%s, %s, remoteAddress=%s"
                .formatted(
                        methodName,
                        connection.getCredential().describeCertificate(),
                        connection.getSocket().remoteAddress());
        ServerCall<Q, R> loggedCall = new SimpleForwardingServerCall<>(call) {
            @Override
            public void close(Status status, Metadata trailers) {
                if (!status.isOk()) {
                    LOGGER.info("An admin action failed: %s, status=%s".formatted(action, status.getCode()));
                }
                super.close(status, trailers);
            }
        };
        return new SimpleForwardingServerCallListener<>(next.startCall(loggedCall, headers)) {
            @Override
            public void onMessage(Q request) {
                String line = "Admin action: %s, request={%s}".formatted(action, describeRequest((Message) request));
                if (!(request instanceof BackupTask) || recentTasks.asMap().putIfAbsent(line, true) == null) {
                    LOGGER.info(line);
                }
                super.onMessage(request);
            }
        };
    }

    /** A backup task holds the credentials of its repository, which must not reach the log. */
    private static String describeRequest(Message request) {
        return request instanceof BackupTask task
                ? "kind: %s backup_id: %s"
                        .formatted(
                                task.getKindCase(),
                                Ascii.truncate(
                                        TextFormat.escapeBytes(task.getBackupIdBytes()), MAX_REQUEST_CHARS, "..."))
                : Ascii.truncate(
                        TextFormat.printer().emittingSingleLine(true).printToString(request), MAX_REQUEST_CHARS, "...");
    }
}
