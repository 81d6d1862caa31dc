package io.kopra.storage.groupstore;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/**
 * Where the threads of one checkpoint write.
 *
 * @param foldsEagerly whether to fold each changed group that has tombstones or pointers, to free the rows that they hide
 * @param convertsLeaves whether large values may leave the leaves that contain them, which takes more space
 */
record CheckpointOutput(
        Map<Kind, SegmentWriter> writers, Victims victims, boolean foldsEagerly, boolean convertsLeaves) {
    /** The records of one kind become garbage at a similar age, so their segments are cheap to clean. */
    enum Kind {
        DELTAS,
        TREES,
        SHARD_LOGS,
        VALUES,
        /** In the order of their groups and keys, which is also the order in which the next sweep frees them. */
        SWEPT_VALUES,
        /** Tree pages that cleaning or the sweep has written. */
        MOVED_TREES
    }

    static CheckpointOutput createOutput(
            Function<Kind, SegmentWriter> writerFactory,
            Victims victims,
            boolean foldsEagerly,
            boolean convertsLeaves) {
        return new CheckpointOutput(
                new EnumMap<>(Maps.toMap(List.of(Kind.values()), writerFactory::apply)),
                victims,
                foldsEagerly,
                convertsLeaves);
    }

    SegmentWriter getWriter(Kind kind) {
        return Objects.requireNonNull(writers.get(kind));
    }

    /** See {@link SegmentWriter#syncStep}. */
    boolean syncStep() throws IOException {
        for (SegmentWriter writer : writers.values()) {
            if (writer.syncStep()) {
                return true;
            }
        }
        return false;
    }
}
