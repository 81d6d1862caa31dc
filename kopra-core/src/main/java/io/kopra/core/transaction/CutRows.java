package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.Counters;
import io.kopra.api.KeyRanges;
import io.kopra.api.Limits;
import io.kopra.api.Mutations;
import io.kopra.api.RowReader;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.core.proto.GroupCut;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A group's rows at its cut: the current rows under their before-images. It also defines the layout of {@link
 * RowSpace#BEFORE_IMAGES}, whose keys are the cut's epoch, a tag and a stored key. Every method takes stored keys.
 */
final class CutRows {
    /** The row's value is empty if the key was absent at the cut, and otherwise its value and {@link #PRESENT}. */
    private static final ByteString IMAGE_TAG = ByteString.copyFromUtf8("i");

    /** The row's value is a later key. Every current row between the two has a before-image. */
    private static final ByteString PROGRESS_TAG = ByteString.copyFromUtf8("p");

    private static final ByteString PRESENT = ByteString.copyFromUtf8("+");

    private final RowReader currentRows;
    private final List<RowSpace> exportedSpaces;
    private final ByteString imagePrefix;
    private final ByteString progressPrefix;
    private final boolean hasSavedRows;

    CutRows(GroupCut cut, RowReader currentRows) {
        this.currentRows = currentRows;
        hasSavedRows = cut.getHasSavedRows();
        exportedSpaces = GroupExport.listExportedSpaces(cut.getState());
        ByteString epochPrefix = RowSpace.BEFORE_IMAGES.encodeKey(Counters.encodeCounter(cut.getEpoch()));
        imagePrefix = epochPrefix.concat(IMAGE_TAG);
        progressPrefix = epochPrefix.concat(PROGRESS_TAG);
    }

    /** Returns whether {@code mutation} changes rows that an export of the cut reads. */
    boolean includesMutation(Mutation mutation) {
        return RowSpace.OUTBOX_DELIVERIES.containsMutation(mutation)
                || exportedSpaces.stream().anyMatch(space -> space.containsMutation(mutation));
    }

    boolean hasBeforeImage(ByteString key) {
        return currentRows.getValue(imagePrefix.concat(key)) != null;
    }

    Mutation createBeforeImagePut(ByteString key, @Nullable ByteString value) {
        return Mutations.createPut(imagePrefix.concat(key), value == null ? ByteString.EMPTY : value.concat(PRESENT));
    }

    /** Returns a key, at least {@code startKey}, such that every current row between the two has a before-image. */
    ByteString findResumeKey(ByteString startKey) {
        return Objects.requireNonNullElse(currentRows.getValue(progressPrefix.concat(startKey)), startKey);
    }

    Mutation createProgressPut(ByteString startKey, ByteString resumeKey) {
        return Mutations.createPut(progressPrefix.concat(startKey), resumeKey);
    }

    boolean containsKey(ByteString key) {
        return getValue(key) != null;
    }

    @Nullable
    ByteString getValue(ByteString key) {
        ByteString image = currentRows.getValue(imagePrefix.concat(key));
        if (image == null) {
            return currentRows.getValue(key);
        }
        return image.isEmpty() ? null : image.substring(0, image.size() - PRESENT.size());
    }

    /**
     * Returns the rows of the cut in the first part of {@code range}, which has an end. It reads one page each of current
     * rows and before-images, so it may return no row although the range continues.
     */
    Slice readSlice(KeyRange range) {
        QueryResult current = scanRange(range);
        ByteString end = findPageEnd(current, range.getEnd());
        ByteString imageEnd = imagePrefix.concat(end);
        QueryResult images = hasSavedRows
                ? scanRange(KeyRanges.createRange(imagePrefix.concat(range.getStart()), imageEnd))
                : QueryResult.getDefaultInstance();
        if (images.getRowsCount() == 0) {
            return new Slice(current.getRowsList(), end);
        }
        end = findPageEnd(images, imageEnd).substring(imagePrefix.size());
        NavigableMap<ByteString, Row> rows = new TreeMap<>(KeyRanges.KEY_ORDER);
        current.getRowsList().forEach(row -> rows.put(row.getKey(), row));
        for (Row image : images.getRowsList()) {
            ByteString key = image.getKey().substring(imagePrefix.size());
            ByteString value = image.getValue();
            if (value.isEmpty()) {
                rows.remove(key);
            } else {
                rows.put(key, Mutations.createRow(key, value.substring(0, value.size() - PRESENT.size())));
            }
        }
        return new Slice(List.copyOf(rows.headMap(end).values()), end);
    }

    boolean hasBeforeImages(KeyRange range) {
        KeyRange images =
                KeyRanges.createRange(imagePrefix.concat(range.getStart()), imagePrefix.concat(range.getEnd()));
        return hasSavedRows
                && currentRows
                                .scanRows(Scan.newBuilder()
                                        .setRange(images)
                                        .setLimit(1)
                                        .build())
                                .getRowsCount()
                        > 0;
    }

    /** Has every row of the requested range below {@code endKey}. */
    record Slice(List<Row> rows, ByteString endKey) {}

    private QueryResult scanRange(KeyRange range) {
        return currentRows.scanRows(
                Scan.newBuilder().setRange(range).setLimit(Limits.MAX_MESSAGES).build());
    }

    private static ByteString findPageEnd(QueryResult page, ByteString rangeEnd) {
        return page.getHasMore()
                ? KeyRanges.computeSuccessor(page.getRowsList().getLast().getKey())
                : rangeEnd;
    }
}
