package io.kopra.testkit.simulation.check;

/** The grants that one voter had issued by some moment. */
interface UsableGrants {
    /** Returns whether {@code holderSite} can use one now: any if it is in {@code readerSites}, or else as a substitute for one of those. */
    boolean canUseGrant(int holderSite, int readerSites);
}
