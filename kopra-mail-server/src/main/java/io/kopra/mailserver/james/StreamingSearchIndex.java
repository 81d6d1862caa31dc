package io.kopra.mailserver.james;

import com.github.fge.lambdas.Throwing;
import com.google.protobuf.ByteString;
import io.kopra.mailserver.account.MessageExpungedException;
import io.kopra.mailstore.proto.UidBlock;
import jakarta.mail.Flags;
import java.io.IOException;
import java.io.InputStream;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.james.mailbox.MailboxSession;
import org.apache.james.mailbox.MessageUid;
import org.apache.james.mailbox.exception.MailboxException;
import org.apache.james.mailbox.model.Mailbox;
import org.apache.james.mailbox.model.MessageRange;
import org.apache.james.mailbox.model.SearchQuery;
import org.apache.james.mailbox.store.extractor.DefaultTextExtractor;
import org.apache.james.mailbox.store.mail.MessageMapper;
import org.apache.james.mailbox.store.mail.model.MailboxMessage;
import org.apache.james.mailbox.store.search.MessageSearches;
import org.apache.james.mailbox.store.search.SimpleMessageSearchIndex;
import org.jspecify.annotations.Nullable;
import reactor.core.publisher.Flux;

/**
 * Searches a folder one batch of messages at a time. The superclass keeps the whole folder in memory, and reads neither
 * headers nor other UIDs if a UID criterion occurs anywhere in the query.
 */
final class StreamingSearchIndex extends SimpleMessageSearchIndex {
    private final KopraMapperFactory mappers;

    StreamingSearchIndex(KopraMapperFactory mappers) {
        super(mappers, mappers, new DefaultTextExtractor(), null);
        this.mappers = mappers;
    }

    /** Returns the matches in UID order, which is the only order that IMAP's SEARCH requests. */
    @Override
    public Flux<MessageUid> search(MailboxSession session, Mailbox mailbox, SearchQuery query) {
        List<SearchQuery.Criterion> conjuncts = query.getCriteria().stream()
                .flatMap(StreamingSearchIndex::streamConjuncts)
                .toList();
        MessageSearches matcher = createMatcher(query, session);
        KopraMessageMapper mapper = mappers.createMessageMapper(session);
        Function<UidBlock, ByteString> bitmap = conjuncts.size() == 1 ? findBitmap(conjuncts.getFirst()) : null;
        if (bitmap != null) {
            return Flux.fromStream(() -> mapper.streamUids(mailbox, MessageRange.all(), bitmap));
        }
        SearchQuery.Criterion criterion = SearchQuery.and(conjuncts);
        return mapper.findInMailboxReactive(
                        mailbox, computeUidSpan(conjuncts), computeFetchType(criterion), MessageMapper.UNLIMITED)
                .filter(Throwing.<MailboxMessage>predicate(message -> {
                            try {
                                return matcher.isMatch(
                                        criterion, HeaderLimit.limitMessage(message), query.getRecentMessageUids());
                            } catch (MessageExpungedException _) {
                                return false;
                            }
                        })
                        .sneakyThrow())
                .map(MailboxMessage::getUid);
    }

    private static MessageSearches createMatcher(SearchQuery query, MailboxSession session) {
        return new MessageSearches(Collections.emptyIterator(), query, new DefaultTextExtractor(), null, session) {
            @Override
            public boolean isMatch(
                    SearchQuery.Criterion criterion, MailboxMessage message, Collection<MessageUid> recentUids)
                    throws MailboxException {
                if (criterion instanceof SearchQuery.HeaderCriterion header) {
                    Boolean isMatch = matchHeader(header, message);
                    return isMatch != null ? isMatch : super.isMatch(criterion, message, recentUids);
                }
                if (!(criterion instanceof SearchQuery.TextCriterion text)
                        || (text.getType() != SearchQuery.Scope.BODY && text.getType() != SearchQuery.Scope.FULL)) {
                    return super.isMatch(criterion, message, recentUids);
                }
                try {
                    return new TextSearch(text.getOperator().getValue(), text.getType() == SearchQuery.Scope.FULL)
                            .matchesMessage(message::getFullContent);
                } catch (IOException exception) {
                    throw new MailboxException("Cannot search message " + message.getUid(), exception);
                }
            }
        };
    }

    /** Returns null if James decides. It misses raw UTF-8, and compares days in UTC, where RFC 3501 ignores the zone. */
    private static @Nullable Boolean matchHeader(SearchQuery.HeaderCriterion criterion, MailboxMessage message)
            throws MailboxException {
        RawHeader header;
        try (InputStream content = message.getHeaderContent()) {
            header = new RawHeader(ByteString.readFrom(content));
        } catch (IOException exception) {
            throw new MailboxException("Cannot search message " + message.getUid(), exception);
        }
        String name = criterion.getHeaderName();
        return switch (criterion.getOperator()) {
            case SearchQuery.ContainsOperator text when header.containsText(name, text.getValue()) -> true;
            case SearchQuery.AddressOperator text when header.containsText(name, text.getAddress()) -> true;
            case SearchQuery.DateOperator date ->
                header.findDay(name)
                        .map(day ->
                                day.compareTo(LocalDate.ofInstant(date.getDate().toInstant(), ZoneOffset.UTC)))
                        .map(order -> switch (date.getType()) {
                            case BEFORE -> order < 0;
                            case ON -> order == 0;
                            case AFTER -> order > 0;
                        })
                        .orElse(false);
            default -> null;
        };
    }

    private static Stream<SearchQuery.Criterion> streamConjuncts(SearchQuery.Criterion criterion) {
        return criterion instanceof SearchQuery.ConjunctionCriterion conjunction
                        && conjunction.getType() == SearchQuery.Conjunction.AND
                ? conjunction.getCriteria().stream().flatMap(StreamingSearchIndex::streamConjuncts)
                : Stream.of(criterion);
    }

    private static @Nullable Function<UidBlock, ByteString> findBitmap(SearchQuery.Criterion criterion) {
        if (criterion instanceof SearchQuery.AllCriterion) {
            return UidBlock::getPresent;
        }
        if (criterion.equals(SearchQuery.flagIsUnSet(Flags.Flag.SEEN))) {
            return UidBlock::getUnseen;
        }
        return criterion.equals(SearchQuery.flagIsSet(Flags.Flag.DELETED)) ? UidBlock::getDeleted : null;
    }

    private static MessageRange computeUidSpan(List<SearchQuery.Criterion> conjuncts) {
        for (SearchQuery.Criterion conjunct : conjuncts) {
            if (conjunct instanceof SearchQuery.UidCriterion uids
                    && uids.getOperator().getRange().length > 0) {
                List<MessageUid> bounds = Stream.of(uids.getOperator().getRange())
                        .flatMap(range -> Stream.of(range.getLowValue(), range.getHighValue()))
                        .toList();
                return MessageRange.range(Collections.min(bounds), Collections.max(bounds));
            }
        }
        return MessageRange.all();
    }

    private static MessageMapper.FetchType computeFetchType(SearchQuery.Criterion criterion) {
        return switch (criterion) {
            case SearchQuery.ConjunctionCriterion conjunction ->
                conjunction.getCriteria().stream()
                        .map(StreamingSearchIndex::computeFetchType)
                        .max(Comparator.naturalOrder())
                        .orElse(MessageMapper.FetchType.METADATA);
            case SearchQuery.TextCriterion _ -> MessageMapper.FetchType.FULL;
            case SearchQuery.HeaderCriterion _, SearchQuery.SubjectCriterion _, SearchQuery.MimeMessageIDCriterion _ ->
                MessageMapper.FetchType.HEADERS;
            default -> MessageMapper.FetchType.METADATA;
        };
    }
}
