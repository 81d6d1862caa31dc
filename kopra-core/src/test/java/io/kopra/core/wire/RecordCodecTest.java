package io.kopra.core.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.WalBatch;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
    private static final int FORMAT6_ACCEPT_KIND = 1;

    @Test
    void readsAcceptsOfDataFormat6AndOfTheCurrentFormat() {
        Ballot ballot = Ballot.newBuilder().setRound(3).build();
        Entry format6Entry = Entry.newBuilder()
                .setState(GroupState.newBuilder().setBallotHash(9))
                .setEffects(ByteString.copyFromUtf8("effects"))
                .build();
        Entry entry = format6Entry.toBuilder().setPreviousHistoryId(-5).build();
        FieldWriter output = new FieldWriter();
        output.writeInt(FORMAT6_ACCEPT_KIND)
                .writeString("group")
                .writeBallot(ballot)
                .writeLong(7);
        output.writeInt(1).writeMessage(format6Entry.getState()).writeBytes(format6Entry.getEffects());
        RecordCodec.writeAccept(output, "group", ballot, 8, List.of(entry));

        assertThat(RecordCodec.readRecords(WalBatch.newBuilder()
                        .setEncodedRecords(output.takeBytes())
                        .build()))
                .flatMap(record -> record.getAccepted().getEntriesList())
                .containsExactly(format6Entry, entry);
    }
}
