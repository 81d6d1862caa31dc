package io.kopra.bench.store;

import io.kopra.api.proto.DescribeReplicaRequest;
import io.kopra.api.proto.ReplicaStatus;
import io.kopra.bench.measure.Operation;
import io.kopra.bench.store.ModelNode.DiskDelay;
import io.kopra.bench.store.NodeSample.PageIo;
import io.kopra.bench.store.StoreCosts.ColdRead;
import io.kopra.bench.store.StoreCosts.ColdReads;
import io.kopra.bench.store.StoreCosts.GroupRead;
import io.kopra.bench.workload.GroupSet;
import io.kopra.client.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Measures reads on a node that has no other traffic. */
record ReadProbes(ModelNode node, ModelTraffic traffic, GroupSet groups, AdminClient admin) {
    private static final int COLD_OPERATION_COUNT = 3;
    private static final int MAX_COLD_SAMPLE_COUNT = 200;
    private static final int LARGE_GROUP_COUNT = 4;
    private static final double EXTRAPOLATED_GROUP_BYTES = 2e9;
    private static final int MAX_IDLE_CHECK_COUNT = 30;
    private static final Duration IDLE_INTERVAL = Duration.ofSeconds(2);
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    /** Makes reads that are issued together overlap, so that they count as one step. */
    private static final DiskDelay OVERLAP_DELAY = new DiskDelay(1_000, 0);

    /** The node must have read no mailbox since its start. */
    ColdReads measureColdReads() throws IOException, InterruptedException {
        waitUntilReadsStop();
        node.setDiskDelay(OVERLAP_DELAY);
        ColdReads reads = new ColdReads(
                measureColdRead(Operation.LIST_PAGE, 0),
                measureColdRead(Operation.FETCH_BODY, 1),
                measureColdRead(Operation.CHANGES_SINCE, 2));
        node.setDiskDelay(DiskDelay.NONE);
        return reads;
    }

    /** Returns the size of the keys and values of each group. */
    long[] measureRowBytes() {
        return IntStream.range(0, groups.count())
                .parallel()
                .mapToLong(group -> describeGroup(
                                group, DescribeReplicaRequest.newBuilder().setMaxMeasuredBytes(Long.MAX_VALUE))
                        .getSize()
                        .getByteCount())
                .toArray();
    }

    GroupRead measureGroupRead(long[] rowBytesByGroup, int readDelayMicros) throws IOException {
        List<Integer> largestGroups = IntStream.range(0, groups.count())
                .boxed()
                .sorted(Comparator.comparingLong(group -> -rowBytesByGroup[group]))
                .limit(LARGE_GROUP_COUNT)
                .toList();
        node.setDiskDelay(new DiskDelay(readDelayMicros, 0));
        long startReadCount = node.readSample().pageIo().requestReadCount();
        long startNanos = System.nanoTime();
        long rowBytes = 0;
        for (int group : largestGroups) {
            describeGroup(group, DescribeReplicaRequest.newBuilder().setIncludesChecksum(true));
            rowBytes += rowBytesByGroup[group];
        }
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        node.setDiskDelay(DiskDelay.NONE);
        return new GroupRead(
                rowBytes,
                node.readSample().pageIo().requestReadCount() - startReadCount,
                seconds,
                seconds * EXTRAPOLATED_GROUP_BYTES / rowBytes);
    }

    /** The reads of a node's start would count as those of the first requests. Group 0 is busy, and so is not sampled. */
    private void waitUntilReadsStop() throws IOException, InterruptedException {
        traffic.runRead(Operation.FOLDER_COUNTS, 0);
        for (int attempt = 0; attempt < MAX_IDLE_CHECK_COUNT; attempt++) {
            long readCount = node.readSample().pageIo().requestReadCount();
            Thread.sleep(IDLE_INTERVAL);
            if (node.readSample().pageIo().requestReadCount() == readCount) {
                return;
            }
        }
        throw new IOException("The node still reads pages without a request after "
                + IDLE_INTERVAL.multipliedBy(MAX_IDLE_CHECK_COUNT));
    }

    /** Each {@code operationIndex} reads other mailboxes. The busiest ones are omitted, because they are rarely cold. */
    private ColdRead measureColdRead(Operation operation, int operationIndex) throws IOException, InterruptedException {
        int[] sampledGroups = IntStream.range(0, groups.count())
                .filter(group -> group % COLD_OPERATION_COUNT == operationIndex && !groups.isBusy(group))
                .limit(MAX_COLD_SAMPLE_COUNT)
                .toArray();
        PageIo start = node.readSample().pageIo();
        PageIo end = start;
        int coldCount = 0;
        for (int group : sampledGroups) {
            long previousReadCount = end.requestReadCount();
            traffic.runRead(operation, group);
            end = node.readSample().pageIo();
            // The node's start has cached a few mailboxes, or has replayed their rows.
            coldCount += end.requestReadCount() > previousReadCount ? 1 : 0;
        }
        return new ColdRead(
                (double) (end.requestStepCount() - start.requestStepCount()) / Math.max(1, coldCount),
                (double) (end.requestReadCount() - start.requestReadCount()) / Math.max(1, coldCount));
    }

    private ReplicaStatus describeGroup(int group, DescribeReplicaRequest.Builder request) {
        return admin.describeReplica(
                        node.getAddress(),
                        request.setGroupId(groups.formatId(group)).build(),
                        TIMEOUT)
                .join();
    }
}
