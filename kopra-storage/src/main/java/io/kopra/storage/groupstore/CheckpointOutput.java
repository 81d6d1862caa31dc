package io.kopra.storage.groupstore;

import java.util.Set;

/**
 * Where the threads of one checkpoint write.
 *
 * @param deltaSegments for pages that will soon be garbage, so that their segments are cheap to clean
 * @param treeSegments for the trees of groups
 * @param logSegments for the trees of shard logs, so that cleaning moves neither entries with rows nor rows with entries
 * @param victimNumbers the segments that must lose all of their live pages
 * @param foldsEagerly whether to fold each group that has tombstones or a page in a victim, to drop all hidden rows
 */
record CheckpointOutput(
        SegmentWriter deltaSegments,
        SegmentWriter treeSegments,
        SegmentWriter logSegments,
        Set<Integer> victimNumbers,
        boolean foldsEagerly,
        FoldBudget foldBudget) {}
