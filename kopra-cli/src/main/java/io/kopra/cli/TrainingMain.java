package io.kopra.cli;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;

/** The process of a training run, which runs several client commands in one JVM. */
public final class TrainingMain {
    private TrainingMain() {}

    /** The arguments are the client configuration file, and then the command lines. */
    public static void main(String[] arguments) {
        for (int index = 1; index < arguments.length; index++) {
            List<String> command = new ArrayList<>(Splitter.on(' ').splitToList(arguments[index]));
            command.addAll(List.of("--config", arguments[0], "--timeout", "60"));
            int exitStatus = Main.runCommandLine(command, System.out, System.err);
            if (exitStatus != 0) {
                System.err.printf("`kopra %s` failed%n", arguments[index]);
                System.exit(exitStatus);
            }
        }
    }
}
