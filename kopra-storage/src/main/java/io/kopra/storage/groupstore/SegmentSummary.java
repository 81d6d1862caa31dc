package io.kopra.storage.groupstore;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.kopra.storage.DataDamageException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Lists the pages of a segment, so that cleaning can find those that are still live. An entry is a group key, and for a
 * tree page its first key: the page is live exactly if it is on the path to that key.
 */
final class SegmentSummary {
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private final CodedOutputStream output = CodedOutputStream.newInstance(bytes);

    void addPage(GroupKey group, byte @Nullable [] firstKey) throws IOException {
        output.writeByteArrayNoTag(group.bytes());
        output.writeBoolNoTag(firstKey != null);
        if (firstKey != null) {
            output.writeByteArrayNoTag(firstKey);
        }
    }

    byte[] encodeSummary() throws IOException {
        output.flush();
        return bytes.toByteArray();
    }

    /** Adds the groups of an encoded summary to {@code victimKeys}, with their first keys as rows. */
    static void collectKeys(byte[] summary, Memtable victimKeys) {
        CodedInputStream input = CodedInputStream.newInstance(summary);
        try {
            while (!input.isAtEnd()) {
                GroupKey group = new GroupKey(input.readByteArray());
                victimKeys.addGroup(group);
                if (input.readBool()) {
                    victimKeys.writeRow(group, input.readByteArray(), ByteString.EMPTY);
                }
            }
        } catch (IOException e) {
            throw new DataDamageException("The store is damaged: a segment summary is malformed", e);
        }
        victimKeys.publishWrites();
    }
}
