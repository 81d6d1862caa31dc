package io.kopra.core.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.core.proto.GroupLog;
import io.kopra.core.proto.LogCursor;
import io.kopra.core.proto.LogPage;
import io.kopra.core.replica.StoreKeys;
import org.junit.jupiter.api.Test;

class LogStreamTest {
    private static final ByteString GROUP_KEY = StoreKeys.createGroupKey(0, "busy");

    private final LogStream.GroupLag lag = new LogStream.GroupLag();

    @Test
    void leavesAGroupOnlyOnceItsLagHasGrown() {
        assertThat(chooseNextCursor(100, 1_000).getPosition()).isEqualTo(100);
        assertThat(chooseNextCursor(200, 1_050).getPosition()).isEqualTo(200);
        assertThat(chooseNextCursor(300, 1_500).getGroupKey()).isEqualTo(StoreKeys.createSuccessorKey(GROUP_KEY));
    }

    private LogCursor chooseNextCursor(long position, long commitPosition) {
        return lag.chooseNextCursor(LogPage.newBuilder()
                .addLogs(GroupLog.newBuilder().setGroupId("busy").setCommitPosition(commitPosition))
                .setNextCursor(LogCursor.newBuilder().setGroupKey(GROUP_KEY).setPosition(position))
                .build());
    }
}
