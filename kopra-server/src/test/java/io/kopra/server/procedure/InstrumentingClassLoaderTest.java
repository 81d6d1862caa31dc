package io.kopra.server.procedure;

import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.MTD_void;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.server.reactor.ClassLoadingActivity;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InstrumentingClassLoaderTest {
    private static final String CLASS_NAME = "Generated";
    private static final int RESULT = 7;

    @TempDir
    private Path directory;

    /** The branch spans 20 KB, and 45 KB with the checks, which is more than its 16-bit offset reaches. */
    @Test
    void loadsAMethodWhoseBranchTheChecksWouldMakeTooLong() throws Exception {
        assertThat(runGeneratedMethod(code -> {
                    Label end = code.newLabel();
                    code.iconst_0().ifne(end);
                    allocateArrays(code, 5_000);
                    code.labelBinding(end);
                }))
                .isEqualTo(RESULT);
    }

    /** The receiver is null, so an exit that is not replaced throws a NullPointerException and ends no process. */
    @Test
    void replacesTheExitsOfAMethodThatTheChecksWouldMakeTooLarge() {
        assertThatThrownBy(() -> runGeneratedMethod(code -> {
                    allocateArrays(code, 15_000);
                    code.aconst_null()
                            .iconst_1()
                            .invokevirtual(
                                    ClassDesc.of(Runtime.class.getName()), "halt", MethodTypeDesc.of(CD_void, CD_int));
                }))
                .cause()
                .hasMessageContaining("must not exit");
    }

    @Test
    void exemptsOnlyTheFirstDefinitionOfAClassFromTheTimeout() throws Exception {
        Files.write(
                directory.resolve(CLASS_NAME + ".class"),
                ClassFile.of()
                        .build(ClassDesc.of(CLASS_NAME), builder -> builder.withSuperclass(ClassDesc.of("Missing"))));
        List<Boolean> loadingStates = new ArrayList<>();
        ClassLoader parent = new ClassLoader(null) {
            @Override
            protected Class<?> findClass(String name) throws ClassNotFoundException {
                loadingStates.add(ClassLoadingActivity.getCurrentActivity().isLoading());
                throw new ClassNotFoundException(name);
            }
        };

        try (InstrumentingClassLoader loader =
                new InstrumentingClassLoader(List.of(directory.toUri().toURL()), parent)) {
            assertThatThrownBy(() -> loader.loadClass("Missing")).isInstanceOf(ClassNotFoundException.class);
            assertThatThrownBy(() -> loader.loadClass(CLASS_NAME)).isInstanceOf(NoClassDefFoundError.class);
            assertThatThrownBy(() -> loader.loadClass(CLASS_NAME)).isInstanceOf(NoClassDefFoundError.class);
        }

        assertThat(loadingStates).containsExactly(false, true, false);
    }

    private static void allocateArrays(CodeBuilder code, int arrayCount) {
        for (int index = 0; index < arrayCount; index++) {
            code.iconst_1().newarray(TypeKind.BYTE).pop();
        }
    }

    private Object runGeneratedMethod(Consumer<CodeBuilder> body) throws Exception {
        byte[] classFile = ClassFile.of()
                .build(
                        ClassDesc.of(CLASS_NAME),
                        builder -> builder.withFlags(ClassFile.ACC_PUBLIC)
                                .withMethodBody(
                                        "run",
                                        MTD_void.changeReturnType(CD_int),
                                        ClassFile.ACC_PUBLIC | ClassFile.ACC_STATIC,
                                        body.andThen(code ->
                                                code.loadConstant(RESULT).ireturn())));
        Path jar = directory.resolve("generated.jar");
        try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar))) {
            output.putNextEntry(new JarEntry(CLASS_NAME + ".class"));
            output.write(classFile);
        }
        try (InstrumentingClassLoader loader = new InstrumentingClassLoader(
                List.of(jar.toUri().toURL()), getClass().getClassLoader())) {
            return loader.loadClass(CLASS_NAME).getMethod("run").invoke(null);
        }
    }
}
