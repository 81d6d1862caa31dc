package io.kopra.cli.backup;

import io.kopra.api.RequestValidator;
import io.kopra.api.proto.ListGroupsRequest;
import io.kopra.api.proto.ShardMap;
import io.kopra.cli.admin.GroupLister;
import io.kopra.cli.admin.ShardMapReader;
import io.kopra.cli.framework.CommandException;
import io.kopra.client.AdminClient;
import io.kopra.client.KopraClient;
import io.kopra.core.proto.Authority;
import io.kopra.core.proto.BackupHeader;
import io.kopra.core.transaction.Authorities;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Comparator;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;

/** Copies groups of a running cluster to a new file. {@code timeout} applies to each request. */
public record BackupCreator(KopraClient client, AdminClient admin, Duration timeout, Consumer<String> progressPrinter) {
    public void copyGroup(Path file, String groupId) throws IOException, InterruptedException {
        RequestValidator.validateGroupId(groupId);
        Authorities.checkAccess(Authority.getDefaultInstance(), groupId);
        ShardMap shardMap = ShardMapReader.fetchShardMap(admin, timeout);
        try (BackupWriter writer = createWriter(file, shardMap);
                GroupTasks tasks = new GroupTasks()) {
            ProgressBar progress = new ProgressBar(progressPrinter, "Copying", 1, "groups");
            GroupCopier copier = createCopier(shardMap, writer, progress);
            tasks.submitTask(groupId, 0, () -> {
                if (!copier.copyGroup(groupId)) {
                    throw new CommandException("NOT_FOUND", "Nothing was ever committed to group " + groupId);
                }
            });
            tasks.awaitTasks();
            progress.finishStep();
            writer.finishFile();
        }
    }

    public void copyCluster(Path file) throws IOException, InterruptedException {
        ShardMap shardMap = fetchNewestShardMap();
        try (BackupWriter writer = createWriter(file, shardMap);
                FileChannel groupList = createGroupList(file);
                GroupTasks tasks = new GroupTasks()) {
            long groupCount = listGroups(shardMap, groupList);
            // A node lists only the shards that it has now, so a move could hide groups from both of its ends.
            if (fetchNewestShardMap().getVersion() != shardMap.getVersion()) {
                throw new CommandException(
                        "UNAVAILABLE", "Shards moved while the groups were listed; run the command again");
            }
            ProgressBar progress = new ProgressBar(progressPrinter, "Copying", groupCount, "groups");
            GroupCopier copier = createCopier(shardMap, writer, progress);
            DataInputStream groupIds =
                    new DataInputStream(new BufferedInputStream(Channels.newInputStream(groupList.position(0))));
            for (long index = 0; index < groupCount; index++) {
                String groupId = groupIds.readUTF();
                tasks.submitTask(groupId, 0, () -> copier.copyGroup(groupId));
            }
            tasks.awaitTasks();
            progress.finishStep();
            writer.finishFile();
        }
    }

    private GroupCopier createCopier(ShardMap shardMap, BackupWriter writer, ProgressBar progress) {
        return new GroupCopier(client, shardMap, timeout, chunk -> {
            writer.writeChunk(chunk);
            progress.addCompleted(chunk.getIsLast() ? 1 : 0);
        });
    }

    private long listGroups(ShardMap shardMap, FileChannel groupList) throws IOException {
        ProgressBar progress = new ProgressBar(progressPrinter, "Listing", shardMap.getShardsCount(), "shards");
        DataOutputStream output = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(groupList)));
        GroupLister lister = new GroupLister(
                admin,
                shardMap,
                ListGroupsRequest.newBuilder().setIncludesDeleted(true).build(),
                timeout);
        long groupCount = 0;
        for (int shard = 0; shard < shardMap.getShardsCount(); shard++) {
            for (String groupId : lister.listShard(shard)) {
                output.writeUTF(groupId);
                groupCount++;
            }
            progress.addCompleted(1);
        }
        output.flush();
        progress.finishStep();
        return groupCount;
    }

    /** The first seed that answers may be cut off, with an old map. */
    private ShardMap fetchNewestShardMap() throws InterruptedException {
        ShardMap seedMap = ShardMapReader.fetchShardMap(admin, timeout);
        return admin.callMembers(seedMap.getMembersList(), address -> admin.fetchShardMap(address, timeout)).stream()
                .map(AdminClient.NodeResult::value)
                .filter(Objects::nonNull)
                .max(Comparator.comparingLong(ShardMap::getVersion))
                .orElse(seedMap);
    }

    /** The ids of a large cluster do not fit on the heap. */
    private static FileChannel createGroupList(Path file) throws IOException {
        Path listFile = Files.createTempFile(file.toAbsolutePath().getParent(), ".groups", ".tmp");
        return FileChannel.open(
                listFile, StandardOpenOption.READ, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE);
    }

    private static BackupWriter createWriter(Path file, ShardMap shardMap) throws IOException {
        return new BackupWriter(
                file,
                BackupHeader.newBuilder()
                        .setBackupId(UUID.randomUUID().getLeastSignificantBits())
                        .setClusterId(shardMap.getClusterId())
                        .setCreatedMillis(System.currentTimeMillis())
                        .build());
    }
}
