package io.kopra.mailstore;

import com.google.protobuf.ByteString;
import io.kopra.mailstore.proto.AccountResult;
import io.kopra.mailstore.proto.MessageChange;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Lists each flag of a result once, so that the changes of 1,000 messages fit in it with any number of keywords. */
final class PackedFlags {
    private PackedFlags() {}

    static void packFlags(AccountResult.Builder result) {
        List<String> names = result.getChangesList().stream()
                .flatMap(change -> Stream.of(change.getBefore(), change.getAfter()))
                .flatMap(message -> message.getFlagsList().stream())
                .distinct()
                .sorted()
                .toList();
        result.addAllFlagNames(names);
        for (MessageChange.Builder change : result.getChangesBuilderList()) {
            if (change.hasBefore()) {
                change.setBeforeFlags(encodeBitmap(change.getBefore().getFlagsList(), names));
                change.getBeforeBuilder().clearFlags();
            }
            if (change.hasAfter()) {
                change.setAfterFlags(encodeBitmap(change.getAfter().getFlagsList(), names));
                change.getAfterBuilder().clearFlags();
            }
        }
    }

    static AccountResult unpackFlags(AccountResult packed) {
        AccountResult.Builder result = packed.toBuilder();
        for (MessageChange.Builder change : result.getChangesBuilderList()) {
            if (!change.getBeforeFlags().isEmpty()) {
                change.getBeforeBuilder().addAllFlags(decodeBitmap(change.getBeforeFlags(), packed.getFlagNamesList()));
            }
            if (!change.getAfterFlags().isEmpty()) {
                change.getAfterBuilder().addAllFlags(decodeBitmap(change.getAfterFlags(), packed.getFlagNamesList()));
            }
        }
        return result.build();
    }

    private static ByteString encodeBitmap(List<String> flags, List<String> names) {
        BitSet bits = new BitSet();
        flags.forEach(flag -> bits.set(Collections.binarySearch(names, flag)));
        return ByteString.copyFrom(bits.toByteArray());
    }

    private static List<String> decodeBitmap(ByteString bitmap, List<String> names) {
        return BitSet.valueOf(bitmap.asReadOnlyByteBuffer()).stream()
                .mapToObj(names::get)
                .toList();
    }
}
