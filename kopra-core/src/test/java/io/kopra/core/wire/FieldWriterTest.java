package io.kopra.core.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupState;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FieldWriterTest {
    @Test
    void keepsSharedAndCopiedFieldsInOrderAcrossReuse() {
        List<Entry> entries = Stream.of(1, 1_000, 100_000, 10, 20_000, 5_000)
                .map(count -> Entry.newBuilder()
                        .setState(GroupState.newBuilder().setOutboxMessageCount(count))
                        .setEffects(ByteString.copyFromUtf8((count + ",").repeat(count)))
                        .build())
                .toList();
        FieldWriter writer = new FieldWriter();

        entries.forEach(writer::writeMessage);
        int byteCount = writer.writeEntries(entries).getByteCount();
        ByteString bytes = writer.takeBytes();
        ByteString laterBytes = writer.writeEntries(entries.reversed()).takeBytes();

        assertThat(bytes.size()).isEqualTo(byteCount);
        FieldReader input = new FieldReader(bytes);
        for (Entry entry : entries) {
            assertThat(input.readMessage(Entry.parser())).isEqualTo(entry);
        }
        assertThat(input.readEntries()).isEqualTo(entries);
        assertThat(input.hasNext()).isFalse();
        assertThat(new FieldReader(laterBytes).readEntries()).isEqualTo(entries.reversed());
    }
}
