package io.kopra.server.rpc;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.api.KopraException;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.Replacement;
import io.kopra.api.proto.ShardMap;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemberAddressTest {
    @Test
    void refusesEachChangeWithAnAddressThatCannotBeDialed() {
        Member member = Member.newBuilder().setAddress("host:65536").build();
        for (MembershipChange.Builder change : List.of(
                MembershipChange.newBuilder().setAdd(member),
                MembershipChange.newBuilder().setSetAddress(member),
                MembershipChange.newBuilder().setSelectMap(ShardMap.newBuilder().addMembers(member)),
                MembershipChange.newBuilder()
                        .setReplace(Replacement.newBuilder().setNewAddress(member.getAddress())))) {
            assertThatThrownBy(() -> AdminService.requireValidAddresses(change.build()))
                    .isInstanceOf(KopraException.class)
                    .hasMessageContaining("host:65536");
        }
    }
}
