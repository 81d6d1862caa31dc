package io.kopra.core.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.kopra.core.proto.Entry;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FieldWriterTest {
    @Test
    void keepsSharedAndCopiedFieldsInOrderAcrossReuse() throws IOException {
        List<Entry> entries = Stream.of(1, 1_000, 100_000, 10, 20_000, 5_000)
                .map(count -> Entry.newBuilder()
                        .setEffects(ByteString.copyFromUtf8((count + ",").repeat(count)))
                        .build())
                .toList();
        FieldWriter writer = new FieldWriter();

        ByteString bytes = writer.writeMessages(entries).takeBytes();
        assertThat(writer.writeMessages(entries.reversed()).takeBytes().size()).isEqualTo(bytes.size());

        CodedInputStream input = bytes.newCodedInput();
        assertThat(input.readUInt32()).isEqualTo(entries.size());
        for (Entry entry : entries) {
            assertThat(Entry.parseFrom(input.readBytes())).isEqualTo(entry);
        }
        assertThat(input.isAtEnd()).isTrue();
    }
}
