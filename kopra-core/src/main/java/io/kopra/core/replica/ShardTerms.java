package io.kopra.core.replica;

import com.google.common.primitives.Ints;
import io.kopra.core.cluster.Topology;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.TermRange;
import io.kopra.core.proto.TermTable;
import java.util.Arrays;

/**
 * This voter's promises for whole shards: for each shard and origin site, the lowest term whose ballots it accepts.
 * Raising a term is always safe, so tables are merged by their maximum (journal/takeover.md).
 */
public final class ShardTerms {
    private final Topology topology;
    private final BatchWriter batches;
    /** By shard, then by origin site. */
    private final int[][] terms;
    /** By origin site, the highest term in any shard. */
    private final int[] maxTerms = new int[Ballots.TERM_ROTATION];
    /** By origin site, the term that this process has last started. */
    private final int[] startedTerms = new int[Ballots.TERM_ROTATION];

    private TermTable table;
    private TermTable durableTable;
    private boolean isChanged;
    private Runnable changeListener = () -> {};

    public ShardTerms(Topology topology, BatchWriter batches, TermTable recoveredTable) {
        this.topology = topology;
        this.batches = batches;
        terms = new int[topology.getShardMap().getShardsCount()][topology.getSiteCount()];
        raiseTerms(recoveredTable, true);
        table = recoveredTable;
        durableTable = recoveredTable;
        isChanged = false;
    }

    /** Returns the term of {@code shard} and {@code originSite} in {@code table}. */
    public static int findTerm(TermTable table, int shard, int originSite) {
        for (int index = 0; index < table.getRangesCount(); index++) {
            TermRange range = table.getRanges(index);
            if (shard >= range.getFirstShard() && shard < range.getFirstShard() + range.getShardCount()) {
                return range.getTerms(originSite);
            }
        }
        return 0;
    }

    /** Has {@code listener} run whenever raised terms are saved. It must not change a term. */
    public void setChangeListener(Runnable listener) {
        changeListener = listener;
    }

    public int getTerm(int shard, int originSite) {
        return maxTerms[originSite] == 0 ? 0 : terms[shard][originSite];
    }

    /** Returns the site whose term is the current one for the rounds that {@code originSite} has won. */
    public int getHolderSite(int shard, int originSite) {
        return Ballots.getTermSite(originSite, getTerm(shard, originSite));
    }

    public boolean haveSameHolders(int shard, int otherShard) {
        for (int originSite = 0; originSite < topology.getSiteCount(); originSite++) {
            if (getHolderSite(shard, originSite) != getHolderSite(otherShard, originSite)) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether this voter refuses {@code ballot} in every group of {@code shard}. */
    public boolean isFenced(int shard, Ballot ballot) {
        int originSite = Ballots.getOriginSite(ballot);
        return ballot.getTerm() < maxTerms[originSite] && ballot.getTerm() < getTerm(shard, originSite);
    }

    public TermTable getTable() {
        return table;
    }

    /** Returns the terms that are synced. Every accept that they fence has been listed. */
    public TermTable getDurableTable() {
        return durableTable;
    }

    /**
     * Gives this site a higher term in the shard. That is the term that this node has last started if it can be, and otherwise the
     * highest of any shard. So the shards form one range of the table, whenever they start. The caller must call {@link #saveTerms}.
     */
    public void startTerm(int shard, int originSite) {
        if (startedTerms[originSite] <= getTerm(shard, originSite)) {
            int minTerm = Math.max(maxTerms[originSite], getTerm(shard, originSite) + 1);
            startedTerms[originSite] = Ballots.computeSiteTerm(originSite, topology.getSite(), minTerm);
        }
        raiseTerm(shard, originSite, startedTerms[originSite]);
    }

    private void raiseTerm(int shard, int originSite, int term) {
        if (term > terms[shard][originSite]) {
            terms[shard][originSite] = term;
            maxTerms[originSite] = Math.max(maxTerms[originSite], term);
            isChanged = true;
        }
    }

    /**
     * Adopts the higher terms of {@code otherTable} for the shards of this node, also those that a joining member copies
     * from it. Returns whether there was one.
     */
    public boolean mergeTerms(TermTable otherTable) {
        if (!otherTable.equals(table)) {
            raiseTerms(otherTable, false);
        }
        return saveTerms();
    }

    /**
     * Like {@link #renewHeldTerms}, for a shard that this node joins. It takes the lowest terms that it can. Its successor and then this
     * node raise them again, so with {@link #startTerm} each cutover would get higher terms than the one before, and a range of its own.
     */
    public void renewJoinedTerms(int shard) {
        for (int originSite = 0; originSite < topology.getSiteCount(); originSite++) {
            // This includes term 0 of this site. A member whose shard returns has forgotten its ballots of that, and
            // could repeat
            // one. It would also continue only its own rounds, so each group of the former member would need an
            // election.
            if (getHolderSite(shard, originSite) == topology.getSite()) {
                raiseTerm(
                        shard,
                        originSite,
                        Ballots.computeSiteTerm(originSite, topology.getSite(), getTerm(shard, originSite) + 1));
            }
        }
    }

    /**
     * Replaces the terms that this site holds in a shard that it has copied. A lost copy may have proposed entries in
     * them that no source has. The caller must call {@link #saveTerms}.
     */
    public void renewHeldTerms(int shard) {
        for (int originSite = 0; originSite < topology.getSiteCount(); originSite++) {
            int term = getTerm(shard, originSite);
            if (term > 0 && getHolderSite(shard, originSite) == topology.getSite()) {
                startTerm(shard, originSite);
            }
        }
    }

    private void raiseTerms(TermTable otherTable, boolean includesOtherShards) {
        for (TermRange range : otherTable.getRangesList()) {
            for (int shard = range.getFirstShard(); shard < range.getFirstShard() + range.getShardCount(); shard++) {
                if (includesOtherShards
                        || ShardRecords.isStoredBy(
                                topology.getShardMap().getShards(shard), topology.getSite(), topology.getMemberId())) {
                    for (int originSite = 0; originSite < range.getTermsCount(); originSite++) {
                        raiseTerm(shard, originSite, range.getTerms(originSite));
                    }
                }
            }
        }
    }

    /** Adds the table to the open batch if a term has risen, and returns whether one has. */
    public boolean saveTerms() {
        if (!isChanged) {
            return false;
        }
        isChanged = false;
        TermTable savedTable = encodeTable();
        table = savedTable;
        batches.saveMetadata(StoreKeys.SHARD_TERMS, savedTable.toByteString());
        batches.runAfterSync(() -> durableTable = savedTable);
        changeListener.run();
        return true;
    }

    private TermTable encodeTable() {
        TermTable.Builder builder = TermTable.newBuilder();
        for (int firstShard = 0, endShard = 1; firstShard < terms.length; endShard++) {
            if (endShard == terms.length || !Arrays.equals(terms[firstShard], terms[endShard])) {
                if (Ints.max(terms[firstShard]) > 0) {
                    builder.addRangesBuilder()
                            .setFirstShard(firstShard)
                            .setShardCount(endShard - firstShard)
                            .addAllTerms(Ints.asList(terms[firstShard]));
                }
                firstShard = endShard;
            }
        }
        return builder.build();
    }
}
