package io.kopra.server.launch;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** The processes of a node's other members, which its first member starts. The node ends as a whole, so it restarts as a whole. */
public final class SiblingProcesses {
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
        var _ = process.onExit().thenRun(() -> handleExit(memberName, process.exitValue()));
    }

    @SuppressWarnings("SystemExitOutsideMain")
    private void handleExit(String memberName, int status) {
        if (isStopping) {
            return;
        }
        if (status == 0) {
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
        processes.forEach(process -> process.onExit().join());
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
