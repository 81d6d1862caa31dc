package io.kopra.cli.command;

import io.kopra.api.Mutations;
import io.kopra.api.StreamedValue;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.DeleteGroup;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "group",
        description = "Describe, list, delete and place groups.",
        subcommands = {
            GroupDescribeCommand.class,
            GroupListCommand.class,
            GroupCommand.Delete.class,
            GroupCommand.Place.class,
            GroupCommand.ReleaseValues.class
        })
public final class GroupCommand {
    @Command(name = "delete", description = "Delete all rows of a group. Its positions are never reused.")
    static final class Delete extends WriteCommand {
        @Override
        void setAction(CommitRequest.Builder commit) {
            commit.setDeleteGroup(DeleteGroup.getDefaultInstance());
        }
    }

    @Command(
            name = "release-values",
            description =
                    "Delete the streamed values from release 0.5.0 or earlier that no row has as its whole value.")
    static final class ReleaseValues extends WriteCommand {
        @Override
        void setAction(CommitRequest.Builder commit) {
            commit.getWritesBuilder().addMutations(Mutations.createDeleteRange(StreamedValue.RETENTION_KEYS));
        }
    }

    @Command(name = "set-placement", description = "Choose the sites that lead a group and hold its rows.")
    static final class Place extends WriteCommand {
        @Option(names = "--home", paramLabel = "SITE", required = true, description = "The preferred leader.")
        String homeSite = "";

        @Option(
                names = "--full-sites",
                paramLabel = "SITE",
                split = ",",
                description = "A majority of the sites, the home included. Default: the home and its nearest sites.")
        List<String> fullSites = List.of();

        @Override
        void setAction(CommitRequest.Builder commit) {
            commit.getSetPlacementBuilder().setHomeSite(homeSite).addAllFullSites(fullSites);
        }
    }
}
