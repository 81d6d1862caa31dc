package io.kopra.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UnknownFieldSet;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.GroupEntry;
import io.kopra.api.proto.Response;
import io.kopra.backup.repository.MemoryStore;
import io.kopra.backup.repository.PackWriter;
import io.kopra.backup.repository.Repository;
import io.kopra.junit.KnownBug;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The entries are those that release 0.6.0 wrote for groups without rows. */
class BackedUpGroupsTest {
    @ParameterizedTest
    @CsvSource({
        "2,  , 0, true", // Only hidden entries
        "2, 2, 1, true", // The same, and a write after the cut
        "2, 3, 2, false", // A visible entry before the cut
        "2,  , 1, false",
        "0,  , 0, false" // Converted from format 1, which has no positions
    })
    void recognizesAGroupThatWasAtPositionZero(
            long hiddenEntryCount, @Nullable Long cutPosition, long clientPosition, boolean isUnwritten) {
        GroupChunk.Builder chunk = GroupChunk.newBuilder()
                .setStoredState(UnknownFieldSet.newBuilder()
                        .addField(
                                72,
                                UnknownFieldSet.Field.newBuilder()
                                        .addVarint(hiddenEntryCount)
                                        .build())
                        .build()
                        .toByteString());
        if (cutPosition != null) {
            chunk.setCutPosition(cutPosition);
        }
        GroupEntry.Builder entry = GroupEntry.newBuilder().setGroupId("mailbox").setClientPosition(clientPosition);
        Repository repository = new Repository(new MemoryStore());
        PackWriter packs = new PackWriter(repository);
        packs.writeChunk(entry, chunk.build());
        packs.flushPack();

        assertThat(BackedUpGroups.markIfUnwritten(repository, entry.build()).getIsUnwritten())
                .isEqualTo(isUnwritten);
    }

    /** After reads had given the group position 1, release 0.6.0 recorded a call without writes at position 2. */
    @Test
    @KnownBug(name = "restore_empties_group_created_by_read", failure = "is_unwritten of the entry")
    void recognizesAGroupThatAnsweredACallAfterThePositionOfAnEarlierRead() {
        recognizesAGroupWhosePositionsAreThoseOfReads(2, /* isRefusal= */ false, /* isUnwritten= */ true);
    }

    @ParameterizedTest
    @CsvSource({"0, false, true", "1, true, true", "1, false, false" // Writes, although the hidden entries are as many
    })
    void recognizesAGroupWhosePositionsAreThoseOfReads(long position, boolean isRefusal, boolean isUnwritten) {
        GroupChunk.Builder chunk = GroupChunk.newBuilder()
                .setStoredState(UnknownFieldSet.newBuilder()
                        .addField(
                                72,
                                UnknownFieldSet.Field.newBuilder().addVarint(2).build())
                        .build()
                        .toByteString());
        for (int index = 0; index < 2; index++) {
            Response.Builder record = Response.newBuilder().setPosition(position);
            if (isRefusal) {
                record.getErrorBuilder().setIsRetryable(true);
            }
            chunk.addTransactionRowsBuilder().setValue(record.build().toByteString());
        }
        GroupEntry.Builder entry = GroupEntry.newBuilder()
                .setGroupId("mailbox")
                .setClientPosition(1)
                .setHistoryId(7);
        Repository repository = new Repository(new MemoryStore());
        PackWriter packs = new PackWriter(repository);
        packs.writeChunk(entry, chunk.build());
        packs.flushPack();

        assertThat(BackedUpGroups.markIfUnwritten(repository, entry.build()).getIsUnwritten())
                .as("is_unwritten of the entry")
                .isEqualTo(isUnwritten);
    }
}
