package io.kopra.core.paxos;

import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.SetPlacement;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.coordinator.LeaseHolder;
import io.kopra.core.coordinator.Successors;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.NodeSettings;
import io.kopra.core.model.Placements;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.Placement;
import io.kopra.core.replica.Activity;
import io.kopra.core.replica.Replica;
import io.kopra.core.runtime.NodeRuntime;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Decides the placement of a group's next entry. Any placement is safe; the choice affects only speed and space. */
public final class PlacementPolicy {
    /** A full site becomes a reader after this many reads within the window, and stops after a window with none. */
    private static final int READER_THRESHOLD = 32;

    private static final int READ_WINDOW_LEASES = 5;

    private final NodeRuntime runtime;
    private final Topology topology;
    private final LeaseHolder leases;
    private final Successors successors;

    public PlacementPolicy(NodeRuntime runtime, Topology topology, LeaseHolder leases, Successors successors) {
        this.runtime = runtime;
        this.topology = topology;
        this.leases = leases;
        this.successors = successors;
    }

    /** Counts a read from another site. Returns true when the site has read so often that it should be a reader. */
    public boolean countForwardedRead(Replica replica, int site) {
        Placement placement = replica.getLatestPlacement();
        if (!SiteSets.contains(placement.getFullSites() & ~placement.getReaderSites(), site)) {
            return false;
        }
        Activity activity = replica.getActivity();
        if (activity.forwardedReadCounts == null || isBeforeWindow(activity.readWindowStartNanos)) {
            activity.forwardedReadCounts = new int[topology.getSiteCount()];
            activity.readWindowStartNanos = runtime.getNowNanos();
        }
        return ++activity.forwardedReadCounts[site] == READER_THRESHOLD;
    }

    /** Notes that the reader at {@code site} has served a read. */
    public void recordLocalRead(Replica replica, int site) {
        getLastLocalReadNanos(replica)[site] = runtime.getNowNanos();
    }

    /** Returns the placement of a new group. Its home is {@code homeSiteName} if that is a storage site, and otherwise this site. */
    public Placement chooseFirstPlacement(Replica replica, VoterSet voters, String homeSiteName) {
        int homeSite = !homeSiteName.isEmpty()
                        && topology.listSiteNames(topology.getStorageSites()).contains(homeSiteName)
                ? findStorageSite(homeSiteName)
                : topology.getSite();
        return createPlacement(replica, voters, homeSite, chooseFullSites(replica, voters, homeSite));
    }

    /** Returns the placement for the next entry of a group that this node leads. */
    public Placement choosePlacement(Replica replica, VoterSet voters) {
        Placement current = replica.getLatestPlacement();
        if (!Placements.isAssigned(current)) {
            return chooseFirstPlacement(replica, voters, "");
        }
        int promotedSites = choosePromotedSites(replica, voters, current);
        int readerSites = chooseReaderSites(replica, voters, current);
        int successorSites = chooseSuccessorSites(replica, voters, current);
        if (promotedSites == current.getPromotedSites()
                && readerSites == current.getReaderSites()
                && successorSites == current.getSuccessorSites()) {
            return current;
        }
        Placement.Builder placement = current.toBuilder()
                .setReaderSites(readerSites & (current.getFullSites() | promotedSites))
                .setSuccessorSites(successorSites);
        if (promotedSites != current.getPromotedSites()) {
            placement.setPromotedSites(promotedSites).setReplicaChangePosition(replica.getLastPosition() + 1);
        }
        return placement.build();
    }

    /**
     * Returns the placement that {@code request} asks for.
     *
     * @throws KopraException if it names an unknown or witness-only site, or too few
     */
    public Placement resolvePlacement(Replica replica, VoterSet voters, SetPlacement request) {
        int homeSite = findStorageSite(request.getHomeSite());
        int fullSites = request.getFullSitesCount() == 0 ? chooseFullSites(replica, voters, homeSite) : 0;
        for (String name : request.getFullSitesList()) {
            fullSites |= SiteSets.of(findStorageSite(name));
        }
        if (!SiteSets.contains(fullSites, homeSite) || SiteSets.countSites(fullSites) < voters.getMajority()) {
            throw new KopraException(
                    ErrorCode.INVALID_REQUEST,
                    "full_sites %s must include home_site %s and at least %d sites"
                            .formatted(request.getFullSitesList(), request.getHomeSite(), voters.getMajority()));
        }
        return createPlacement(replica, voters, homeSite, fullSites);
    }

    private int findStorageSite(String name) {
        for (int site = 0; site < topology.getSiteCount(); site++) {
            if (topology.getSiteName(site).equals(name)) {
                if (!SiteSets.contains(topology.getStorageSites(), site)) {
                    throw new KopraException(ErrorCode.INVALID_REQUEST, "Site %s is witness-only".formatted(name));
                }
                return site;
            }
        }
        throw new KopraException(ErrorCode.INVALID_REQUEST, "The cluster has no site named \"%s\"".formatted(name));
    }

    private Placement createPlacement(Replica replica, VoterSet voters, int homeSite, int fullSites) {
        Placement.Builder placement = Placement.newBuilder()
                .setHomeSite(homeSite)
                .setFullSites(fullSites)
                .setReplicaChangePosition(replica.getLastPosition() + 1);
        return placement
                .setReaderSites(chooseReaderSites(replica, voters, placement.build()))
                .setSuccessorSites(chooseSuccessorSites(replica, voters, placement.build()))
                .build();
    }

    /** Prefers live sites, so that a new group's entries become stable. */
    private int chooseFullSites(Replica replica, VoterSet voters, int homeSite) {
        return successors.chooseFullSites(voters, replica.getShard(), homeSite, voters.getLiveSites());
    }

    /** Promotes witnesses while too few full sites are up, and demotes them when all are back and caught up. */
    private int choosePromotedSites(Replica replica, VoterSet voters, Placement placement) {
        int liveSites = voters.getLiveSites();
        int promotedSites = placement.getPromotedSites();
        long bypassEndNanos = replica.getActivity().bypassEndNanos;
        if (bypassEndNanos != Long.MIN_VALUE && runtime.getNowNanos() < bypassEndNanos) {
            return promotedSites | chooseWritableWitnesses(voters, placement);
        }
        if ((placement.getFullSites() & ~liveSites) == 0) {
            return promotedSites != 0
                            && (placement.getFullSites() & ~voters.getWritableSites(false)) == 0
                            && (placement.getFullSites() & voters.getStandbySites(replica.getShard())) == 0
                            && !isKnownToLag(replica, placement.getFullSites())
                    ? 0
                    : promotedSites;
        }
        int recentSites = findRecentSites(runtime, voters);
        int rowSites = Placements.getRowSites(placement);
        int candidates = liveSites & topology.getStorageSites() & ~rowSites;
        if (candidates == 0 && retainsDeletedEntries(replica)) {
            // A witness-only site already logs every entry since the deletion, so the rows add no value that it lacks.
            candidates = liveSites & ~rowSites;
        }
        if (SiteSets.countSites(rowSites & recentSites) < voters.getMajority() && candidates != 0) {
            promotedSites |= SiteSets.of(voters.findNearestSite(topology.getSite(), candidates));
        }
        return promotedSites;
    }

    /** Below cluster version 3, a joining member of a witness-only site would not copy the rows of its demoted predecessor. */
    private boolean retainsDeletedEntries(Replica replica) {
        return replica.getState().getLastDeletion().getLogPosition() > replica.getStablePosition()
                && runtime.clusterVersion().isAtLeast(ClusterVersions.RELEASE_0_7);
    }

    /** Returns the sites that have been live within the promotion delay. */
    static int findRecentSites(NodeRuntime runtime, VoterSet voters) {
        long cutoffNanos = runtime.getNowNanos()
                - runtime.settings().timing().promotionDelay().toNanos();
        return voters.selectMemberSites(peer -> peer.getLastUnsuspectedNanos() > cutoffNanos);
    }

    /** Returns the witnesses that complete a majority of row sites with free disk space, or 0 if there are too few. */
    private int chooseWritableWitnesses(VoterSet voters, Placement placement) {
        int writableSites = voters.getWritableSites(runtime.isDiskFull()) & topology.getStorageSites();
        int rowSites = Placements.getRowSites(placement) & writableSites;
        int chosenSites = 0;
        while (SiteSets.countSites(writableSites) >= voters.getMajority()
                && SiteSets.countSites(rowSites | chosenSites) < voters.getMajority()) {
            chosenSites |=
                    SiteSets.of(voters.findNearestSite(topology.getSite(), writableSites & ~rowSites & ~chosenSites));
        }
        return chosenSites;
    }

    /**
     * A rarely written group has no reports on the heap, and is demoted without them. That is safe, because a demoted site keeps
     * its rows until the change is stable.
     */
    private static boolean isKnownToLag(Replica replica, int sites) {
        long[] appliedPositions = replica.getActivity().appliedPositions;
        return appliedPositions != null
                && IntStream.range(0, appliedPositions.length)
                        .anyMatch(site -> SiteSets.contains(sites, site)
                                && appliedPositions[site] < Math.max(1, replica.getStablePosition()));
    }

    /** Returns the full sites other than the home, so that load can choose among them with no change to the group. */
    private static int chooseSuccessorSites(Replica replica, VoterSet voters, Placement placement) {
        int otherSites = SiteSets.remove(placement.getFullSites(), placement.getHomeSite());
        int keptSites = keepsFailedSites(replica, placement) ? placement.getSuccessorSites() : 0;
        return keptSites == otherSites
                ? keptSites
                : otherSites & (keptSites | (voters.getLiveSites() & ~voters.getStandbyPeerSites(replica.getShard())));
    }

    /** Returns whether a full site that has failed lacks so few entries that listing each of them costs little. */
    private static boolean keepsFailedSites(Replica replica, Placement placement) {
        return placement.getPromotedSites() == 0
                && replica.getLastPosition() - replica.getStablePosition() < Placements.MAX_LISTED_ENTRIES;
    }

    private int chooseReaderSites(Replica replica, VoterSet voters, Placement placement) {
        if (runtime.settings().readPolicy() == NodeSettings.ReadPolicy.QUORUM || isContested(replica)) {
            return 0;
        }
        // A substitute reads under the home's role, so that the home finds the placement unchanged when it returns.
        boolean isSubstitute = SiteSets.contains(placement.getSuccessorSites(), topology.getSite())
                && SiteSets.contains(placement.getReaderSites() & leases.getSubstitutedSites(), placement.getHomeSite())
                && keepsFailedSites(replica, placement);
        int readerSites = SiteSets.of(isSubstitute ? placement.getHomeSite() : topology.getSite());
        Activity activity = replica.getActivity();
        int[] readCounts = activity.forwardedReadCounts;
        if (readCounts != null || (placement.getReaderSites() & ~readerSites) != 0) {
            int liveSites = SiteSets.remove(voters.getLiveSites(), topology.getSite())
                    & ~voters.getStandbySites(replica.getShard());
            for (int site = 0; site < voters.getSiteCount(); site++) {
                if (SiteSets.contains(liveSites, site) && isFrequentReader(replica, placement, site)) {
                    readerSites |= SiteSets.of(site);
                }
            }
        }
        return readerSites & Placements.getRowSites(placement);
    }

    /** Candidates that cannot hear each other would each wait for the other's leases, and be displaced meanwhile. */
    private static boolean isContested(Replica replica) {
        Activity activity = replica.getActivity();
        return activity.electionCount > 1 && activity.electionCommitPosition == replica.getCommitPosition();
    }

    private boolean isFrequentReader(Replica replica, Placement placement, int site) {
        if (SiteSets.contains(placement.getReaderSites(), site)) {
            return !isBeforeWindow(getLastLocalReadNanos(replica)[site]);
        }
        Activity activity = replica.getActivity();
        int[] readCounts = activity.forwardedReadCounts;
        if (readCounts == null
                || readCounts[site] < READER_THRESHOLD
                || isBeforeWindow(activity.readWindowStartNanos)) {
            return false;
        }
        recordLocalRead(replica, site);
        return true;
    }

    /** A leader that knows nothing of a reader yet gives it one window to report a read. */
    private long[] getLastLocalReadNanos(Replica replica) {
        Activity activity = replica.getActivity();
        if (activity.lastLocalReadNanos == null) {
            activity.lastLocalReadNanos = new long[topology.getSiteCount()];
            Arrays.fill(activity.lastLocalReadNanos, runtime.getNowNanos());
        }
        return activity.lastLocalReadNanos;
    }

    private boolean isBeforeWindow(long timeNanos) {
        return runtime.getNowNanos() - timeNanos
                > READ_WINDOW_LEASES * runtime.intervals().leaseNanos();
    }
}
