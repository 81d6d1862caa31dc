package io.kopra.cli.command;

import io.kopra.api.Mutations;
import io.kopra.api.proto.CommitRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "delete", description = "Delete one row.")
public final class DeleteCommand extends WriteCommand {
    @Mixin
    KeyEncoding encoding = new KeyEncoding();

    @Parameters(index = "1", paramLabel = "KEY")
    String key = "";

    @Override
    void setAction(CommitRequest.Builder commit) {
        commit.getWritesBuilder().addMutations(Mutations.createDelete(encoding.parseKey(key)));
    }
}
