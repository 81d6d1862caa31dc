package io.kopra.bench.workload;

import com.google.protobuf.ByteString;
import io.kopra.api.Limits;
import io.kopra.mail.proto.Mail;
import java.util.SplittableRandom;

/** What distinguishes {@code mail-bodies} from {@code mail}: the size of a body, and the share of reads that fetch one. */
enum MailVariant {
    STANDARD(0),
    BODIES(0.2);

    private static final int MEDIAN_BODY_BYTES = 4_096;
    private static final int MIN_BODY_BYTES = 64;

    /** Gives a mean of 40 KiB after the 0.9% of the sizes above {@link Limits#MAX_VALUE_BYTES} are clamped. */
    private static final double LOG_SIZE_DEVIATION = 2.325;

    final double bodyReadFraction;

    MailVariant(double bodyReadFraction) {
        this.bodyReadFraction = bodyReadFraction;
    }

    Mail createMail(long seed) {
        return this == STANDARD ? Payloads.createMail(seed) : Payloads.createMail(seed, drawBodyBytes(seed));
    }

    /** Returns the message that was created from the seed at the start of {@code body}. */
    Mail recreateMail(ByteString body) {
        return createMail(body.size() < Long.BYTES ? 0 : Payloads.readLong(body, 0));
    }

    private static int drawBodyBytes(long seed) {
        double byteCount =
                MEDIAN_BODY_BYTES * Math.exp(LOG_SIZE_DEVIATION * new SplittableRandom(~seed).nextGaussian());
        return Math.clamp(Math.round(byteCount / 16) * 16, MIN_BODY_BYTES, Limits.MAX_VALUE_BYTES);
    }
}
