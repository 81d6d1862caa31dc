package io.kopra.testkit.history.record;

import static java.util.Objects.requireNonNull;

import io.kopra.client.ClientConfig;
import io.kopra.client.KopraClient;
import io.kopra.testkit.history.Call;
import io.kopra.testkit.history.Event;
import io.kopra.testkit.history.HistoryFile;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;

/** One client for each site, and the history that their calls go to. Thread-safe. */
final class Clients implements AutoCloseable {
    private final Map<String, KopraClient> clientsBySite = new LinkedHashMap<>();
    private final List<String> clientSites;
    private final HistoryFile history;
    private final Map<String, Long> resultCounts = new ConcurrentHashMap<>();

    Clients(ClientConfig config, List<String> clientSites, HistoryFile history) {
        this.clientSites = List.copyOf(clientSites);
        this.history = history;
        clientSites.forEach(site -> clientsBySite.put(site, new KopraClient(config.withSite(site))));
    }

    /** Mostly long enough to outlast a failover, and sometimes so short that a write ends as unknown. */
    static Duration drawTimeout(RandomGenerator random) {
        return Duration.ofMillis(random.nextInt(5) == 0 ? random.nextInt(20, 500) : random.nextInt(1_000, 8_000));
    }

    List<String> getSites() {
        return clientSites;
    }

    String drawSite(RandomGenerator random) {
        return clientSites.get(random.nextInt(clientSites.size()));
    }

    KopraClient getClient(String site) {
        return requireNonNull(clientsBySite.get(site));
    }

    HistoryFile getHistory() {
        return history;
    }

    String getGroupId(int group) {
        return Groups.formatGroupId(history.getStart().seed(), group);
    }

    /** Returns a call that ends now. */
    Call endCall(int group, String site, long startNanos) {
        return new Call(group, site, startNanos, history.getNowNanos());
    }

    void recordCall(Event event, String resultName) {
        history.appendEvent(event);
        resultCounts.merge(resultName, 1L, Long::sum);
    }

    /** Returns the number of calls with each result since the last call of this method. */
    Map<String, Long> takeResultCounts() {
        Map<String, Long> counts = new TreeMap<>();
        resultCounts.keySet().forEach(name -> counts.put(name, resultCounts.remove(name)));
        return counts;
    }

    @Override
    public void close() {
        clientsBySite.values().forEach(KopraClient::close);
    }
}
