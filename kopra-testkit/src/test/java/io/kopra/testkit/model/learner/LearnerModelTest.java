package io.kopra.testkit.model.learner;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.testkit.model.ModelSearch;
import io.kopra.testkit.model.learner.LearnerModel.Scope;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("slow")
class LearnerModelTest {
    @SuppressWarnings("ImmutableEnumChecker") // Scope is a record of primitives.
    enum QuickScope {
        ONE_LOSS(new Scope(1, 1, 1, 1, false, false)),
        TWO_LOSSES(new Scope(1, 1, 0, 2, false, false)),
        TWO_POSITIONS(new Scope(1, 2, 0, 1, false, false)),
        LEASE_AND_RECOVERY(new Scope(1, 1, 1, 1, true, true));

        final Scope scope;

        QuickScope(Scope scope) {
            this.scope = scope;
        }
    }

    @ParameterizedTest
    @EnumSource(names = "ONE_LOSS", mode = EnumSource.Mode.EXCLUDE)
    void keepsInvariantsWithAllRules(QuickScope quickScope) {
        assertNoCounterexample(quickScope.scope, Variant.ALL_RULES);
    }

    @ParameterizedTest
    @MethodSource("listSafeVariants")
    void keepsInvariantsInEachSafeVariant(Variant variant) {
        assertNoCounterexample(QuickScope.ONE_LOSS.scope, variant);
    }

    @ParameterizedTest
    @CsvSource({
        "NO_FORWARDING, ONE_LOSS, NO_SECOND_COPY",
        "LAG_MEASURED_IN_SITE, ONE_LOSS, NO_SECOND_COPY",
        "TRIMS_DURING_CUTOVER, ONE_LOSS, NO_SECOND_COPY",
        "LISTING_REPLACES_COMMITS, ONE_LOSS, NO_SECOND_COPY",
        "CUTOVER_WITHOUT_LISTING, ONE_LOSS, AGREEMENT",
        "CUTOVER_OMITS_PROMISES, ONE_LOSS, AGREEMENT",
        "CUTOVER_WITHOUT_LEASE_WAIT, LEASE_AND_RECOVERY, CURRENT_READS",
        "SNAPSHOT_POSITION_IS_STABLE, LEASE_AND_RECOVERY, RECOVERABLE_ROWS",
        "LEARNER_COPIES_ACCEPTED_BALLOT, ONE_LOSS, DURABILITY",
        "LEARNER_COUNTS_IN_LISTING, ONE_LOSS, DURABILITY",
        "RETAINED_COPY_COUNTS_IN_LISTING, ONE_LOSS, DURABILITY",
        "MOVE_VOTES_AND_RELEASES_WITHOUT_ROWS, ONE_LOSS, RECOVERABLE_ROWS",
        "RECOVERY_KEEPS_LEARNER, LEASE_AND_RECOVERY, CORRECT_ROWS",
        "RECOVERY_COMPARES_POSITIONS, LEASE_AND_RECOVERY, CORRECT_ROWS",
        "EVALUATES_WITHOUT_ROWS, ONE_LOSS, READS_HAVE_ROWS",
        "READS_WITHOUT_ROWS, ONE_LOSS, READS_HAVE_ROWS",
        "STABLE_POSITION_IGNORES_ROWS, TWO_POSITIONS, RECOVERABLE_ROWS",
        "STATUS_IGNORES_ROWS, TWO_LOSSES, RECOVERABLE_ROWS",
        "FETCHES_ROWS_BELOW_STABLE_POSITION, ONE_LOSS, CORRECT_ROWS"
    })
    void findsCounterexampleForEachFaultyVariant(Variant variant, QuickScope quickScope, Invariant invariant) {
        LearnerModel model = new LearnerModel(quickScope.scope, variant, List.of(invariant));

        assertThat(ModelSearch.searchStates(model).counterexample()).startsWith(invariant.name());
    }

    /** Takes minutes; journal/learner-model.md has the state counts. */
    @ParameterizedTest
    @MethodSource("listSafeVariants")
    @EnabledIfSystemProperty(named = "kopra.largeModels", matches = "true")
    void keepsInvariantsInLargeScopes(Variant variant) {
        assertNoCounterexample(new Scope(1, 2, 1, 2, false, false), variant);
        assertNoCounterexample(new Scope(1, 1, 2, 1, false, false), variant);
        assertNoCounterexample(new Scope(0, 1, 1, 2, true, true), variant);
    }

    static List<Variant> listSafeVariants() {
        return List.of(
                Variant.ALL_RULES,
                Variant.ELECTED_WITHOUT_ROWS,
                Variant.MOVE_VOTES_WITHOUT_ROWS,
                Variant.RELEASE_IGNORES_ROWS,
                Variant.RELEASE_IGNORES_OTHER_SITES);
    }

    private static void assertNoCounterexample(Scope scope, Variant variant) {
        ModelSearch.Result result =
                ModelSearch.searchStates(new LearnerModel(scope, variant, List.of(Invariant.values())));
        assertThat(result.counterexample()).isNull();
        assertThat(result.stateCount()).isGreaterThan(10_000);
    }
}
