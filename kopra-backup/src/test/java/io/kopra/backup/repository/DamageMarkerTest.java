package io.kopra.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.ChunkExtent;
import io.kopra.api.proto.PackRecord;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamageMarkerTest {
    private static final long PACK_ID = 7;

    /** The pack is stored as it was written, so only the marker records that a chunk fails its own checksum. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damageStaysRecordedBesideAReadError(boolean isReadErrorFirst) {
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
        MemoryStore store = new MemoryStore();
        store.putObject(packName, ByteString.copyFrom(content));
        Repository repository = new Repository(store);
        Repository failing = new Repository(new FailingStore(store, _ -> false, packName::equals));

        for (Repository reader : isReadErrorFirst ? List.of(failing, repository) : List.of(repository, failing)) {
            assertThatThrownBy(() -> reader.readFrames(extents)).hasMessageContaining(packName);
        }

        assertThat(repository.clearReadError(pack)).isFalse();
        assertThat(store.listNames(Repository.DAMAGED)).hasSize(1);
    }

    @Test
    void damageStaysRecordedIfItIsFoundJustBeforeTheMarkerOfAReadError() {
        MemoryStore store = new MemoryStore();
        Repository repository = new Repository(store);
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
