package io.kopra.core.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.KeyRanges;
import io.kopra.api.Mutations;
import io.kopra.api.RowReader;
import io.kopra.api.WriteBuffer;
import io.kopra.api.proto.Mutation;
import io.kopra.core.proto.Effects;
import io.kopra.core.replica.RowOverlay;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The hand-written encoder and cursor of effects agree with Protobuf's. */
class EffectsEncoderTest {
    private final Random random = new Random(41);

    @Test
    void encodesAsProtobufDoes() {
        for (int mutationCount : List.of(0, 1, 7, 1_000, 2_500)) {
            EffectsEncoder encoder = new EffectsEncoder();
            Effects.Builder expected = Effects.newBuilder();
            for (int index = 0; index < mutationCount; index++) {
                Mutation mutation = drawMutation();
                RowSpace space = random.nextBoolean() ? RowSpace.USER : null;
                encoder.addMutation(space, mutation);
                expected.addMutations(space == null ? mutation : space.encodeMutation(mutation));
            }

            assertThat(encoder.encodeEffects()).isEqualTo(expected.build().toByteString());
            assertThat(encoder.isEmpty()).isEqualTo(mutationCount == 0);
        }
    }

    @Test
    void overlayFindsTheSameValuesBeforeAndAfterItDecodesItsEffects() {
        for (int trial = 0; trial < 200; trial++) {
            WriteBuffer storedRows = new WriteBuffer();
            Stream.generate(this::drawMutation).limit(10).forEach(storedRows::applyMutation);
            RowReader base = storedRows.readThrough(new TestGroup());
            WriteBuffer expected = new WriteBuffer();
            RowOverlay overlay = new RowOverlay(new ArrayList<>());
            for (int entryCount = 0; entryCount < 12; entryCount++) {
                List<Mutation> mutations = Stream.generate(this::drawMutation)
                        .limit(random.nextInt(6))
                        .toList();
                mutations.forEach(expected::applyMutation);
                overlay.addEffects(
                        Effects.newBuilder().addAllMutations(mutations).build().toByteString());
                for (ByteString key : Stream.generate(this::drawKey).limit(4).toList()) {
                    assertThat(overlay.readThrough(base).getValue(key))
                            .as("trial=%d", trial)
                            .isEqualTo(expected.readThrough(base).getValue(key));
                }
            }
        }
    }

    private Mutation drawMutation() {
        return switch (random.nextInt(8)) {
            case 0 -> Mutations.createDeleteRange(KeyRanges.createRange(drawKey(), drawKey()));
            case 1, 2 -> Mutations.createDelete(drawKey());
            default -> {
                byte[] value = new byte[random.nextInt(3) * random.nextInt(1_000)];
                random.nextBytes(value);
                yield Mutations.createPut(drawKey(), ByteString.copyFrom(value));
            }
        };
    }

    private ByteString drawKey() {
        return ByteString.copyFromUtf8(String.valueOf(random.nextInt(8)).repeat(random.nextInt(3)));
    }
}
