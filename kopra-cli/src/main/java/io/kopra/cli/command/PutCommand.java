package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.kopra.api.Limits;
import io.kopra.api.Mutations;
import io.kopra.api.proto.CommitRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "put", description = "Write one row.")
public final class PutCommand extends WriteCommand {
    @Mixin
    KeyEncoding encoding = new KeyEncoding();

    @Parameters(index = "1", paramLabel = "KEY")
    String key = "";

    @Parameters(index = "2", arity = "0..1", paramLabel = "VALUE")
    @Nullable
    String value;

    @Option(names = "--value-file", paramLabel = "FILE", description = "Take the value's bytes from a file.")
    @Nullable
    Path valueFile;

    @Override
    void setAction(CommitRequest.Builder commit) throws IOException {
        checkArgument((value == null) != (valueFile == null), "Expected exactly one of VALUE and --value-file");
        ByteString valueBytes = valueFile != null
                ? DataEncoding.readFile(valueFile, Limits.MAX_TRANSACTION_BYTES)
                : encoding.parseBytes(Objects.requireNonNull(value));
        commit.getWritesBuilder().addMutations(Mutations.createPut(encoding.parseKey(key), valueBytes));
    }
}
