package io.kopra.client.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Identifies the running Linux kernel. Processes with one boot id share its clocks, also in separate containers. */
public final class BootId {
    /** Empty on another operating system, where no node runs. */
    public static final String VALUE = readBootId();

    private BootId() {}

    private static String readBootId() {
        try {
            return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
        } catch (IOException e) {
            return "";
        }
    }
}
