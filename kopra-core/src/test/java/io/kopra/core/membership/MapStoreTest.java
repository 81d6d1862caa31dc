package io.kopra.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.wire.MapEncoding;
import org.junit.jupiter.api.Test;

class MapStoreTest {
    private static final ShardMap CURRENT_MAP =
            ShardMap.newBuilder().setClusterId("cluster").setVersion(3).build();

    @Test
    void ignoresAStoredValueThatIsNoMapOfTheCluster() {
        ShardMap foreignMap =
                ShardMap.newBuilder().setClusterId("other").setVersion(9).build();

        assertThat(parseVersion(ByteString.copyFromUtf8("hello"))).isZero();
        assertThat(parseVersion(foreignMap.toByteString())).isZero();
        assertThat(parseVersion(CURRENT_MAP.toByteString())).isEqualTo(3);
        assertThat(parseVersion(MapEncoding.encodeMap(CURRENT_MAP))).isEqualTo(3);
    }

    private static long parseVersion(ByteString value) {
        return MapStore.parseMap(value, CURRENT_MAP).getVersion();
    }
}
