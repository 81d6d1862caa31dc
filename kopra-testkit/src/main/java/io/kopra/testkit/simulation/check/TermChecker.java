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

    /** By member id and WAL sequence. */
    private final Map<Integer, NavigableMap<Long, Map<TermKey, Integer>>> durableTerms = new HashMap<>();

    static int computeOriginSite(Ballot ballot) {
        return (ballot.getSite() - ballot.getTerm()) & 7;
    }

    /** Called after {@link #checkAccept} for the batch's records, since a batch does not order them with its terms. */
    void recordDurableBatch(int memberId, long sequence, WalBatch batch) {
        for (MetadataWrite write : batch.getMetadataWritesList()) {
            if (write.getKey().equals(StoreKeys.SHARD_TERMS)) {
                getVersions(memberId)
                        .put(sequence, expandTable(StoredMessages.parseMessage(TermTable.parser(), write.getValue())));
            }
        }
    }

    /** The member's disk has lost the batches after {@code lastSequence}. */
    void rollBackTerms(int memberId, long lastSequence) {
        getVersions(memberId).tailMap(lastSequence + 1).clear();
    }

    void checkAccept(int memberId, int shard, Ballot ballot) {
        int durableTerm = getDurableTerm(memberId, new TermKey(shard, computeOriginSite(ballot)));
        requireTrue(
                ballot.getTerm() >= durableTerm,
                "promise kept",
                "Member %d accepts term %d in shard %d after it promised term %d",
                memberId,
                ballot.getTerm(),
                shard,
                durableTerm);
    }

    void checkReportedTerms(int memberId, TermTable table) {
        expandTable(table)
                .forEach((key, term) -> requireTrue(
                        term <= getDurableTerm(memberId, key),
                        "vote before sync",
                        "Member %d reports term %d for %s, which is not durable",
                        memberId,
                        term,
                        key));
    }

    private int getDurableTerm(int memberId, TermKey key) {
        return getVersions(memberId).lastEntry().getValue().getOrDefault(key, 0);
    }

    private NavigableMap<Long, Map<TermKey, Integer>> getVersions(int memberId) {
        return durableTerms.computeIfAbsent(memberId, _ -> new TreeMap<>(Map.of(0L, Map.of())));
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
