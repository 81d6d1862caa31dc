package io.kopra.testkit.model.learner;

/** Encodes up to three entries as one number in base 5. An entry is a digit from 1 to 4, and position 1 is the lowest. */
final class Histories {
    private static final int[] POWERS = {1, 5, 25, 125};

    private Histories() {}

    static int getLength(int history) {
        int length = 0;
        while (history >= POWERS[length]) {
            length++;
        }
        return length;
    }

    static int getPrefix(int history, int length) {
        return history % POWERS[length];
    }

    static int getEntry(int history, int position) {
        return getPrefix(history, position) / POWERS[position - 1];
    }

    static int appendEntry(int history, int entry) {
        return history + entry * POWERS[getLength(history)];
    }

    static boolean hasPrefix(int history, int prefix) {
        return getPrefix(history, getLength(prefix)) == prefix;
    }
}
