package io.kopra.testkit.simulation.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The source of every choice in a run. */
public final class SeededRandom implements RandomGenerator {
    private final SplittableRandom generator;

    public SeededRandom(long seed) {
        generator = new SplittableRandom(seed);
    }

    @Override
    public long nextLong() {
        return generator.nextLong();
    }

    /** Returns an independent generator, so that the draws of one component do not shift those of another. */
    public SeededRandom splitRandom() {
        return new SeededRandom(nextLong());
    }

    public boolean drawChance(double probability) {
        return nextDouble() < probability;
    }

    /** Returns a value in the range, with each order of magnitude equally likely. Both bounds are positive. */
    public long drawLogUniform(long minimum, long maximum) {
        return (long) (minimum * StrictMath.pow((double) maximum / minimum, nextDouble()));
    }

    public <T> T drawElement(List<T> elements) {
        return elements.get(nextInt(elements.size()));
    }

    /** Returns {@code count} distinct elements, in random order. */
    public <T> List<T> drawElements(List<T> elements, int count) {
        List<T> shuffled = new ArrayList<>(elements);
        Collections.shuffle(shuffled, this);
        return shuffled.subList(0, count);
    }
}
