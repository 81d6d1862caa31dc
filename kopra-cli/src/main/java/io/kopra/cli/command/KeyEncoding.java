package io.kopra.cli.command;

import com.google.protobuf.ByteString;
import picocli.CommandLine.Option;

/** A {@link DataEncoding} for the commands that take keys. */
final class KeyEncoding extends DataEncoding {
    @Option(names = "--tuple", description = "Each key or prefix is a tuple, as a JSON array: '[\"order\",17]'.")
    boolean isTuple;

    ByteString parseKey(String text) {
        return isTuple && !text.isEmpty() ? TupleKeys.parseKey(text) : parseBytes(text);
    }
}
