package io.kopra.server.rpc;

import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCallHandler;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.Status;
import java.io.InputStream;
import java.util.List;

/**
 * Binds generated gRPC methods to handlers that decode their own requests. Such a handler knows a message's size before
 * it decodes it, and can answer a malformed one with the cause, where gRPC would answer UNKNOWN.
 */
final class ServiceDefinitions {
    /** The stream is valid until the listener's {@code onMessage} returns, and {@code available} is its length. */
    private static final MethodDescriptor.Marshaller<InputStream> UNDECODED = new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(InputStream message) {
            return message;
        }

        @Override
        public InputStream parse(InputStream stream) {
            return stream;
        }
    };

    private ServiceDefinitions() {}

    static <R> ServerMethodDefinition<InputStream, R> bindMethod(
            MethodDescriptor<?, R> method, ServerCallHandler<InputStream, R> handler) {
        return ServerMethodDefinition.create(
                method.toBuilder(UNDECODED, method.getResponseMarshaller()).build(), handler);
    }

    /** Like the other overload, for a request of scalar fields. It is decoded, without its unknown fields. */
    static <Q extends Message, R> ServerMethodDefinition<Q, R> bindMethod(
            MethodDescriptor<Q, R> method, Parser<Q> parser, ServerCallHandler<Q, R> handler) {
        MethodDescriptor.Marshaller<Q> marshaller = new MethodDescriptor.Marshaller<>() {
            @Override
            public InputStream stream(Q message) {
                return method.streamRequest(message);
            }

            @Override
            public Q parse(InputStream stream) {
                try {
                    return DiscardUnknownFieldsParser.wrap(parser).parseFrom(stream);
                } catch (InvalidProtocolBufferException e) {
                    throw Status.INVALID_ARGUMENT
                            .withDescription("Malformed request: " + e.getMessage())
                            .asRuntimeException();
                }
            }
        };
        return ServerMethodDefinition.create(
                method.toBuilder(marshaller, method.getResponseMarshaller()).build(), handler);
    }

    /** Keeps the schema of {@code service}, which reflection serves. */
    static ServerServiceDefinition bindService(
            ServiceDescriptor service, List<? extends ServerMethodDefinition<?, ?>> methods) {
        ServiceDescriptor.Builder descriptor =
                ServiceDescriptor.newBuilder(service.getName()).setSchemaDescriptor(service.getSchemaDescriptor());
        methods.forEach(method -> descriptor.addMethod(method.getMethodDescriptor()));
        ServerServiceDefinition.Builder definition = ServerServiceDefinition.builder(descriptor.build());
        methods.forEach(definition::addMethod);
        return definition.build();
    }
}
