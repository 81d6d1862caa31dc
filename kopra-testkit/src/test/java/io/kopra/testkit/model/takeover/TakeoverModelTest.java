package io.kopra.testkit.model.takeover;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.testkit.model.ModelSearch;
import io.kopra.testkit.model.takeover.TakeoverModel.Ballot;
import io.kopra.testkit.model.takeover.TakeoverModel.Scope;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class TakeoverModelTest {
    private static final Ballot HOME = new Ballot(1, 0, 0);
    private static final Ballot TAKEOVER = new Ballot(1, 0, 1);
    private static final Ballot HAND_BACK = new Ballot(1, 0, 2);
    private static final Ballot RIVAL = new Ballot(1, 2, 0);
    private static final Scope QUICK_SCOPE = new Scope(3, List.of(HOME, TAKEOVER, RIVAL), 1, true, 0);

    @Test
    void keepsInvariantsInEveryStateOfTheQuickScope() {
        assertNoCounterexample(QUICK_SCOPE);
    }

    @ParameterizedTest
    @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
    void findsCounterexampleForEachDefect(Defect defect) {
        Scope scope =
                defect == Defect.COPY_OMITS_TERM ? new Scope(3, List.of(HOME, TAKEOVER), 1, false, 1) : QUICK_SCOPE;

        assertThat(ModelSearch.searchStates(new TakeoverModel(scope, defect)).counterexample())
                .containsAnyOf("agreement", "stale read");
    }

    /** Takes about 15 minutes, and up to 12 GB of heap. */
    @ParameterizedTest
    @MethodSource("listLargeScopes")
    @EnabledIfSystemProperty(named = "kopra.largeModels", matches = "true")
    void keepsInvariantsInEveryStateOfALargeScope(Scope scope) {
        assertNoCounterexample(scope);
    }

    static List<Scope> listLargeScopes() {
        return List.of(
                new Scope(3, List.of(HOME, TAKEOVER, RIVAL), 2, true, 0),
                new Scope(3, List.of(HOME, TAKEOVER, RIVAL), 1, true, 1),
                new Scope(3, List.of(HOME, TAKEOVER, HAND_BACK), 1, false, 1),
                new Scope(3, List.of(HOME, RIVAL, new Ballot(2, 0, 0), new Ballot(2, 0, 1)), 1, false, 0),
                new Scope(3, List.of(HOME, TAKEOVER, HAND_BACK, RIVAL), 1, false, 0),
                new Scope(3, List.of(HOME, TAKEOVER, HAND_BACK), 1, true, 0),
                new Scope(5, List.of(HOME, TAKEOVER), 1, true, 0));
    }

    private static void assertNoCounterexample(Scope scope) {
        ModelSearch.Result result = ModelSearch.searchStates(new TakeoverModel(scope, Defect.NONE));
        assertThat(result.counterexample()).isNull();
        assertThat(result.stateCount()).isGreaterThan(10_000);
    }
}
