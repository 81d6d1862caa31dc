package io.kopra.api;

/** Checks of strings that are stored as UTF-8. */
final class Texts {
    private Texts() {}

    /** UTF-8 encoders replace an unpaired surrogate with '?', which would make distinct strings equal. */
    static boolean hasUnpairedSurrogate(String text) {
        int index = 0;
        while (index < text.length()) {
            int codePoint = text.codePointAt(index);
            if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
                return true;
            }
            index += Character.charCount(codePoint);
        }
        return false;
    }
}
