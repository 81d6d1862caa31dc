package io.kopra.mailserver.imap;

import com.google.common.collect.Streams;
import io.kopra.mailstore.proto.UidInterval;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.apache.james.imap.api.message.IdRange;
import org.apache.james.imap.api.message.request.SearchResultOption;
import org.apache.james.imap.api.message.response.ImapResponseMessage;
import org.apache.james.imap.message.response.ESearchResponse;
import org.apache.james.imap.message.response.SearchResponse;
import org.apache.james.mailbox.ModSeq;
import org.apache.james.mailbox.exception.MessageRangeException;
import org.jspecify.annotations.Nullable;

/** RFC 4731 and RFC 9394 report the highest MODSEQ of the returned messages, where James takes that of all matches. */
record SearchModSeqs(SelectedFolder selected, SocketSession session) {
    /** James sets this attribute of the session during a SEARCH with a MODSEQ key. */
    private static final String MOD_SEQ_ATTRIBUTE = "SEARCH_MODSEQ";

    /** The MODSEQ can be of a later position than the matches, so the command then reports the changes up to it. */
    ImapResponseMessage correctResponse(ImapResponseMessage response) {
        ImapResponseMessage corrected = replaceModSeq(response);
        ModSeq modSeq = switch (corrected) {
            case SearchResponse result -> result.getHighestModSeq();
            case ESearchResponse result -> result.getHighestModSeq();
            default -> null;
        };
        if (modSeq != null) {
            selected.noteSentModSeq(modSeq.asLong());
        }
        return corrected;
    }

    private ImapResponseMessage replaceModSeq(ImapResponseMessage response) {
        if (session.getAttribute(MOD_SEQ_ATTRIBUTE) == null) {
            return response;
        }
        // A result needs a MODSEQ even if all its messages have been expunged since they matched.
        ModSeq fallback = ModSeq.of(selected.getSynchronizedModSeq());
        if (response instanceof SearchResponse result
                && result.getHighestModSeq() == null
                && !result.getIds().isEmpty()) {
            return new SearchResponse(result.getIds(), fallback);
        }
        if (!(response instanceof ESearchResponse result) || result.getCount() == 0) {
            return response;
        }
        ModSeq modSeq = result.getSearchResultOptions().contains(SearchResultOption.ALL)
                        || result.getSearchResultOptions().contains(SearchResultOption.COUNT)
                ? Objects.requireNonNullElse(result.getHighestModSeq(), fallback)
                : readHighestModSeq(readReturnedUids(result), fallback);
        return new ESearchResponse(
                result.getMinUid(),
                result.getMaxUid(),
                result.getCount(),
                result.getAll(),
                result.getPartialUids(),
                modSeq,
                result.getTag(),
                result.getUseUid(),
                result.getSearchResultOptions(),
                result.getPartialRange());
    }

    /** Returns null if {@code uids} is empty, and {@code fallback} if none of them exists. */
    private @Nullable ModSeq readHighestModSeq(List<UidInterval> uids, ModSeq fallback) {
        return uids.stream()
                .flatMap(interval -> Streams.stream(selected.getAccount()
                        .messages()
                        .iterateMessages(selected.getReference().getId(), interval)))
                .map(message -> ModSeq.of(message.getModSeq()))
                .max(Comparator.naturalOrder())
                .orElse(uids.isEmpty() ? null : fallback);
    }

    private List<UidInterval> readReturnedUids(ESearchResponse result) {
        List<IdRange> ids = new ArrayList<>();
        for (SearchResultOption option : result.getSearchResultOptions()) {
            switch (option) {
                case MIN -> ids.add(new IdRange(result.getMinUid()));
                case MAX -> ids.add(new IdRange(result.getMaxUid()));
                case PARTIAL -> ids.addAll(List.of(result.getPartialUids()));
                default -> {}
            }
        }
        try {
            return selected.resolveUids(ids.toArray(IdRange[]::new), result.getUseUid());
        } catch (MessageRangeException exception) {
            throw new IllegalStateException("A SEARCH has returned an unknown sequence number", exception);
        }
    }
}
