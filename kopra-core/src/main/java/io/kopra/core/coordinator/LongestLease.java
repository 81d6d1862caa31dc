package io.kopra.core.coordinator;

import io.kopra.core.clock.ClusterClocks;
import io.kopra.core.clock.ConfirmedCountdown;
import io.kopra.core.runtime.NodeRuntime;

/**
 * Lowers the stored duration of the longest lease to the present setting, once no longer grant can be in use. A joining member
 * takes that value for the grants of the member that it replaces, so the peers' settings count too.
 */
public final class LongestLease {
    private final NodeRuntime runtime;
    private final LeaseHolder leases;
    private final PeerRecords peerRecords;
    private final ConfirmedCountdown longGrants;
    private boolean isCounting;

    public LongestLease(NodeRuntime runtime, ClusterClocks clocks, LeaseHolder leases, PeerRecords peerRecords) {
        this.runtime = runtime;
        this.leases = leases;
        this.peerRecords = peerRecords;
        longGrants = clocks.createCountdown();
    }

    public void runTick() {
        long leaseNanos = runtime.intervals().leaseNanos();
        if (peerRecords.getMaxLeaseNanos() <= leaseNanos
                || !leases.areLatestGrantsWithin(runtime.intervals().getGrantNanos())) {
            isCounting = false;
        } else if (!isCounting) {
            isCounting = true;
            longGrants.restartCountdown(peerRecords.getMaxLeaseNanos());
        } else if (longGrants.measureLeftNanos() == 0) {
            peerRecords.lowerMaxLeaseNanos(leaseNanos);
        }
    }
}
