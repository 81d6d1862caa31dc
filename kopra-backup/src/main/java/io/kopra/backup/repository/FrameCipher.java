package io.kopra.backup.repository;

import com.google.protobuf.ByteString;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Encrypts each frame of a pack with its own key, which only its {@code ChunkExtent} holds. Deleting the last index that
 * leads to the extent erases the frame, although its pack stays (journal/backup-erasure.md).
 */
final class FrameCipher {
    static final int KEY_BYTES = 16;

    /** A key encrypts only one frame, so the counter can start at 0. */
    private static final IvParameterSpec INITIAL_COUNTER = new IvParameterSpec(new byte[16]);

    private static final SecureRandom RANDOM = new SecureRandom();

    private FrameCipher() {}

    static ByteString generateKey() {
        byte[] key = new byte[KEY_BYTES];
        RANDOM.nextBytes(key);
        return ByteString.copyFrom(key);
    }

    /** Returns {@code frame} encrypted or decrypted, which are the same operation in counter mode. */
    static byte[] applyKey(ByteString key, byte[] frame) {
        try {
            Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
            cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key.toByteArray(), "AES"), INITIAL_COUNTER);
            return cipher.doFinal(frame);
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("AES failed with a key of %d bytes".formatted(key.size()), exception);
        }
    }
}
