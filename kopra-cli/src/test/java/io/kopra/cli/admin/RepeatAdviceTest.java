package io.kopra.cli.admin;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.ShardMap;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RepeatAdviceTest {
    @Test
    void unknownOutcomeGivesOnlyTheAdviceOfItsCommand() {
        // No member runs, so no request is sent, and the timeout has passed after the first attempt.
        MembershipAdmin admin = new MembershipAdmin(null, Duration.ofNanos(-1));
        var view = new MembershipAdmin.View(ShardMap.getDefaultInstance(), Map.of());

        assertThatThrownBy(() -> admin.submitChange(view, MembershipChange.newBuilder(), "repeat it only with --to 2"))
                .hasMessageContainingAll("OUTCOME_UNKNOWN", "repeat it only with --to 2")
                .hasMessageNotContaining("safe");
    }
}
