package io.kopra.cli.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReachabilityTest {
    private static final List<String> SITES = List.of("a", "b", "c", "d", "e");

    @Test
    void findsMinoritySideOfSymmetricAndOneWayPartition() {
        List<List<String>> sides = List.of(List.of("a", "b"), List.of("c", "d", "e"));
        assertThat(listSitesWithoutMajority(SITES, sides, false)).containsExactly("a", "b");
        assertThat(listSitesWithoutMajority(SITES, sides, true)).containsExactly("a", "b");
    }

    @Test
    void countsRelayOnlyWhileItIsLive() {
        List<List<String>> sides = List.of(List.of("a", "b"), List.of("c", "d"));
        assertThat(listSitesWithoutMajority(SITES, sides, false)).isEmpty();
        assertThat(listSitesWithoutMajority(SITES.subList(0, 4), sides, false)).containsExactly("a", "b", "c", "d");
    }

    @Test
    void letsClientsOfDeadSitesFailOver() {
        assertThat(listSitesWithoutMajority(SITES.subList(0, 3), List.of(), false))
                .isEmpty();
        assertThat(listSitesWithoutMajority(SITES.subList(0, 2), List.of(), false))
                .isEqualTo(SITES);
    }

    private static List<String> listSitesWithoutMajority(
            List<String> liveSites, List<List<String>> sides, boolean isOneWay) {
        Reachability reachability = new Reachability(SITES, Set.copyOf(liveSites), sides, isOneWay);
        return SITES.stream()
                .filter(site -> !reachability.mayReachMajority(site))
                .toList();
    }
}
