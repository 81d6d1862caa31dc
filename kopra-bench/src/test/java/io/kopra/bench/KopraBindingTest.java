package io.kopra.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.bench.ycsb.KopraBinding;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import site.ycsb.ByteIterator;
import site.ycsb.Status;
import site.ycsb.StringByteIterator;

@Tag("slow")
class KopraBindingTest {
    @Test
    void updatesOneFieldAndDeletesRecord(@TempDir Path directory) throws Exception {
        try (SingleNodeCluster cluster = new SingleNodeCluster(directory)) {
            KopraBinding binding = new KopraBinding();
            binding.getProperties().setProperty("kopra.config", cluster.configFile.toString());
            binding.init();
            binding.insert("table", "user1", StringByteIterator.getByteIteratorMap(Map.of("f0", "old", "f1", "kept")));
            binding.update("table", "user1", StringByteIterator.getByteIteratorMap(Map.of("f0", "new")));

            Map<String, ByteIterator> record = new HashMap<>();
            assertThat(binding.read("table", "user1", null, record)).isEqualTo(Status.OK);
            assertThat(StringByteIterator.getStringMap(record)).isEqualTo(Map.of("f0", "new", "f1", "kept"));
            assertThat(binding.delete("table", "user1")).isEqualTo(Status.OK);
            assertThat(binding.read("table", "user1", null, record)).isEqualTo(Status.NOT_FOUND);
            binding.cleanup();
        }
    }
}
