package io.kopra.core.model;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.MemberState;

/** The stage of a member id, from its invitation to its removal. A {@link Member} stores it in a state and two flags. */
public sealed interface MemberLifecycle {
    /** No node has the id. An admission replaces it with a new one. */
    record Invited() implements MemberLifecycle {}

    record Active() implements MemberLifecycle {}

    /** Was down for the replacement delay, and gives up its shards until it answers. */
    record Absent() implements MemberLifecycle {}

    record Draining() implements MemberLifecycle {}

    /** Is removed once it has no shard. With {@code keepsRecoveredData}, it then sets its data aside. */
    record Leaving(boolean keepsRecoveredData) implements MemberLifecycle {}

    /** A forced start has skipped the member. It keeps all its data until a new id with {@code intended} replaces it. */
    record Abandoned(MemberLifecycle intended) implements MemberLifecycle {}

    static MemberLifecycle fromMember(Member member) {
        MemberLifecycle stage = switch (member.getState()) {
            case INVITED -> new Invited();
            case ACTIVE -> new Active();
            case ABSENT -> new Absent();
            case DRAINING -> new Draining();
            case LEAVING -> new Leaving(member.getKeepsRecoveredData());
            case UNRECOGNIZED ->
                throw new InvariantViolationError(
                        "Unknown state: memberId=%d, state=%d".formatted(member.getMemberId(), member.getStateValue()));
        };
        return member.getIsAbandoned() ? new Abandoned(stage) : stage;
    }

    /** Stores this stage in {@code member}. An abandoned member stays abandoned, with this as its intended stage. */
    default Member.Builder applyTo(Member.Builder member) {
        member.clearKeepsRecoveredData();
        return switch (this) {
            case Invited _ -> member.setState(MemberState.INVITED);
            case Active _ -> member.setState(MemberState.ACTIVE);
            case Absent _ -> member.setState(MemberState.ABSENT);
            case Draining _ -> member.setState(MemberState.DRAINING);
            case Leaving(boolean keepsData) ->
                member.setState(MemberState.LEAVING).setKeepsRecoveredData(keepsData);
            case Abandoned(MemberLifecycle intended) -> intended.applyTo(member).setIsAbandoned(true);
        };
    }

    /** Returns whether one map may take a member id from this stage to {@code next}. */
    default boolean canBecome(MemberLifecycle next) {
        if (next instanceof Abandoned(MemberLifecycle nextIntended)) {
            return (this instanceof Abandoned(MemberLifecycle intended) ? intended : this).canBecome(nextIntended);
        }
        return switch (this) {
            case Invited _ -> !(next instanceof Active);
            case Active _, Absent _ -> !(next instanceof Invited);
            case Draining _ -> !(next instanceof Invited || next instanceof Absent);
            case Leaving(boolean keepsData) ->
                next instanceof Active
                        || (next instanceof Leaving(boolean stillKeepsData) && (stillKeepsData || !keepsData));
            case Abandoned _ -> false;
        };
    }
}
