package io.kopra.cli.campaign;

import com.google.common.collect.ImmutableList;
import java.util.EnumSet;

/** The faults of a campaign. The transient ones last up to a few seconds, and overlap all others. */
enum FaultKind {
    /** SIGKILL of one node. */
    KILL,
    /** SIGKILL of every node of one site or more. */
    KILL_SITES,
    KILL_ALL,
    /** SIGKILL of one node, several or all, which also lose their sync watermarks as in a reboot. */
    REBOOT,
    /** SIGKILL of the leader of a busy group, and then of its successor. */
    KILL_LEADERS,
    /** SIGSTOP of one node or two. */
    PAUSE,
    /** SIGSTOP of the leader of a busy group. */
    PAUSE_LEADER,
    /** Cuts off the site that leads a busy group. */
    ISOLATE_LEADER,
    /** Splits the sites into two or three sides. */
    PARTITION,
    /** Cuts the links between two sets of sites, which both reach the other sites. */
    PARTIAL_PARTITION,
    ONE_WAY_PARTITION,
    /** Another partition, or none, about every second. */
    FLAPPING_PARTITION,
    /** Deletes the data directory of a node, or of two. */
    WIPE_DISK,
    /** Replaces a data directory with an earlier copy. */
    ROLL_BACK_DISK,
    /** Inverts a bit in the last WAL frame of a killed node. */
    DAMAGE_LAST_FRAME,
    /** Adds, drains or decommissions a node. */
    MEMBERSHIP_CHANGE;

    static final ImmutableList<FaultKind> TRANSIENT_KINDS =
            ImmutableList.copyOf(EnumSet.range(KILL, FLAPPING_PARTITION));
}
