package io.kopra.server.procedure;

import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.MethodTypeDesc;
import java.util.Optional;
import java.util.Set;

/** The common methods of the JDK that allocate an array whose length is their last argument. */
final class SizedAllocations {
    private static final Set<String> BYTE_CONTAINERS =
            Set.of("java/lang/StringBuilder", "java/lang/StringBuffer", "java/io/ByteArrayOutputStream");
    private static final Set<String> REFERENCE_CONTAINERS = Set.of(
            "java/util/ArrayList",
            "java/util/ArrayDeque",
            "java/util/PriorityQueue",
            "java/util/HashMap",
            "java/util/HashSet",
            "java/util/LinkedHashMap",
            "java/util/LinkedHashSet",
            "java/util/concurrent/ConcurrentHashMap");

    private SizedAllocations() {}

    /** Returns the type of the array's elements, or nothing if {@code call} is none of these methods. */
    static Optional<TypeKind> findElementKind(InvokeInstruction call) {
        MethodTypeDesc type = call.typeSymbol();
        if (type.parameterCount() == 0 || !type.parameterList().getLast().equals(CD_int)) {
            return Optional.empty();
        }
        String owner = call.owner().asInternalName();
        return Optional.ofNullable(
                switch (call.name().stringValue()) {
                    case "allocate", "allocateDirect" -> owner.equals("java/nio/ByteBuffer") ? TypeKind.BYTE : null;
                    case "copyOf" ->
                        owner.equals("java/util/Arrays")
                                ? TypeKind.from(type.returnType().componentType())
                                : null;
                    case INIT_NAME, "ensureCapacity" -> {
                        if (BYTE_CONTAINERS.contains(owner)) {
                            yield TypeKind.BYTE;
                        }
                        yield type.parameterCount() == 1 && REFERENCE_CONTAINERS.contains(owner)
                                ? TypeKind.REFERENCE
                                : null;
                    }
                    default -> null;
                });
    }
}
