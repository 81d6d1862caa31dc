package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.kopra.client.ReadMode;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which committed state a read may see, as a picocli mixin. */
final class ReadOptions {
    @Option(names = "--snapshot", description = "Read the nearest replica, which may lag and needs no majority.")
    boolean isSnapshot;

    @Option(names = "--at-least", paramLabel = "P", description = "Read any replica that has applied position P.")
    @Nullable
    Long minPosition;

    ReadMode getMode() {
        if (minPosition == null) {
            return isSnapshot ? ReadMode.SNAPSHOT : ReadMode.CURRENT;
        }
        checkArgument(minPosition >= 0, "--at-least must not be negative, but is %s", minPosition);
        return ReadMode.requireAtLeast(minPosition);
    }
}
