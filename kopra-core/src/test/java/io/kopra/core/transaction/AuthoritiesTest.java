package io.kopra.core.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.proto.Authority;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuthoritiesTest {
    @ParameterizedTest
    @CsvSource({
        "tenant1,tenant1,true",
        "tenant1,tenant1/bob,true",
        "tenant1,tenant10/bob,false",
        "tenant1,tenant1-eu/bob,false",
        "mail/ann,mail/ann.lee,false",
        "tenant1/,tenant1/bob,true",
        "tenant1/,tenant1,false",
        "app:,app:bob,true",
        "app-,app-1,true",
        "josé,josée/inbox,false",
        "'',any,true",
        "kopra,kopra/shard-map,false"
    })
    void matchesAPrefixOnlyUpToASeparator(String prefix, String groupId, boolean isExpected) {
        assertThat(Authorities.hasAccess(
                        Authority.newBuilder().setGroupPrefix(prefix).build(), groupId))
                .isEqualTo(isExpected);
    }
}
