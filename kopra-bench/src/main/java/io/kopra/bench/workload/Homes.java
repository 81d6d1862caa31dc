package io.kopra.bench.workload;

import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The distribution of the groups' homes over the sites. */
public sealed interface Homes {
    /** Gives {@code largeSiteName}, unless it is null, the fraction {@code largeSiteShare} of the groups. */
    static Homes createDistribution(List<String> siteNames, @Nullable String largeSiteName, double largeSiteShare) {
        if (largeSiteName == null) {
            return new Even(siteNames.size());
        }
        if (!siteNames.contains(largeSiteName)) {
            throw new IllegalArgumentException(
                    "--large-site must be one of %s, but is %s".formatted(siteNames, largeSiteName));
        }
        return new Uneven(siteNames.size(), siteNames.indexOf(largeSiteName), largeSiteShare);
    }

    int siteCount();

    /** Returns a site index that depends only on {@code slot}, which is not negative. */
    int getHome(int slot);

    record Even(int siteCount) implements Homes {
        @Override
        public int getHome(int slot) {
            return slot % siteCount;
        }
    }

    record Uneven(int siteCount, int largeSite, double largeSiteShare) implements Homes {
        @Override
        public int getHome(int slot) {
            SplittableRandom random = new SplittableRandom(slot);
            return siteCount == 1 || random.nextDouble() < largeSiteShare
                    ? largeSite
                    : (largeSite + random.nextInt(1, siteCount)) % siteCount;
        }
    }
}
