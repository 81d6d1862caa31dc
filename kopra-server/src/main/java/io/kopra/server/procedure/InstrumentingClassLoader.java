package io.kopra.server.procedure;

import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_Throwable;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import com.google.common.io.Resources;
import io.kopra.server.reactor.ClassLoadingActivity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.Superclass;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.attribute.StackMapFrameInfo;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.net.JarURLConnection;
import java.net.URL;
import java.net.URLClassLoader;
import java.security.CodeSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Enumeration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Loads the classes of procedure jars, with calls of {@link CancellationChecks} at method entries, loops, array allocations and exits.
 * Classes and resources load child-first, except those of the JDK and of {@link #SHARED_PREFIXES}.
 */
final class InstrumentingClassLoader extends URLClassLoader {
    private static final ClassDesc CHECKPOINTS = ClassDesc.of(CancellationChecks.class.getName());
    private static final ClassDesc THREAD_LOCAL = ClassDesc.of(ThreadLocal.class.getName());
    private static final ClassDesc THREAD_LOCAL_REPLACEMENT = ClassDesc.of(ProcedureThreadLocal.class.getName());
    private static final Set<String> EXIT_METHODS =
            Set.of("Ljava/lang/System;exit", "Ljava/lang/Runtime;exit", "Ljava/lang/Runtime;halt");
    private static final String EXIT_REPLACEMENT = "refuseExit";
    private static final String SERVICES_DIRECTORY = "META-INF/services/";

    /** The resource names of the types that the node and a procedure exchange, which both must get from one loader. */
    private static final List<String> SHARED_PREFIXES = List.of(
            "io/kopra/api/",
            "com/google/protobuf/",
            getResourceName(CancellationChecks.class.getName()),
            getResourceName(ProcedureThreadLocal.class.getName()));

    /** Shared unless a jar bundles them: Kopra's classes, and libraries with native code, which a JVM binds to one loader. */
    private static final List<String> DELEGATED_PREFIXES =
            List.of("io/kopra/", "com/github/luben/zstd/", "org/rocksdb/", "io/netty/");

    /**
     * The inserted code changes no stack map frame, so the original frames are kept. Computing them would need every class
     * that the code names, and a jar may lack optional ones. A widened branch would need a new frame.
     */
    private static final ClassFile CLASS_FILES =
            ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS, ClassFile.ShortJumpsOption.FAIL_ON_SHORT_JUMPS);

    /** The classes that this loader has tried to define. */
    private final Set<String> attemptedClassNames = ConcurrentHashMap.newKeySet();

    InstrumentingClassLoader(List<URL> jars, ClassLoader parent) {
        super(jars.toArray(URL[]::new), parent);
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        synchronized (getClassLoadingLock(name)) {
            Class<?> loadedClass = findLoadedClass(name);
            if (loadedClass != null) {
                return loadedClass;
            }
            ClassLoadingActivity activity = ClassLoadingActivity.getCurrentActivity();
            long initialBytes = activity.getOtherAllocatedBytes();
            try {
                Class<?> newClass = loadNewClass(name, resolve);
                if (equals(newClass.getClassLoader())) {
                    activity.countClass();
                }
                return newClass;
            } finally {
                activity.excludeAllocationsSince(initialBytes);
            }
        }
    }

    private Class<?> loadNewClass(String name, boolean resolve) throws ClassNotFoundException {
        String resourceName = getResourceName(name);
        if (overridesParent(resourceName)) {
            return findClass(name);
        }
        URL libraryUrl = findNodeLibraryClass(resourceName);
        return libraryUrl == null ? super.loadClass(name, resolve) : defineInstrumentedClass(name, libraryUrl);
    }

    /**
     * Returns the class file of a library in the node's {@code lib/}. This loader defines it again, since the node's copy would
     * link to the node's versions of the libraries that a jar bundles.
     */
    private @Nullable URL findNodeLibraryClass(String resourceName) {
        if (Stream.concat(SHARED_PREFIXES.stream(), DELEGATED_PREFIXES.stream()).anyMatch(resourceName::startsWith)) {
            return null;
        }
        URL url = getParent().getResource(resourceName);
        // The JDK's classes have the protocol jrt.
        return url != null && url.getProtocol().equals("jar") ? url : null;
    }

    @Override
    public @Nullable URL getResource(String name) {
        return overridesParent(name) ? findResource(name) : super.getResource(name);
    }

    @Override
    public Enumeration<URL> getResources(String name) throws IOException {
        if (name.startsWith(SERVICES_DIRECTORY)
                && overridesParent(getResourceName(name.substring(SERVICES_DIRECTORY.length())))) {
            // The parent's providers implement the parent's copy of the service type, so ServiceLoader would throw.
            return findResources(name);
        }
        if (!overridesParent(name)) {
            return super.getResources(name);
        }
        List<URL> urls = Collections.list(findResources(name));
        urls.addAll(Collections.list(getParent().getResources(name)));
        return Collections.enumeration(urls);
    }

    private boolean overridesParent(String resourceName) {
        return SHARED_PREFIXES.stream().noneMatch(resourceName::startsWith)
                && findResource(resourceName) != null
                && getPlatformClassLoader().getResource(resourceName) == null;
    }

    private static String getResourceName(String className) {
        return className.replace('.', '/') + ".class";
    }

    @Override
    public @Nullable URL findResource(String name) {
        try {
            Enumeration<URL> urls = findResources(name);
            return urls.hasMoreElements() ? urls.nextElement() : null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Ignores the originals that an absolute entry of a copy's {@code Class-Path} leads to. Those have copies too. */
    @Override
    public Enumeration<URL> findResources(String name) throws IOException {
        List<URL> urls = Collections.list(super.findResources(name));
        urls.removeIf(url -> Arrays.stream(getURLs())
                .map(URL::toString)
                .noneMatch(root -> url.toString().startsWith(root.endsWith("/") ? root : "jar:" + root + "!/")));
        return Collections.enumeration(urls);
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        URL url = findResource(getResourceName(name));
        if (url == null) {
            throw new ClassNotFoundException(name);
        }
        return defineInstrumentedClass(name, url);
    }

    /** Only the first attempt for a class is exempt from the timeout, since a loop can repeat a lookup or a failure without end. */
    private Class<?> defineInstrumentedClass(String name, URL url) throws ClassNotFoundException {
        if (!attemptedClassNames.add(name)) {
            return readAndDefineClass(name, url);
        }
        ClassLoadingActivity activity = ClassLoadingActivity.getCurrentActivity();
        activity.startLoading();
        try {
            return readAndDefineClass(name, url);
        } finally {
            activity.finishLoading();
        }
    }

    private Class<?> readAndDefineClass(String name, URL url) throws ClassNotFoundException {
        try {
            byte[] bytes = instrumentClass(Resources.toByteArray(url));
            if (!(url.openConnection() instanceof JarURLConnection jar)) {
                // A directory has no manifest.
                return defineClass(name, bytes, 0, bytes.length);
            }
            String packageName = name.substring(0, Math.max(0, name.lastIndexOf('.')));
            // Each call of getManifest copies an entry for every class of a signed jar.
            Manifest manifest = getDefinedPackage(packageName) == null ? jar.getManifest() : null;
            if (manifest != null) {
                definePackage(packageName, manifest, jar.getJarFileURL());
            }
            return defineClass(
                    name, bytes, 0, bytes.length, new CodeSource(jar.getJarFileURL(), jar.getCertificates()));
        } catch (IllegalArgumentException _) {
            // The class is malformed or too new, which the JVM then reports.
            return super.findClass(name);
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }

    private static byte[] instrumentClass(byte[] bytes) {
        try {
            return transformClass(bytes, true);
        } catch (IllegalArgumentException _) {
            // With the checks, a method would pass 64 KiB or a branch 32 KiB. Replacing an exit changes no size.
            return transformClass(bytes, false);
        }
    }

    private static byte[] transformClass(byte[] bytes, boolean insertsChecks) {
        ClassTransform superclassTransform = (builder, element) -> {
            if (element instanceof Superclass superclass
                    && superclass.superclassEntry().matches(THREAD_LOCAL)) {
                builder.withSuperclass(THREAD_LOCAL_REPLACEMENT);
            } else {
                builder.with(element);
            }
        };
        ClassTransform codeTransform = ClassTransform.transformingMethods((method, element) -> {
            if (element instanceof CodeModel code) {
                method.withCode(builder -> instrumentCode(code, builder, insertsChecks));
            } else {
                method.with(element);
            }
        });
        return CLASS_FILES.transformClass(CLASS_FILES.parse(bytes), superclassTransform.andThen(codeTransform));
    }

    private static void instrumentCode(CodeModel code, CodeBuilder builder, boolean insertsChecks) {
        boolean marksInitializer =
                insertsChecks && code.parent().orElseThrow().methodName().equalsString(CLASS_INIT_NAME);
        if (marksInitializer) {
            builder.invokestatic(CHECKPOINTS, "startInitializer", MTD_void);
        }
        Label startLabel = builder.newBoundLabel();
        // A loop in the JDK may call any method, even a getter.
        if (insertsChecks) {
            builder.invokestatic(CHECKPOINTS, "checkMethodEntry", MTD_void);
        }
        Set<Label> earlierLabels = new HashSet<>();
        for (CodeElement element : code) {
            if (insertsChecks) {
                insertCheck(builder, element, earlierLabels, ((CodeAttribute) code).maxLocals());
            }
            switch (element) {
                case ReturnInstruction _
                when marksInitializer ->
                    builder.invokestatic(CHECKPOINTS, "finishInitializer", MTD_void)
                            .with(element);
                case NewObjectInstruction object
                when object.className().matches(THREAD_LOCAL) -> builder.new_(THREAD_LOCAL_REPLACEMENT);
                case InvokeInstruction call
                when call.opcode() != Opcode.INVOKEVIRTUAL && call.owner().matches(THREAD_LOCAL) ->
                    builder.invoke(
                            call.opcode(),
                            THREAD_LOCAL_REPLACEMENT,
                            call.name().stringValue(),
                            call.typeSymbol(),
                            /* isInterface= */ false);
                case InvokeInstruction call
                when isExit(call.owner().asSymbol(), call.name().stringValue()) -> {
                    MethodTypeDesc type = call.opcode() == Opcode.INVOKESTATIC
                            ? call.typeSymbol()
                            : call.typeSymbol()
                                    .insertParameterTypes(0, call.owner().asSymbol());
                    builder.invokestatic(CHECKPOINTS, EXIT_REPLACEMENT, type);
                }
                case InvokeDynamicInstruction call
                when call.bootstrapArgs().stream()
                        .anyMatch(constant -> !replaceExitReference(constant).equals(constant)) ->
                    builder.invokedynamic(DynamicCallSiteDesc.of(
                            call.bootstrapMethod(),
                            call.name().stringValue(),
                            call.typeSymbol(),
                            call.bootstrapArgs().stream()
                                    .map(InstrumentingClassLoader::replaceExitReference)
                                    .toArray(ConstantDesc[]::new)));
                default -> builder.with(element);
            }
        }
        List<StackMapFrameInfo> frames = new ArrayList<>();
        code.findAttribute(Attributes.stackMapTable()).ifPresent(table -> frames.addAll(table.entries()));
        if (marksInitializer) {
            frames.add(appendInitializerHandler(builder, startLabel));
        }
        if (!frames.isEmpty()) {
            builder.with(StackMapTableAttribute.of(frames));
        }
    }

    /** Appends the equivalent of a {@code finally} block for the code from {@code startLabel} on, and returns its frame. */
    private static StackMapFrameInfo appendInitializerHandler(CodeBuilder builder, Label startLabel) {
        Label handlerLabel = builder.newBoundLabel();
        builder.invokestatic(CHECKPOINTS, "finishInitializer", MTD_void)
                .athrow()
                .exceptionCatchAll(startLabel, handlerLabel, handlerLabel);
        return StackMapFrameInfo.of(
                handlerLabel, List.of(), List.of(StackMapFrameInfo.ObjectVerificationTypeInfo.of(CD_Throwable)));
    }

    private static boolean isExit(ClassDesc owner, String methodName) {
        return EXIT_METHODS.contains(owner.descriptorString() + methodName);
    }

    /** A method reference, such as {@code System::exit}, is an argument of a bootstrap method. */
    private static ConstantDesc replaceExitReference(ConstantDesc constant) {
        return constant instanceof DirectMethodHandleDesc handle && isExit(handle.owner(), handle.methodName())
                ? MethodHandleDesc.ofMethod(
                        DirectMethodHandleDesc.Kind.STATIC, CHECKPOINTS, EXIT_REPLACEMENT, handle.invocationType())
                : constant;
    }

    private static void insertCheck(
            CodeBuilder builder, CodeElement element, Set<Label> earlierLabels, int firstFreeSlot) {
        switch (element) {
            case LabelTarget target -> earlierLabels.add(target.label());
            case BranchInstruction branch
            when earlierLabels.contains(branch.target()) ->
                builder.invokestatic(CHECKPOINTS, "checkIteration", MTD_void);
            case NewPrimitiveArrayInstruction array -> insertArrayCheck(builder, array.typeKind());
            case NewReferenceArrayInstruction _ -> insertArrayCheck(builder, TypeKind.REFERENCE);
            case NewMultiArrayInstruction array -> insertMultiArrayCheck(builder, array, firstFreeSlot);
            case InvokeInstruction call
            when call.owner().asInternalName().startsWith("java/util/concurrent/locks/") ->
                insertLockCount(builder, call.name().stringValue());
            case InvokeInstruction call
            when call.owner().matches(CD_String) && call.name().equalsString("repeat") ->
                builder.dup2()
                        .invokestatic(CHECKPOINTS, "checkRepetition", MethodTypeDesc.of(CD_void, CD_String, CD_int));
            case InvokeInstruction call ->
                SizedAllocations.findElementKind(call).ifPresent(elementKind -> insertArrayCheck(builder, elementKind));
            default -> {}
        }
    }

    /** An acquisition that fails is counted too, which only makes {@link CriticalSections} more cautious. */
    private static void insertLockCount(CodeBuilder builder, String methodName) {
        int addedCount = switch (methodName) {
            case "lock", "lockInterruptibly", "tryLock" -> 1;
            case "unlock" -> -1;
            default -> 0;
        };
        if (addedCount != 0) {
            builder.loadConstant(addedCount)
                    .invokestatic(CHECKPOINTS, "addLockCount", MethodTypeDesc.of(CD_void, CD_int));
        }
    }

    /** Copies the lengths from the operand stack to an array, through local variables that no stack map frame names. */
    private static void insertMultiArrayCheck(CodeBuilder builder, NewMultiArrayInstruction array, int firstFreeSlot) {
        ClassDesc elementType = array.arrayType().asSymbol();
        for (int index = array.dimensions() - 1; index >= 0; index--) {
            builder.istore(firstFreeSlot + index);
            elementType = elementType.componentType();
        }
        builder.loadConstant(array.dimensions()).newarray(TypeKind.INT);
        for (int index = 0; index < array.dimensions(); index++) {
            builder.dup().loadConstant(index).iload(firstFreeSlot + index).iastore();
        }
        builder.loadConstant(getElementBytes(TypeKind.from(elementType)))
                .invokestatic(CHECKPOINTS, "checkArrayLengths", MethodTypeDesc.of(CD_void, CD_int.arrayType(), CD_int));
        for (int index = 0; index < array.dimensions(); index++) {
            builder.iload(firstFreeSlot + index);
        }
    }

    private static int getElementBytes(TypeKind elementKind) {
        return switch (elementKind) {
            case BOOLEAN, BYTE, VOID -> Byte.BYTES;
            case CHAR, SHORT -> Short.BYTES;
            case INT, FLOAT, REFERENCE -> Integer.BYTES;
            case LONG, DOUBLE -> Long.BYTES;
        };
    }

    private static void insertArrayCheck(CodeBuilder builder, TypeKind elementKind) {
        builder.loadConstant(getElementBytes(elementKind))
                .invokestatic(CHECKPOINTS, "checkArrayLength", MethodTypeDesc.of(CD_int, CD_int, CD_int));
    }
}
