package io.kopra.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import com.tngtech.archunit.lang.syntax.elements.GivenClassesConjunction;
import com.tngtech.archunit.library.Architectures;
import io.kopra.cli.cluster.LocalCluster;
import java.io.File;
import java.io.RandomAccessFile;
import java.security.SecureRandom;
import java.util.List;
import java.util.Timer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Keeps the direction of dependencies, and keeps the protocol deterministic so that the simulator can run it. */
class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .withImportOption(location -> !location.contains("/proto/")
                    && !location.contains("/test-classes/")
                    && !location.contains("-tests.jar"))
            .importPackages("io.kopra");

    private static final Pattern NONDETERMINISTIC_METHODS = Pattern.compile(
            "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|getenv|getProperty|identityHashCode|exit)\\(.*"
                    + "|java\\.time\\.\\w+\\.(now|system\\w*)\\(.*"
                    + "|java\\.lang\\.Math\\.random\\(\\)|java\\.util\\.UUID\\.randomUUID\\(\\)"
                    + "|java\\.util\\.(Splittable)?Random\\.<init>\\(\\)");

    @Test
    void modulesDependInOneDirection() {
        var architecture = Architectures.layeredArchitecture().consideringOnlyDependenciesInLayers();
        for (String module :
                List.of("api", "client", "backup", "mail", "core", "storage", "server", "bench", "testkit", "cli")) {
            architecture = architecture.layer(module).definedBy("io.kopra." + module + "..");
        }
        architecture
                .whereLayer("api")
                .mayNotAccessAnyLayer()
                .whereLayer("client")
                .mayOnlyAccessLayers("api")
                .whereLayer("backup")
                .mayOnlyAccessLayers("api", "client")
                .whereLayer("mail")
                .mayOnlyAccessLayers("api", "client")
                .whereLayer("core")
                .mayOnlyAccessLayers("api")
                .whereLayer("storage")
                .mayOnlyAccessLayers("api", "core")
                .whereLayer("server")
                .mayOnlyAccessLayers("api", "client", "backup", "core", "storage")
                .whereLayer("bench")
                .mayOnlyAccessLayers("api", "client", "mail", "core")
                .whereLayer("cli")
                .mayNotBeAccessedByAnyLayer()
                .check(CLASSES);
    }

    @Test
    void cliPackagesHaveNoCycle() {
        slices().matching("io.kopra.cli.(*)..").should().beFreeOfCycles().check(CLASSES);
        noClasses()
                .that()
                .resideInAPackage("io.kopra.cli.*..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("io.kopra.cli")
                .check(CLASSES);
    }

    @Test
    void eachCorePackageImportsOnlyEarlierOnes() {
        List<String> order = List.of(
                "model",
                "environment",
                "wire",
                "runtime",
                "cluster",
                "clock",
                "replica",
                "coordinator",
                "paxos",
                "transfer",
                "catchup",
                "routing",
                "execution",
                "transaction",
                "queue",
                "read",
                "write",
                "watch",
                "timer",
                "fork",
                "scrub",
                "erasure",
                "membership.startup",
                "membership.copy",
                "membership",
                "node");
        assertThat(listBackwardImports(order)).isEmpty();
        assertThat(listBackwardImports(order.reversed())).isNotEmpty();
    }

    /** A package that {@code order} lacks may import no other. */
    private static List<String> listBackwardImports(List<String> order) {
        List<String> packages =
                order.stream().map(name -> "io.kopra.core." + name).toList();
        return CLASSES.that(resideInAnyPackage("io.kopra.core..")).stream()
                .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                .filter(use -> packages.indexOf(use.getTargetClass().getPackageName())
                        > packages.indexOf(use.getOriginClass().getPackageName()))
                .map(use -> use.getDescription())
                .toList();
    }

    @Test
    void protocolHasNoThreadsSocketsOrFiles() {
        createIoRule("io.kopra.core..").check(CLASSES);
    }

    @Test
    void protocolTakesTimeAndRandomnessAsInputs() {
        createDeterminismRule("io.kopra.core..").check(CLASSES);
    }

    @Test
    void rulesRefuseAPackageThatBreaksThem() {
        String packageName = LocalCluster.class.getPackageName();

        assertThat(createIoRule(packageName)
                        .evaluate(CLASSES)
                        .getFailureReport()
                        .toString())
                .contains("java.lang.Thread.sleep", "java.net.ServerSocket", "java.nio.file.Files");
        assertThat(createDeterminismRule(packageName)
                        .evaluate(CLASSES)
                        .getFailureReport()
                        .toString())
                .contains("java.lang.System.nanoTime");
    }

    private static ArchRule createIoRule(String packageName) {
        return selectClasses(packageName)
                .should()
                .dependOnClassesThat(resideInAnyPackage(
                                "java.net..",
                                "java.nio.file..",
                                "java.nio.channels..",
                                "java.util.concurrent.locks..",
                                "io.netty..",
                                "io.grpc..",
                                "org.rocksdb..")
                        .or(belongToAnyOf(
                                Thread.class,
                                Timer.class,
                                File.class,
                                RandomAccessFile.class,
                                SecureRandom.class,
                                CompletableFuture.class,
                                Executors.class,
                                ThreadLocalRandom.class)));
    }

    private static ArchRule createDeterminismRule(String packageName) {
        return selectClasses(packageName)
                .should()
                .accessTargetWhere(DescribedPredicate.<JavaAccess<?>>describe(
                        "reads a clock, the environment or unseeded randomness",
                        access -> NONDETERMINISTIC_METHODS
                                .matcher(access.getTarget().getFullName())
                                .matches()));
    }

    private static GivenClassesConjunction selectClasses(String packageName) {
        return noClasses().that().resideInAPackage(packageName);
    }
}
