package io.kopra.testkit.simulation.cluster;

import java.util.List;
import java.util.function.BiPredicate;

/** A network fault, applied to every frame as it is sent. */
public interface LinkRule {
    void applyRule(Transmission transmission);

    /** Returns a rule that drops the frames for which {@code isCut} holds of the sender and the receiver. */
    static LinkRule cutLinks(BiPredicate<Machine, Machine> isCut) {
        return transmission -> {
            if (isCut.test(transmission.getSender(), transmission.getReceiver())) {
                transmission.dropFrame();
            }
        };
    }

    /** Returns a rule that separates {@code side} from all other machines, in both directions. */
    static LinkRule isolateMachines(List<Machine> side) {
        return cutLinks((sender, receiver) -> side.contains(sender) != side.contains(receiver));
    }
}
