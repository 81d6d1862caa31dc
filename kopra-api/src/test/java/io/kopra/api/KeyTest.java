package io.kopra.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class KeyTest {
    private static final long SEED = 7301;
    private static final List<Class<?>> TYPE_ORDER = List.of(ByteString.class, String.class, Long.class);
    private static final int[] CODE_POINTS = {0, 1, 2, 'a', 0xFF, 0xFFFF, 0x1F600};
    private static final byte[] BYTES = {0, 1, 2, 0x13, 0x14, 0x15, 0x1C, 0x0C, 0x7F, -128, -1};

    private final Random random = new Random(SEED);

    @Test
    void preservesOrderPrefixesAndElements() {
        for (int iteration = 0; iteration < 50_000; iteration++) {
            List<Object> left = generateTuple();
            List<Object> right = new ArrayList<>(left.subList(0, random.nextInt(left.size() + 1)));
            right.addAll(generateTuple());
            Key leftKey = Key.fromElements(left.toArray());
            Key rightKey = Key.fromElements(right.toArray());

            assertThat(leftKey.decodeElements()).isEqualTo(left);
            assertThat(Integer.signum(leftKey.compareTo(rightKey)))
                    .as("%s, %s", left, right)
                    .isEqualTo(
                            Integer.signum(Arrays.compare(left.toArray(), right.toArray(), KeyTest::compareElements)));
            assertThat(KeyRanges.containsKey(leftKey.getPrefixRange(), rightKey.bytes()))
                    .as("%s, %s", left, right)
                    .isEqualTo(right.size() >= left.size()
                            && right.subList(0, left.size()).equals(left));
        }
    }

    @Test
    @Timeout(60)
    void decoderAcceptsOnlyCanonicalEncodings() {
        int acceptedCount = 0;
        int iterationCount = 200_000;
        for (int iteration = 0; iteration < iterationCount; iteration++) {
            Key key = Key.fromBytes(generateBytes(12));
            try {
                assertThat(Key.fromElements(key.decodeElements().toArray())).isEqualTo(key);
                acceptedCount++;
            } catch (IllegalArgumentException exception) {
                assertThat(exception).hasMessageStartingWith("Key is not a tuple: ");
            }
        }
        assertThat(acceptedCount).isBetween(iterationCount / 10, iterationCount / 2);
    }

    @Test
    void keepsItsStoredFormat() {
        assertThat(Key.fromElements("a\0", 0, 256L, -1, new byte[] {1}).bytes())
                .isEqualTo(ByteString.fromHex("0261010100" + "14" + "160100" + "13ff" + "01010200"));
        assertThat(Key.fromElements("m").bytes().concat(Key.encodeLongElement(7)))
                .isEqualTo(Key.fromElements("m").appendElements(7).bytes());
    }

    @Test
    void returnsElementsByType() {
        Key key = Key.fromElements("a", 7, new byte[] {0, 1});
        assertThat(key.getString(0)).isEqualTo("a");
        assertThat(key.getLong(1)).isEqualTo(7);
        assertThat(key.getByteString(2)).isEqualTo(ByteString.fromHex("0001"));
    }

    @Test
    void namesInvalidElements() {
        assertThatThrownBy(() -> Key.fromElements("a", 1.5)).hasMessageContaining("element 1 is java.lang.Double");
        assertThatThrownBy(() -> Key.fromElements("\ud800")).hasMessageContaining("unpaired surrogate");
        assertThatThrownBy(() -> Key.fromElements("a").getLong(0)).hasMessageContaining("no Long at index 0");
    }

    private List<Object> generateTuple() {
        List<Object> elements = new ArrayList<>();
        for (int remainingCount = random.nextInt(3); remainingCount > 0; remainingCount--) {
            elements.add(
                    switch (random.nextInt(4)) {
                        case 0 -> generateBytes(4);
                        case 1 -> generateString();
                        case 2 -> random.nextLong() >> random.nextInt(64);
                        default -> (random.nextBoolean() ? 1L : -1L) * (1L << random.nextInt(64)) - random.nextInt(2);
                    });
        }
        return elements;
    }

    private String generateString() {
        int[] codePoints = random.ints(random.nextInt(4), 0, CODE_POINTS.length)
                .map(index -> CODE_POINTS[index])
                .toArray();
        return new String(codePoints, 0, codePoints.length);
    }

    private ByteString generateBytes(int lengthBound) {
        byte[] bytes = new byte[random.nextInt(lengthBound)];
        for (int index = 0; index < bytes.length; index++) {
            bytes[index] = BYTES[random.nextInt(BYTES.length)];
        }
        return ByteString.copyFrom(bytes);
    }

    private static int compareElements(Object left, Object right) {
        if (left instanceof Long leftLong && right instanceof Long rightLong) {
            return leftLong.compareTo(rightLong);
        }
        if (left instanceof String leftText && right instanceof String rightText) {
            return Arrays.compare(
                    leftText.codePoints().toArray(), rightText.codePoints().toArray());
        }
        if (left instanceof ByteString leftBytes && right instanceof ByteString rightBytes) {
            return Arrays.compareUnsigned(leftBytes.toByteArray(), rightBytes.toByteArray());
        }
        return getTypeRank(left) - getTypeRank(right);
    }

    private static int getTypeRank(Object element) {
        return TYPE_ORDER.indexOf(element instanceof ByteString ? ByteString.class : element.getClass());
    }
}
