package io.kopra.bench.protocol;

import com.google.protobuf.ByteString;
import io.kopra.api.Shards;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.core.environment.Clock;
import io.kopra.core.environment.ThreadClock;
import io.kopra.core.membership.ShardMaps;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Frame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Five nodes in virtual time. Each runs one iteration per millisecond, as under load. Frames are encoded and decoded. */
final class InProcessCluster implements Clock, ThreadClock {
    private static final List<String> SITES = List.of("a", "b", "c", "d", "e");

    /** One way between sites of adjacent indexes, so the full replicas of a group at site 0 are sites 0 to 2. */
    private static final int HOP_MILLIS = 10;

    private static final int START_MILLIS = 5_000;

    private final List<MeteredNode> nodes = new ArrayList<>();
    private final Map<Long, List<Runnable>> deliveriesByMillis = new HashMap<>();
    private long nowMillis = 1_800_000_000_000L;

    InProcessCluster() {
        List<Site> sites = new ArrayList<>();
        List<Member> members = new ArrayList<>();
        for (String name : SITES) {
            int site = nodes.size();
            sites.add(Site.newBuilder().setName(name).build());
            members.add(Member.newBuilder()
                    .setNodeName(name)
                    .setAddress(name)
                    .setSite(site)
                    .build());
            nodes.add(new MeteredNode(name, this, (address, frame) -> sendFrame(site, SITES.indexOf(address), frame)));
        }
        ShardMap shardMap = ShardMaps.createShardMap("bench", sites, members, Shards.DEFAULT_SHARD_COUNT);
        nodes.forEach(metered -> metered.node.initializeNode(shardMap, () -> {}));
        advanceTime(START_MILLIS);
    }

    List<MeteredNode> getNodes() {
        return nodes;
    }

    private void sendFrame(int senderSite, int receiverSite, ByteString frame) {
        MeteredNode receiver = nodes.get(receiverSite);
        deliveriesByMillis
                .computeIfAbsent(
                        nowMillis + (long) HOP_MILLIS * Math.abs(senderSite - receiverSite), _ -> new ArrayList<>())
                .add(() -> receiver.queueEvent(
                        () -> receiver.node.receiveFrame(StoredMessages.parseMessage(Frame.parser(), frame))));
    }

    void submitRequest(int site, Request request, Consumer<Response> onResponse) {
        nodes.get(site).queueRequest(request, onResponse);
    }

    void advanceTime(int millis) {
        for (int step = 0; step < millis; step++) {
            List<Runnable> deliveries = deliveriesByMillis.remove(++nowMillis);
            if (deliveries != null) {
                deliveries.forEach(Runnable::run);
            }
            nodes.forEach(MeteredNode::runIteration);
        }
    }

    @Override
    public long getMonotonicNanos() {
        return nowMillis * 1_000_000;
    }

    @Override
    public long getWallMillis() {
        return nowMillis;
    }

    @Override
    public ThreadClock getThreadClock() {
        return this;
    }

    @Override
    public long getCpuNanos() {
        return 0;
    }

    @Override
    public boolean isBlockedByJob() {
        return false;
    }
}
