package io.kopra.testkit.simulation.fault;

import io.kopra.core.proto.GroupMessage;
import io.kopra.core.proto.MembershipMessage;
import io.kopra.core.wire.ReplicaMessage;
import io.kopra.testkit.simulation.cluster.LinkRule;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.SeededRandom;
import io.kopra.testkit.simulation.cluster.SimulatedCluster;
import io.kopra.testkit.simulation.cluster.Transmission;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** One injected fault: it draws its victims, and collects the actions that undo it. */
public final class Fault {
    final SimulatedCluster cluster;
    final SeededRandom random;
    boolean affectsMembers;
    private final String name;
    private final List<Runnable> undoActions = new ArrayList<>();
    private boolean isActive = true;
    private boolean lastsToEndOfPhase;

    Fault(SimulatedCluster cluster, SeededRandom random, String name) {
        this.cluster = cluster;
        this.random = random;
        this.name = name;
    }

    /** For a fault that needs others to happen while it lasts. */
    void extendToEndOfPhase() {
        lastsToEndOfPhase = true;
    }

    void scheduleEnd() {
        if (!lastsToEndOfPhase) {
            scheduleAfter(
                    random.drawChance(0.3) ? drawDurationNanos(0.01, 1) : drawDurationNanos(0.5, 6), this::endFault);
        }
    }

    /** Returns a part of this fault that can end earlier. */
    Fault createPart() {
        Fault part = new Fault(cluster, random, name + " part");
        addUndoAction(() -> {
            part.endFault();
            affectsMembers |= part.affectsMembers;
        });
        return part;
    }

    void addUndoAction(Runnable action) {
        undoActions.add(action);
    }

    void addRule(LinkRule rule) {
        addUndoAction(cluster.getNetwork().addRule(rule));
    }

    void endFault() {
        if (isActive) {
            isActive = false;
            reportNotice("ends");
            undoActions.forEach(Runnable::run);
        }
    }

    void reportNotice(Object details) {
        cluster.getObserver().onNotice(name + " " + details);
    }

    /** Runs {@code action} after the delay, unless the fault has ended by then. */
    void scheduleAfter(long delayNanos, Runnable action) {
        cluster.getScheduler().scheduleAfter(delayNanos, whileActive(action));
    }

    /** Runs {@code action} within the next few steps of {@code machine}, unless the fault has ended by then. */
    void interruptMachine(Machine machine, Runnable action) {
        machine.interruptAfterSteps(random.nextInt(12), whileActive(action));
    }

    /** Passes the next machine that sends a message of a randomly chosen kind to {@code action}. */
    void awaitSender(Consumer<Machine> action) {
        Enum<?> kind = random.drawElement(List.<Enum<?>>of(
                GroupMessage.KindCase.PREPARE,
                GroupMessage.KindCase.PROMISE,
                ReplicaMessage.Kind.ACCEPT,
                ReplicaMessage.Kind.ACCEPTED,
                ReplicaMessage.Kind.COMMITTED,
                MembershipMessage.KindCase.COPY_REQUEST,
                GroupMessage.KindCase.LEARN));
        awaitSender(kind, action);
    }

    void awaitSender(Enum<?> kind, Consumer<Machine> action) {
        addRule(new LinkRule() {
            private boolean hasFired;

            @Override
            public void applyRule(Transmission transmission) {
                if (!hasFired
                        && (transmission.containsGroupMessage(kind)
                                || transmission.listMembershipMessages().stream()
                                        .anyMatch(message -> kind.equals(message.getKindCase())))) {
                    hasFired = true;
                    reportNotice("strikes %s after %s".formatted(transmission.getSender(), kind));
                    scheduleAfter(0, () -> action.accept(transmission.getSender()));
                }
            }
        });
    }

    /** Returns one machine, or those of one site, or those of any number of sites. */
    List<Machine> drawVictims() {
        List<Integer> sites = cluster.getSettings().topology().listSites();
        List<Machine> victims = switch (random.nextInt(4)) {
            case 0, 1 -> random.drawElements(cluster.getMachines(), 1);
            case 2 -> cluster.getMachines(random.drawElements(sites, Math.max(1, sites.size() / 2)));
            default -> cluster.getMachines(random.drawElements(sites, random.nextInt(1, sites.size() + 1)));
        };
        reportNotice("strikes " + victims);
        return victims;
    }

    /** Applies {@code damage}, which returns its own undo action, to each victim. */
    void damageVictims(Function<Machine, Runnable> damage) {
        drawVictims().forEach(machine -> addUndoAction(damage.apply(machine)));
    }

    /** Returns a duration between the two multiples of the lease duration. */
    long drawDurationNanos(double minLeaseCount, double maxLeaseCount) {
        long leaseNanos = cluster.getSettings().getLeaseNanos();
        return random.drawLogUniform((long) (minLeaseCount * leaseNanos), (long) (maxLeaseCount * leaseNanos));
    }

    private Runnable whileActive(Runnable action) {
        return () -> {
            if (isActive) {
                action.run();
            }
        };
    }
}
