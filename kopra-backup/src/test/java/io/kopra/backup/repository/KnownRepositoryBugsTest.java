package io.kopra.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.ChunkExtent;
import io.kopra.api.proto.PackRecord;
import io.kopra.junit.KnownBug;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** The open bugs of a repository's markers. */
class KnownRepositoryBugsTest {
    private static final long PACK_ID = 7;

    private final MemoryStore store = new MemoryStore();
    private final Repository repository = new Repository(store);

    @Test
    @KnownBug(name = "damage_marker_race", failure = "the clearing of the marker")
    void damageStaysRecordedIfItIsFoundJustBeforeTheMarkerOfAReadError() {
        byte[] content = {1, 2, 3};
        PackRecord pack = PackRecord.newBuilder()
                .setPackId(PACK_ID)
                .setSizeBytes(content.length)
                .setChecksum(Frames.computeChecksum(content))
                .build();
        List<ChunkExtent> extents = List.of(ChunkExtent.newBuilder()
                .setPackId(PACK_ID)
                .setLength(content.length)
                .setChecksum(pack.getChecksum() + 1)
                .build());
        String packName = Repository.formatPackName(PACK_ID);
        store.putObject(packName, ByteString.copyFrom(content));
        Predicate<String> findDamageBeforeWrite = _ -> {
            assertThatThrownBy(() -> repository.readFrames(extents)).hasMessageContaining("checksum mismatch");
            return false;
        };
        Repository failingRepository = new Repository(new FailingStore(store, findDamageBeforeWrite, packName::equals));

        assertThatThrownBy(() -> failingRepository.readFrames(extents)).hasMessageContaining("is unreadable");

        assertThat(repository.clearReadError(pack))
                .as("the clearing of the marker")
                .isFalse();
    }
}
