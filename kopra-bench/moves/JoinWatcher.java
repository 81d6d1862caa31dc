import io.kopra.api.proto.ShardMap;
import io.kopra.client.AdminClient;
import io.kopra.client.ClientConfig;
import io.kopra.core.membership.ShardMaps;

/**
 * Arguments: the client configuration, and a timeout in seconds. Polls the shard map at the first node of site a until
 * its moves have ended, and prints for how long shards lacked a site's vote, to within 0.2 s.
 */
void main(String[] arguments) throws Exception {
    ClientConfig config = ClientConfig.loadFile(Path.of(arguments[0]));
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(Long.parseLong(arguments[1]));
    Map<Integer, Long> startNanosByShard = new HashMap<>();
    DoubleSummaryStatistics joinSeconds = new DoubleSummaryStatistics();
    boolean isConverged = false;
    long lastJoinEndMillis = 0;
    try (AdminClient admin = new AdminClient(config)) {
        String address = config.seeds().get("a").getFirst();
        IO.println("ready");
        while (!isConverged && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(200);
            ShardMap shardMap = admin.fetchShardMap(address, Duration.ofSeconds(30)).get();
            long nowNanos = System.nanoTime();
            for (int shard = 0; shard < shardMap.getShardsCount(); shard++) {
                if (shardMap.getShards(shard).getJoiningSites() != 0) {
                    startNanosByShard.putIfAbsent(shard, nowNanos);
                } else if (startNanosByShard.containsKey(shard)) {
                    joinSeconds.accept((nowNanos - startNanosByShard.remove(shard)) / 1e9);
                    lastJoinEndMillis = System.currentTimeMillis();
                }
            }
            isConverged = joinSeconds.getCount() > 0 && startNanosByShard.isEmpty() && ShardMaps.isConverged(shardMap);
        }
    }
    IO.println("joins=%d mean_join_seconds=%.1f max_join_seconds=%.1f last_join_end_time=%.1f is_converged=%s"
            .formatted(joinSeconds.getCount(), joinSeconds.getAverage(), joinSeconds.getMax(), lastJoinEndMillis / 1e3, isConverged));
}
