package io.kopra.server.rpc;

import com.google.common.base.Ascii;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.kopra.api.KopraException;
import io.kopra.api.proto.AcknowledgeForksRequest;
import io.kopra.api.proto.AcknowledgeForksResponse;
import io.kopra.api.proto.AdminGrpc;
import io.kopra.api.proto.BackupTask;
import io.kopra.api.proto.BackupTaskResult;
import io.kopra.api.proto.CollectStatusesRequest;
import io.kopra.api.proto.CollectStatusesResponse;
import io.kopra.api.proto.DescribeReplicaRequest;
import io.kopra.api.proto.EraseDeletedDataRequest;
import io.kopra.api.proto.EraseDeletedDataResponse;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.GetStatusRequest;
import io.kopra.api.proto.InitializeResponse;
import io.kopra.api.proto.ListGroupsRequest;
import io.kopra.api.proto.ListGroupsResponse;
import io.kopra.api.proto.ListSavedCopiesRequest;
import io.kopra.api.proto.ListSavedCopiesResponse;
import io.kopra.api.proto.LoadProceduresRequest;
import io.kopra.api.proto.LoadProceduresResponse;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.PrepareErasureRequest;
import io.kopra.api.proto.PrepareErasureResponse;
import io.kopra.api.proto.ReadSavedCopyRequest;
import io.kopra.api.proto.ReadSavedCopyResponse;
import io.kopra.api.proto.ReplicaStatus;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.ShardMap;
import io.kopra.client.config.Addresses;
import io.kopra.core.node.Node;
import io.kopra.server.procedure.DeployedProcedures;
import io.kopra.server.reactor.Priority;
import io.kopra.server.reactor.Reactor;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The operator API. */
public final class AdminService extends AdminGrpc.AdminImplBase {
    private static final int MAX_QUEUED_CALLS = 4096;

    /** A status travels in a header, and gRPC limits those to 8 KiB. */
    private static final int MAX_CAUSE_CHARS = 800;

    private final Reactor reactor;
    private final Node node;
    private final Supplier<NodeStatus> statusReader;
    private final StatusCollector statusCollector;
    private final BackupTasks backupTasks;
    private final DeployedProcedures procedures;
    private final Supplier<CompletableFuture<Void>> eraser;
    private final Semaphore queuePermits = new Semaphore(MAX_QUEUED_CALLS);

    /** {@code statusReader} is called on the event loop. */
    public AdminService(
            Reactor reactor,
            Node node,
            Supplier<NodeStatus> statusReader,
            StatusCollector statusCollector,
            BackupTasks backupTasks,
            DeployedProcedures procedures,
            Supplier<CompletableFuture<Void>> eraser) {
        this.eraser = eraser;
        this.reactor = reactor;
        this.node = node;
        this.statusReader = statusReader;
        this.statusCollector = statusCollector;
        this.backupTasks = backupTasks;
        this.procedures = procedures;
    }

    @Override
    public void initialize(ShardMap shardMap, StreamObserver<InitializeResponse> responses) {
        runOnLoop(Priority.CONTROL, responses, onResult -> {
            try {
                node.initializeNode(shardMap, () -> onResult.accept(InitializeResponse.getDefaultInstance()));
            } catch (IllegalStateException e) {
                sendError(responses, Status.FAILED_PRECONDITION, e.getMessage());
            } catch (IllegalArgumentException e) {
                sendError(responses, Status.INVALID_ARGUMENT, e.getMessage());
            }
        });
    }

    @Override
    public void getStatus(GetStatusRequest request, StreamObserver<NodeStatus> responses) {
        if (request.getCollectsGarbage()) {
            System.gc();
        }
        runOnLoop(Priority.CONTROL, responses, onResult -> onResult.accept(statusReader.get()));
    }

    @Override
    public void collectStatuses(CollectStatusesRequest request, StreamObserver<CollectStatusesResponse> responses) {
        statusCollector.startCollection(request, (ServerCallStreamObserver<CollectStatusesResponse>) responses);
    }

    @Override
    public void describeReplica(DescribeReplicaRequest request, StreamObserver<ReplicaStatus> responses) {
        runOnLoop(Priority.CLIENT, responses, onResult -> node.describeReplica(request, onResult));
    }

    @Override
    public void listGroups(ListGroupsRequest request, StreamObserver<ListGroupsResponse> responses) {
        runOnLoop(Priority.CLIENT, responses, onResult -> node.listGroups(request, onResult));
    }

    @Override
    public void changeMembership(MembershipChange change, StreamObserver<ShardMap> responses) {
        runOnLoop(Priority.CONTROL, responses, onResult -> {
            Consumer<@Nullable RequestError> onFinished = error -> {
                if (error == null) {
                    // A node that is empty, or is giving up its disk, acknowledges a selection and a notification.
                    onResult.accept(Objects.requireNonNullElse(node.getShardMap(), ShardMap.getDefaultInstance()));
                } else {
                    boolean isRefusal = error.getCode() == ErrorCode.INVALID_REQUEST;
                    sendError(
                            responses, isRefusal ? Status.FAILED_PRECONDITION : Status.UNAVAILABLE, error.getMessage());
                }
            };
            try {
                requireValidAddresses(change);
                node.changeMembership(change, onFinished);
            } catch (KopraException e) {
                onFinished.accept(e.getError());
            }
        });
    }

    /** Every node dials each address in the shard map, so a malformed one must not get there. */
    static void requireValidAddresses(MembershipChange change) {
        List<String> addresses = switch (change.getKindCase()) {
            case ADD -> List.of(change.getAdd().getAddress());
            case REPLACE -> List.of(change.getReplace().getNewAddress());
            case SET_ADDRESS -> List.of(change.getSetAddress().getAddress());
            default ->
                change.getSelectMap().getMembersList().stream()
                        .map(Member::getAddress)
                        .toList();
        };
        try {
            addresses.forEach(Addresses::parseAddress);
        } catch (IllegalArgumentException e) {
            throw new KopraException(ErrorCode.INVALID_REQUEST, "Invalid node address: " + e.getMessage());
        }
    }

    @Override
    public void runBackupTask(BackupTask task, StreamObserver<BackupTaskResult> responses) {
        backupTasks.startTask(task, (ServerCallStreamObserver<BackupTaskResult>) responses);
    }

    @Override
    public void loadProcedures(LoadProceduresRequest request, StreamObserver<LoadProceduresResponse> responses) {
        runOnLoop(Priority.CONTROL, responses, onResult -> {
            var _ = procedures.prepareVersion(request.getJarHashesList()).whenComplete((names, failure) -> {
                if (failure == null) {
                    onResult.accept(LoadProceduresResponse.newBuilder()
                            .addAllProcedureNames(names)
                            .build());
                } else if (failure.getCause() instanceof DeployedProcedures.InvalidJarException refusal) {
                    sendError(
                            responses,
                            Status.FAILED_PRECONDITION,
                            Ascii.truncate(String.valueOf(refusal.getMessage()), MAX_CAUSE_CHARS, "..."));
                } else {
                    sendError(responses, Status.UNAVAILABLE, failure.getMessage());
                }
            });
        });
    }

    @Override
    public void listSavedCopies(ListSavedCopiesRequest request, StreamObserver<ListSavedCopiesResponse> responses) {
        runOnLoop(
                Priority.CLIENT,
                responses,
                onResult -> onResult.accept(ListSavedCopiesResponse.newBuilder()
                        .addAllCopies(node.getSavedCopies().listCopies(request))
                        .build()));
    }

    @Override
    public void readSavedCopy(ReadSavedCopyRequest request, StreamObserver<ReadSavedCopyResponse> responses) {
        runOnLoop(Priority.CLIENT, responses, onResult -> node.getSavedCopies().readPage(request, onResult));
    }

    @Override
    public void acknowledgeForks(AcknowledgeForksRequest request, StreamObserver<AcknowledgeForksResponse> responses) {
        runOnLoop(
                Priority.CONTROL,
                responses,
                onResult -> node.acknowledgeForks(
                        request, () -> onResult.accept(AcknowledgeForksResponse.getDefaultInstance())));
    }

    @Override
    public void prepareErasure(PrepareErasureRequest request, StreamObserver<PrepareErasureResponse> responses) {
        runOnLoop(
                Priority.CONTROL,
                responses,
                onResult -> node.prepareErasure(request, failure -> {
                    if (failure == null) {
                        onResult.accept(PrepareErasureResponse.getDefaultInstance());
                    } else {
                        sendError(responses, Status.UNAVAILABLE, failure);
                    }
                }));
    }

    @Override
    public void eraseDeletedData(EraseDeletedDataRequest request, StreamObserver<EraseDeletedDataResponse> responses) {
        runOnLoop(Priority.CONTROL, responses, onResult -> {
            NodeState state = node.getStatus().getState();
            if (state != NodeState.RUNNING) {
                throw new KopraException(ErrorCode.UNAVAILABLE, "The node is in state " + state);
            }
            if (!node.hasCollectedLeftovers()) {
                throw new KopraException(
                        ErrorCode.UNAVAILABLE,
                        "The node is still removing transaction results and partial copies that release 0.2.0 may have kept"
                                + " for deleted groups; repeat the command later");
            }
            // A peer's barrier may have made this node save a copy after its own barrier had ended.
            node.getSavedCopies().deleteDiscardedTails();
            String blocker = node.getSavedCopies().describeErasureBlocker();
            if (blocker != null) {
                throw new KopraException(ErrorCode.UNAVAILABLE, blocker);
            }
            CompletableFuture<?> _ = eraser.get().whenComplete((_, failure) -> {
                if (failure == null) {
                    onResult.accept(EraseDeletedDataResponse.getDefaultInstance());
                } else {
                    sendError(responses, Status.UNAVAILABLE, failure.getMessage());
                }
            });
        });
    }

    private <T> void runOnLoop(Priority priority, StreamObserver<T> responses, Consumer<Consumer<T>> operation) {
        if (!queuePermits.tryAcquire()) {
            sendError(responses, Status.RESOURCE_EXHAUSTED, MAX_QUEUED_CALLS + " admin calls are already queued");
            return;
        }
        // With a handler, a response to a cancelled call is discarded. Without one, it throws on the event loop.
        ((ServerCallStreamObserver<T>) responses).setOnCancelHandler(() -> {});
        reactor.submitEvent(priority, () -> {
            queuePermits.release();
            try {
                operation.accept(result -> {
                    responses.onNext(result);
                    responses.onCompleted();
                });
            } catch (KopraException e) {
                sendError(
                        responses,
                        e.getCode() == ErrorCode.UNAVAILABLE ? Status.UNAVAILABLE : Status.INVALID_ARGUMENT,
                        e.getError().getMessage());
            }
        });
    }

    private static void sendError(StreamObserver<?> responses, Status status, @Nullable String message) {
        responses.onError(status.withDescription(message).asException());
    }
}
