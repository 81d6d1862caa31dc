package io.kopra.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import io.kopra.cli.command.BackupCommand;
import io.kopra.cli.command.BenchCommand;
import io.kopra.cli.command.BenchCostsCommand;
import io.kopra.cli.command.BenchMergeCommand;
import io.kopra.cli.command.BenchProtocolCommand;
import io.kopra.cli.command.BenchStoreCommand;
import io.kopra.cli.command.BenchTimersCommand;
import io.kopra.cli.command.CallCommand;
import io.kopra.cli.command.CertCommand;
import io.kopra.cli.command.ClusterCommand;
import io.kopra.cli.command.ConsoleCommand;
import io.kopra.cli.command.CreateCacheCommand;
import io.kopra.cli.command.DeadLetterCommand;
import io.kopra.cli.command.DeleteCommand;
import io.kopra.cli.command.DemoCommand;
import io.kopra.cli.command.DeployCommand;
import io.kopra.cli.command.ForkCommand;
import io.kopra.cli.command.GetCommand;
import io.kopra.cli.command.GroupCommand;
import io.kopra.cli.command.InitCommand;
import io.kopra.cli.command.JobCommand;
import io.kopra.cli.command.MailServerCommand;
import io.kopra.cli.command.NodeCommand;
import io.kopra.cli.command.ProcedureCommand;
import io.kopra.cli.command.PutCommand;
import io.kopra.cli.command.ScanCommand;
import io.kopra.cli.command.SiteCommand;
import io.kopra.cli.command.StartCommand;
import io.kopra.cli.command.StatusCommand;
import io.kopra.cli.command.TimerCommand;
import io.kopra.cli.command.UpgradeCommand;
import io.kopra.cli.command.VerifyCommand;
import io.kopra.cli.command.WatchCommand;
import io.kopra.cli.framework.CommandRunner;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point of the command line. */
@Command(
        name = "kopra",
        description = "A transactional store with one Paxos log per entity group.",
        footer = "%nExit status: 0 success, 1 refused or failed, 2 usage error, 3 outcome unknown.")
public final class Main {
    /** In the order of the help page. */
    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            ClusterCommand.class,
            PutCommand.class,
            DeleteCommand.class,
            GetCommand.class,
            ScanCommand.class,
            WatchCommand.class,
            CallCommand.class,
            ProcedureCommand.class,
            TimerCommand.class,
            GroupCommand.class,
            DeadLetterCommand.class,
            JobCommand.class,
            ForkCommand.class,
            StatusCommand.class,
            ConsoleCommand.class,
            MailServerCommand.class,
            DeployCommand.class,
            CertCommand.class,
            StartCommand.class,
            InitCommand.class,
            NodeCommand.class,
            UpgradeCommand.class,
            SiteCommand.class,
            BackupCommand.class,
            BenchCommand.class,
            BenchMergeCommand.class,
            BenchCostsCommand.class,
            BenchStoreCommand.class,
            BenchTimersCommand.class,
            BenchProtocolCommand.class,
            VerifyCommand.class,
            CreateCacheCommand.class);

    /** After SIGINT or SIGTERM, a command has this long to clean up and to print its result. */
    private static final Duration INTERRUPT_TIMEOUT = Duration.ofSeconds(15);

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean showsHelp;

    @Option(names = "--version", versionHelp = true, description = "Show the version.")
    boolean showsVersion;

    @Option(names = "--json", scope = ScopeType.INHERIT, description = "Print one JSON object, also on failure.")
    boolean isJson;

    private Main() {}

    public static void main(String[] arguments) {
        CountDownLatch finished = new CountDownLatch(1);
        // A node handles signals itself.
        if (arguments.length == 0 || !arguments[0].equals("start")) {
            interruptOnShutdown(Thread.currentThread(), finished);
        }
        int exitStatus = runCommandLine(
                List.of(arguments),
                new FileOutputStream(FileDescriptor.out),
                new PrintStream(new FileOutputStream(FileDescriptor.err), false, StandardCharsets.UTF_8));
        finished.countDown();
        System.exit(exitStatus);
    }

    /** Runs one command in this JVM, and returns its exit status. */
    public static int runCommandLine(List<String> arguments, OutputStream output, PrintStream errorOutput) {
        // Reflection over every command would take much of a short command's time.
        List<Class<?>> namedCommands = COMMANDS.stream()
                .filter(command ->
                        arguments.indexOf(command.getAnnotation(Command.class).name()) == 0)
                .toList();
        CommandLine root = new CommandLine(new Main());
        (namedCommands.isEmpty() ? COMMANDS : namedCommands).forEach(root::addSubcommand);
        return CommandRunner.runCommandLine(root, arguments, output, errorOutput);
    }

    private static void interruptOnShutdown(Thread commandThread, CountDownLatch finished) {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            commandThread.interrupt();
            var _ = Uninterruptibles.awaitUninterruptibly(finished, INTERRUPT_TIMEOUT);
        }));
    }
}
