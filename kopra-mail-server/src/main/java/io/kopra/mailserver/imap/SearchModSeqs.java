package io.kopra.mailserver.imap;

import com.google.common.collect.Streams;
import io.kopra.mailstore.proto.UidInterval;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.james.imap.api.message.IdRange;
import org.apache.james.imap.api.message.request.SearchResultOption;
import org.apache.james.imap.api.message.response.ImapResponseMessage;
import org.apache.james.imap.message.response.ESearchResponse;
import org.apache.james.imap.message.response.SearchResponse;
import org.apache.james.mailbox.ModSeq;
import org.apache.james.mailbox.exception.MessageRangeException;

/** RFC 4731 and RFC 9394 report the highest MODSEQ of the returned messages, where James takes that of all matches. */
record SearchModSeqs(SelectedFolder selected) {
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
        if (!(response instanceof ESearchResponse result)
                || result.getHighestModSeq() == null
                || result.getCount() == 0
                || result.getSearchResultOptions().contains(SearchResultOption.ALL)
                || result.getSearchResultOptions().contains(SearchResultOption.COUNT)) {
            return response;
        }
        return new ESearchResponse(
                result.getMinUid(),
                result.getMaxUid(),
                result.getCount(),
                result.getAll(),
                result.getPartialUids(),
                readReturnedUids(result).stream()
                        .flatMap(interval -> Streams.stream(selected.getAccount()
                                .messages()
                                .iterateMessages(selected.getReference().getId(), interval)))
                        .map(message -> ModSeq.of(message.getModSeq()))
                        .max(Comparator.naturalOrder())
                        .orElse(null),
                result.getTag(),
                result.getUseUid(),
                result.getSearchResultOptions(),
                result.getPartialRange());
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
