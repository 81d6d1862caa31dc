package io.kopra.server.rpc;

import io.grpc.MethodDescriptor;
import io.grpc.ServerCallHandler;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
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

    /** Keeps the schema of {@code service}, which reflection serves. */
    static ServerServiceDefinition bindService(
            ServiceDescriptor service, List<ServerMethodDefinition<InputStream, ?>> methods) {
        ServiceDescriptor.Builder descriptor =
                ServiceDescriptor.newBuilder(service.getName()).setSchemaDescriptor(service.getSchemaDescriptor());
        methods.forEach(method -> descriptor.addMethod(method.getMethodDescriptor()));
        ServerServiceDefinition.Builder definition = ServerServiceDefinition.builder(descriptor.build());
        methods.forEach(definition::addMethod);
        return definition.build();
    }
}
