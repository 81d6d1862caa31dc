package io.kopra.server.peer;

import com.google.common.base.Enums;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.kopra.core.environment.Lane;
import io.kopra.core.proto.PeerTransportGrpc;
import io.kopra.core.proto.StreamOpened;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollChannelOption;
import java.io.InputStream;
import java.util.List;

/** Accepts the streams that peers open. */
public final class PeerService {
    static final MethodDescriptor<InputStream, InputStream> METHOD =
            ServiceDefinitions.withEncodedMessages(PeerTransportGrpc.getStreamFramesMethod());

    /** The request header that holds the name of the stream's {@link Lane}. */
    static final Metadata.Key<String> LANE_HEADER = Metadata.Key.of("kopra-lane", Metadata.ASCII_STRING_MARSHALLER);

    /** The request header that holds the caller's address, if the stream also carries the frames for the caller. */
    static final Metadata.Key<String> RETURN_ADDRESS_HEADER =
            Metadata.Key.of("kopra-return-address", Metadata.ASCII_STRING_MARSHALLER);

    private final FrameReceiver receiver;
    private final PeerNetwork network;

    public PeerService(FrameReceiver receiver, PeerNetwork network) {
        this.receiver = receiver;
        this.network = network;
    }

    /** {@code sockets} are those of the server that runs the service. */
    public ServerServiceDefinition bindService(AcceptedSockets sockets) {
        return ServiceDefinitions.bindService(
                PeerTransportGrpc.getServiceDescriptor(),
                List.of(ServerMethodDefinition.create(METHOD, (call, headers) -> startStream(call, headers, sockets))));
    }

    private ServerCall.Listener<InputStream> startStream(
            ServerCall<InputStream, InputStream> call, Metadata headers, AcceptedSockets sockets) {
        String laneName = String.valueOf(headers.get(LANE_HEADER));
        Lane lane = Enums.getIfPresent(Lane.class, laneName).orNull();
        if (lane == null) {
            String description = "Header %s is %s, expected one of %s"
                    .formatted(LANE_HEADER.name(), laneName, List.of(Lane.values()));
            call.close(Status.INVALID_ARGUMENT.withDescription(description), new Metadata());
            return new ServerCall.Listener<>() {};
        }
        call.setOnReadyThreshold(PeerLink.MAX_UNSENT_BYTES);
        call.sendHeaders(new Metadata());
        call.sendMessage(StreamOpened.getDefaultInstance().toByteString().newInput());
        AcceptedStream stream = new AcceptedStream(call, lane, receiver);
        String returnAddress = headers.get(RETURN_ADDRESS_HEADER);
        Channel socket = sockets.findSocket(call.getAttributes());
        if (returnAddress != null && socket != null) {
            socket.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, PeerDialer.UNACKNOWLEDGED_TIMEOUT_MILLIS);
            network.adoptStream(returnAddress, lane, stream);
        }
        return stream;
    }
}
