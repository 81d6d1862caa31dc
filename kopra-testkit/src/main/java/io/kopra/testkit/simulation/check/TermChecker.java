package io.kopra.testkit.simulation.check;

import static io.kopra.testkit.simulation.cluster.Violation.requireTrue;

import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.MetadataWrite;
import io.kopra.core.proto.TermRange;
import io.kopra.core.proto.TermTable;
import io.kopra.core.proto.WalBatch;
import io.kopra.core.replica.StoreKeys;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks that a voter reports only durable terms, and accepts no ballot of a lower term than it holds. */
final class TermChecker {
    private record TermKey(int shard, int originSite) {}

    /** By machine name and WAL sequence. Two branches of the map may give one member id to two machines. */
    private final Map<String, NavigableMap<Long, Map<TermKey, Integer>>> durableTerms = new HashMap<>();

    static int computeOriginSite(Ballot ballot) {
        return (ballot.getSite() - ballot.getTerm()) & 7;
    }

    /** Called after {@link #checkAccept} for the batch's records, since a batch does not order them with its terms. */
    void recordDurableBatch(String machineName, long sequence, WalBatch batch) {
        for (MetadataWrite write : batch.getMetadataWritesList()) {
            if (write.getKey().equals(StoreKeys.SHARD_TERMS)) {
                getVersions(machineName)
                        .put(sequence, expandTable(StoredMessages.parseMessage(TermTable.parser(), write.getValue())));
            }
        }
    }

    /** The machine's disk has lost the batches after {@code lastSequence}. */
    void rollBackTerms(String machineName, long lastSequence) {
        getVersions(machineName).tailMap(lastSequence + 1).clear();
    }

    /** Returns an action that gives the machine its present terms again. */
    Runnable captureTerms(String machineName) {
        NavigableMap<Long, Map<TermKey, Integer>> versions = new TreeMap<>(getVersions(machineName));
        return () -> durableTerms.put(machineName, new TreeMap<>(versions));
    }

    void checkAccept(String machineName, int shard, Ballot ballot) {
        int durableTerm = getDurableTerm(machineName, new TermKey(shard, computeOriginSite(ballot)));
        requireTrue(
                ballot.getTerm() >= durableTerm,
                "promise kept",
                "%s accepts term %d in shard %d after it promised term %d",
                machineName,
                ballot.getTerm(),
                shard,
                durableTerm);
    }

    void checkReportedTerms(String machineName, TermTable table) {
        expandTable(table)
                .forEach((key, term) -> requireTrue(
                        term <= getDurableTerm(machineName, key),
                        "vote before sync",
                        "%s reports term %d for %s, which is not durable",
                        machineName,
                        term,
                        key));
    }

    private int getDurableTerm(String machineName, TermKey key) {
        return getVersions(machineName).lastEntry().getValue().getOrDefault(key, 0);
    }

    private NavigableMap<Long, Map<TermKey, Integer>> getVersions(String machineName) {
        return durableTerms.computeIfAbsent(machineName, _ -> new TreeMap<>(Map.of(0L, Map.of())));
    }

    private static Map<TermKey, Integer> expandTable(TermTable table) {
        Map<TermKey, Integer> terms = new LinkedHashMap<>();
        for (TermRange range : table.getRangesList()) {
            for (int offset = 0; offset < range.getShardCount(); offset++) {
                for (int site = 0; site < range.getTermsCount(); site++) {
                    terms.put(new TermKey(range.getFirstShard() + offset, site), range.getTerms(site));
                }
            }
        }
        return terms;
    }
}
