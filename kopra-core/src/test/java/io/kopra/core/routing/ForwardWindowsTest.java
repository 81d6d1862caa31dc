package io.kopra.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.KopraException;
import io.kopra.api.proto.Response;
import io.kopra.core.proto.Call;
import org.junit.jupiter.api.Test;

class ForwardWindowsTest {
    private static final int MEMBER_ID = 7;
    private static final int OFFERED_COUNT = 1_000;
    private static final int CAPACITY = 200;
    private static final Call CALL = Call.newBuilder().setCertificateId(1).build();
    private static final Response REFUSAL = Response.newBuilder()
            .setError(KopraException.createNodeOverloadError("test"))
            .build();

    private final ForwardWindows windows = new ForwardWindows();

    @Test
    void sendsLittleMoreThanAnOverloadedMemberServesAndRecovers() {
        runTicks(10, CAPACITY);
        assertThat(runTicks(100, CAPACITY)).isBetween(100 * CAPACITY, 110 * CAPACITY);

        runTicks(6, OFFERED_COUNT);
        assertThat(runTicks(1, OFFERED_COUNT)).isEqualTo(OFFERED_COUNT);
    }

    @Test
    void limitsNoOtherMemberOrCertificate() {
        runTicks(10, 0);

        assertThat(acquireSlots(MEMBER_ID, CALL)).isEqualTo(ForwardWindows.MIN_LIMIT);
        assertThat(acquireSlots(MEMBER_ID + 1, CALL)).isEqualTo(OFFERED_COUNT);
        assertThat(acquireSlots(MEMBER_ID, Call.newBuilder().setCertificateId(2).build()))
                .isEqualTo(OFFERED_COUNT);
    }

    @Test
    void shrinksForMissingResponsesOnlyIfTheMemberIsResponsive() {
        for (boolean isResponsive : new boolean[] {false, true}) {
            assertThat(acquireSlots(MEMBER_ID, CALL)).isEqualTo(OFFERED_COUNT);
            for (int index = 0; index < OFFERED_COUNT; index++) {
                windows.recordMissingResponse(MEMBER_ID, CALL, isResponsive);
            }
        }

        assertThat(acquireSlots(MEMBER_ID, CALL)).isLessThan(OFFERED_COUNT);
    }

    /** Returns the calls that reached a member that serves {@code capacity} of them in each tick. */
    private int runTicks(int tickCount, int capacity) {
        int totalCount = 0;
        for (int tick = 0; tick < tickCount; tick++) {
            int sentCount = acquireSlots(MEMBER_ID, CALL);
            for (int index = 0; index < sentCount; index++) {
                windows.recordResponse(MEMBER_ID, CALL, index < capacity ? Response.getDefaultInstance() : REFUSAL);
            }
            windows.finishTick();
            totalCount += sentCount;
        }
        return totalCount;
    }

    private int acquireSlots(int memberId, Call call) {
        int slotCount = 0;
        while (slotCount < OFFERED_COUNT && windows.tryAcquireSlot(memberId, call)) {
            slotCount++;
        }
        return slotCount;
    }
}
