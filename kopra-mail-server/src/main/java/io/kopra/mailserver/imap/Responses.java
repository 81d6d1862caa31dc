package io.kopra.mailserver.imap;

import com.google.common.base.CharMatcher;
import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.mailstore.Refusal;
import io.kopra.mailstore.proto.UidInterval;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.james.imap.api.Tag;
import org.apache.james.imap.api.display.HumanReadableText;
import org.apache.james.imap.api.message.IdRange;
import org.apache.james.imap.api.message.request.ImapRequest;
import org.apache.james.imap.api.message.response.StatusResponse;
import org.apache.james.imap.api.message.response.StatusResponseFactory;
import org.apache.james.imap.message.request.AbstractMessageRangeRequest;
import org.apache.james.imap.message.request.AppendRequest;
import org.apache.james.imap.message.response.UnpooledStatusResponseFactory;
import org.jspecify.annotations.Nullable;

/** Creates the responses that this package sends itself. */
final class Responses {
    static final StatusResponseFactory STATUS = new UnpooledStatusResponseFactory();

    private static final CharMatcher RESPONSE_CHARS =
            CharMatcher.inRange(' ', '~').and(CharMatcher.noneOf("{}'"));

    private Responses() {}

    static StatusResponse createOk(ImapRequest request, StatusResponse.@Nullable ResponseCode code) {
        return STATUS.taggedOk(request.getTag(), request.getCommand(), HumanReadableText.COMPLETED, code);
    }

    /** For a command that has skipped the messages which another session has expunged. */
    static StatusResponse createExpungeIssued(ImapRequest request) {
        return STATUS.taggedOk(request.getTag(), null, createText("[EXPUNGEISSUED] Some messages no longer exist"));
    }

    /** James's code for this has a stray 0 before the set. */
    static StatusResponse createModified(ImapRequest request, List<UidInterval> intervals) {
        String set = Stream.of(encodeIntervals(intervals))
                .map(IdRange::getFormattedString)
                .collect(Collectors.joining(","));
        return STATUS.taggedOk(request.getTag(), null, createText("[MODIFIED " + set + "] Some messages have changed"));
    }

    /** {@code code} is a response code of RFC 3501 or RFC 5530. James's type for codes lacks most of the latter. */
    static StatusResponse createNo(Tag tag, String code, String text) {
        return STATUS.taggedNo(tag, null, createText("[" + code + "] " + text));
    }

    static StatusResponse createBye(String text) {
        return STATUS.bye(createText(text));
    }

    /** Replaces line breaks and the other characters that are unsafe in a response or in James's format string. */
    static HumanReadableText createText(String text) {
        return new HumanReadableText("kopra", RESPONSE_CHARS.negate().replaceFrom(text, '?'));
    }

    static StatusResponse describeFailure(ImapRequest request, KopraException exception) {
        String code = exception.getCode() == ErrorCode.LIMIT_EXCEEDED ? "LIMIT" : "UNAVAILABLE";
        if (Refusal.OVER_QUOTA.isCauseOf(exception)) {
            code = "OVERQUOTA";
        } else if (Refusal.FOLDER_NOT_FOUND.isCauseOf(exception)) {
            code = request instanceof AbstractMessageRangeRequest ? "TRYCREATE" : "NONEXISTENT";
        } else if (Refusal.FOLDER_EXISTS.isCauseOf(exception)) {
            code = "ALREADYEXISTS";
        } else if (Refusal.RIGHT_MISSING.isCauseOf(exception)) {
            code = "NOPERM";
        } else if (Refusal.MESSAGE_EXPUNGED.isCauseOf(exception)) {
            code = "EXPUNGEISSUED";
        } else if (Refusal.MESSAGE_CLAIMED.isCauseOf(exception)) {
            code = "INUSE";
        }
        // After any NO to these commands, mbsync takes the message for bad, and never transfers it.
        if (code.equals("UNAVAILABLE") && (request instanceof FetchItemsRequest || request instanceof AppendRequest)) {
            return createBye("[UNAVAILABLE] " + exception.getError().getMessage());
        }
        return createNo(request.getTag(), code, exception.getError().getMessage());
    }

    static IdRange[] encodeIntervals(List<UidInterval> intervals) {
        return intervals.stream()
                .map(interval -> new IdRange(interval.getFirst(), interval.getLast()))
                .toArray(IdRange[]::new);
    }
}
