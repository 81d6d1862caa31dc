package io.kopra.server.launch;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** The processes of a node's other members, which its first member starts. The node ends as a whole, so it restarts as a whole. */
public final class SiblingProcesses {
    /** A JVM that gets SIGINT or SIGTERM before it has its shutdown hook exits with 130 or 143. */
    private static final Set<Integer> STOP_STATUSES = Set.of(0, 130, 143);

    private final List<Process> processes = new CopyOnWriteArrayList<>();
    private final Consumer<Throwable> fatalErrorHandler;
    private volatile boolean isStopping;

    public SiblingProcesses(Consumer<Throwable> fatalErrorHandler) {
        this.fatalErrorHandler = fatalErrorHandler;
    }

    /** Starts a JVM with the options of this one. {@code arguments} begin with the main class. */
    public void startProcess(String memberName, List<String> arguments) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of("-cp", System.getProperty("java.class.path")));
        command.addAll(arguments);
        Process process = new ProcessBuilder(command)
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.INHERIT)
                .start();
        processes.add(process);
        // Process.onExit needs a thread of the common pool, which may have only one, and which procedures can block.
        Thread.ofPlatform()
                .name("kopra-member-" + memberName)
                .daemon()
                .start(() -> handleExit(memberName, awaitExitStatus(process)));
    }

    private static int awaitExitStatus(Process process) {
        try {
            return process.waitFor();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("Interrupted while waiting for process " + process.pid(), e);
        }
    }

    @SuppressWarnings("SystemExitOutsideMain")
    private void handleExit(String memberName, int status) {
        if (isStopping) {
            return;
        }
        if (STOP_STATUSES.contains(status)) {
            // A service manager may signal all processes at once.
            System.exit(0);
        }
        fatalErrorHandler.accept(new IOException("Member %s has exited with status %d".formatted(memberName, status)));
    }

    /** Sends SIGTERM. */
    public void requestStop() {
        isStopping = true;
        processes.forEach(process -> process.toHandle().destroy());
    }

    public void awaitExit() {
        processes.forEach(SiblingProcesses::awaitExitStatus);
    }

    /** In a sibling: calls {@code fatalErrorHandler} when the first member has exited, which closes the standard input. */
    public static void watchFirstMember(Consumer<Throwable> fatalErrorHandler) {
        Thread.ofPlatform().name("kopra-first-member").daemon().start(() -> {
            try {
                System.in.transferTo(OutputStream.nullOutputStream());
                fatalErrorHandler.accept(new IOException("The first member of the node has exited"));
            } catch (IOException e) {
                fatalErrorHandler.accept(e);
            }
        });
    }
}
