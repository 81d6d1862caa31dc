package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.gson.JsonObject;
import com.google.protobuf.ByteString;
import io.kopra.api.Limits;
import io.kopra.api.proto.CommitRequest;
import io.kopra.client.CommitOutcome;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "call", description = "Run a procedure at the group's leader.")
public final class CallCommand extends WriteCommand {
    @Mixin
    DataEncoding encoding = new DataEncoding();

    @Parameters(index = "1", paramLabel = "PROCEDURE")
    String procedureName = "";

    @Parameters(index = "2", arity = "0..1", paramLabel = "ARGUMENT")
    String argument = "";

    @Option(names = "--argument-file", paramLabel = "FILE", description = "Take the argument's bytes from a file.")
    @Nullable
    Path argumentFile;

    @Override
    void setAction(CommitRequest.Builder commit) throws IOException {
        checkArgument(argument.isEmpty() || argumentFile == null, "Expected only one of ARGUMENT and --argument-file");
        commit.getProcedureCallBuilder()
                .setName(procedureName)
                .setArgument(
                        argumentFile == null
                                ? encoding.parseBytes(argument)
                                : DataEncoding.readFile(argumentFile, Limits.MAX_TRANSACTION_BYTES));
    }

    @Override
    String describeReturnValue(CommitOutcome.Committed committed, JsonObject json) {
        if (committed.isResultErased()) {
            json.addProperty("is_result_erased", true);
            return "; the deletion of the group erased the result";
        }
        ByteString returnValue = committed.result();
        encoding.addField(json, "result", returnValue);
        return returnValue.isEmpty() ? "" : "\n" + encoding.formatBytes(returnValue);
    }
}
