package io.kopra.testkit.model.takeover;

import static io.kopra.testkit.model.takeover.ModelState.Field.ADOPTED_POSITION;
import static io.kopra.testkit.model.takeover.ModelState.Field.ANNOUNCED_POSITION;
import static io.kopra.testkit.model.takeover.ModelState.Field.BACKLOG;
import static io.kopra.testkit.model.takeover.ModelState.Field.CHOSEN_ENTRY;
import static io.kopra.testkit.model.takeover.ModelState.Field.COMMIT_POSITION;
import static io.kopra.testkit.model.takeover.ModelState.Field.ENTRY;
import static io.kopra.testkit.model.takeover.ModelState.Field.GRANT_END;
import static io.kopra.testkit.model.takeover.ModelState.Field.GRANT_KIND;
import static io.kopra.testkit.model.takeover.ModelState.Field.GRANT_TERM;
import static io.kopra.testkit.model.takeover.ModelState.Field.HIGHEST_PROMISED_END;
import static io.kopra.testkit.model.takeover.ModelState.Field.IS_STARTED;
import static io.kopra.testkit.model.takeover.ModelState.Field.LAST_POSITION;
import static io.kopra.testkit.model.takeover.ModelState.Field.LOG_END;
import static io.kopra.testkit.model.takeover.ModelState.Field.MARK;
import static io.kopra.testkit.model.takeover.ModelState.Field.PROMISED_BALLOT;
import static io.kopra.testkit.model.takeover.ModelState.Field.PROMISED_SITES;
import static io.kopra.testkit.model.takeover.ModelState.Field.REPLACEMENT_COUNT;
import static io.kopra.testkit.model.takeover.ModelState.Field.TERM;
import static io.kopra.testkit.model.takeover.ModelState.Field.VOTE;

import io.kopra.testkit.model.Model;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One group under terms and substitute reads (journal/takeover.md). Site 0 is its home and reader, and site 1 its
 * successor. Any accept that a ballot has proposed may arrive at any later time, any number of times, or never. A site
 * may start a term at any time, so failure detection is arbitrary.
 */
final class TakeoverModel implements Model<ModelState> {
    static final int HOME = 0;
    static final int SUCCESSOR = 1;

    /** Only the home's terms are modeled. The even ones are its own, and the odd ones the successor's. */
    record Ballot(int round, int originSite, int term) {
        int getSite() {
            return originSite == HOME ? term % 2 : originSite;
        }
    }

    /**
     * The bounds of a search.
     *
     * @param ballots the lowest is the home's, and leads in the initial state
     * @param hasReads whether grants expire, commits wait for readers, and local reads are checked
     * @param replacementCount how often the last site's voter may be replaced
     */
    record Scope(int siteCount, List<Ballot> ballots, int positionCount, boolean hasReads, int replacementCount) {}

    private static final int NO_GRANT = 0;
    private static final int PLAIN_GRANT = 1;
    /** It came with the group's change list: any grant to the home, and a substitute's grant to the successor. */
    private static final int LISTING_GRANT = 2;
    /** A listing grant that its grantor no longer reports. */
    private static final int FORGOTTEN_GRANT = 3;

    private static final int POSITIONS_PER_BALLOT = 4;

    private final Scope scope;
    private final Defect defect;
    /** In ascending order, so that indexes compare as ballots do. */
    private final List<Ballot> ballots;
    /** Without a hand-back the home gets no grants, which keeps the search small. */
    private final boolean hasHandBack;

    TakeoverModel(Scope scope, Defect defect) {
        this.scope = scope;
        this.defect = defect;
        hasHandBack = scope.ballots().stream().anyMatch(ballot -> ballot.term() > 1);
        ballots = scope.ballots().stream()
                .sorted(Comparator.<Ballot>comparingInt(
                                ballot -> defect == Defect.BALLOT_ABOVE_RIVALS ? ballot.term() : 0)
                        .thenComparingInt(Ballot::round)
                        .thenComparingInt(Ballot::originSite)
                        .thenComparingInt(Ballot::term))
                .toList();
    }

    @Override
    public ModelState createInitialState() {
        ModelState state = new ModelState();
        state.setValue(IS_STARTED, 0, 1);
        return state;
    }

    @Override
    public ModelState copyState(ModelState state) {
        return new ModelState(state);
    }

    @Override
    public long computeFingerprint(ModelState state) {
        return state.computeFingerprint();
    }

    @Override
    public List<Step<ModelState>> listSteps(ModelState state) {
        List<Step<ModelState>> steps = new ArrayList<>();
        for (int ballot = 0; ballot < ballots.size(); ballot++) {
            if (state.getValue(IS_STARTED, ballot) == 0) {
                addElectionSteps(state, ballot, steps);
            } else {
                addLeaderSteps(state, ballot, steps);
            }
        }
        for (int site = 0; site < scope.siteCount(); site++) {
            addTermSteps(state, site, steps);
            if (hasHandBack) {
                addGrantSteps(state, HOME, site, steps);
            }
            addGrantSteps(state, SUCCESSOR, site, steps);
        }
        if (state.getValue(BACKLOG, SUCCESSOR) != 0) {
            steps.add(new Step<>("readBacklog", SUCCESSOR, 0, next -> {
                raiseMark(next, SUCCESSOR, next.getValue(BACKLOG, SUCCESSOR));
                next.setValue(BACKLOG, SUCCESSOR, 0);
            }));
        }
        if (state.getValue(REPLACEMENT_COUNT, 0) < scope.replacementCount()) {
            IntStream.range(0, 1 << scope.siteCount())
                    .filter(sources -> Integer.bitCount(sources) == scope.siteCount() / 2 + 1)
                    .forEach(sources ->
                            steps.add(new Step<>("replace", sources, 0, next -> replaceVoter(next, sources))));
        }
        return steps;
    }

    private void addElectionSteps(ModelState state, int ballot, List<Step<ModelState>> steps) {
        int owner = ballots.get(ballot).getSite();
        if (state.getValue(PROMISED_BALLOT, owner) > ballot) {
            return;
        }
        if (canSkipPrepare(state, ballot)) {
            int logEnd =
                    encodeEnd(decodeBallot(state.getValue(LOG_END, owner)), state.getValue(COMMIT_POSITION, owner));
            steps.add(new Step<>("skipPrepare", ballot, owner, next -> startBallot(next, ballot, logEnd)));
        }
        int promisedSites = state.getValue(PROMISED_SITES, ballot);
        if (Integer.bitCount(promisedSites) > scope.siteCount() / 2) {
            int logEnd = state.getValue(HIGHEST_PROMISED_END, ballot);
            if (canVote(state, owner, ballot)) {
                steps.add(new Step<>("winElection", ballot, owner, next -> startBallot(next, ballot, logEnd)));
            }
        } else if (owner == ballots.get(ballot).originSite()) {
            selectSites(site -> (promisedSites == 0 ? site == owner : (promisedSites >> site & 1) == 0)
                            && canVote(state, site, ballot))
                    .forEach(site -> steps.add(new Step<>("promise", ballot, site, next -> {
                        next.setValue(PROMISED_BALLOT, site, ballot);
                        next.setValue(PROMISED_SITES, ballot, promisedSites | 1 << site);
                        next.raiseValue(HIGHEST_PROMISED_END, ballot, next.getValue(LOG_END, site));
                    })));
        }
    }

    private boolean canSkipPrepare(ModelState state, int index) {
        Ballot ballot = ballots.get(index);
        int site = ballot.getSite();
        int logEnd = state.getValue(LOG_END, site);
        Ballot previous = ballots.get(decodeBallot(logEnd));
        int minGrantKind = defect == Defect.SKIPS_WITH_PLAIN_GRANTS ? PLAIN_GRANT : LISTING_GRANT;
        int minTerm = defect == Defect.SKIPS_WITHOUT_TERM_MAJORITY ? 0 : ballot.term();
        return ballot.originSite() == HOME
                && previous.originSite() == HOME
                && previous.round() == ballot.round()
                && state.getValue(TERM, site) == ballot.term()
                && (decodePosition(logEnd) <= state.getValue(COMMIT_POSITION, site) || defect == Defect.SKIPS_WITH_TAIL)
                && (state.getValue(MARK, site) == 0 || defect == Defect.SKIPS_WITH_MARK)
                && (state.getValue(BACKLOG, site) == 0 || defect == Defect.SKIPS_WITH_BACKLOG)
                && isMajority(grantor -> grantor == site
                        || (state.getValue(GRANT_KIND, site, grantor) >= minGrantKind
                                && state.getValue(GRANT_TERM, site, grantor) >= minTerm));
    }

    /** Adopts the log that ends at {@code logEnd}, with the chosen entries for the positions that are committed. */
    private void startBallot(ModelState state, int ballot, int logEnd) {
        int owner = ballots.get(ballot).getSite();
        int lastPosition = decodePosition(logEnd);
        int sourceSites = state.getValue(PROMISED_SITES, ballot) | 1 << owner;
        int commitPosition = selectSites(site -> (sourceSites >> site & 1) != 0)
                .map(site -> state.getValue(COMMIT_POSITION, site))
                .reduce(0, Math::max);
        for (int position = 1; position <= lastPosition; position++) {
            int entry = position <= commitPosition
                    ? state.getValue(CHOSEN_ENTRY, position) - 1
                    : state.getValue(ENTRY, decodeBallot(logEnd), position);
            state.setValue(ENTRY, ballot, position, entry);
        }
        state.setValue(IS_STARTED, ballot, 1);
        state.setValue(PROMISED_SITES, ballot, 0);
        state.setValue(HIGHEST_PROMISED_END, ballot, 0);
        state.setValue(ADOPTED_POSITION, ballot, lastPosition);
        state.setValue(LAST_POSITION, ballot, lastPosition);
        acceptLog(state, owner, encodeEnd(ballot, lastPosition));
    }

    private void addLeaderSteps(ModelState state, int ballot, List<Step<ModelState>> steps) {
        int owner = ballots.get(ballot).getSite();
        int lastPosition = state.getValue(LAST_POSITION, ballot);
        if (lastPosition < scope.positionCount() && canVote(state, owner, ballot)) {
            steps.add(new Step<>("propose", ballot, lastPosition + 1, next -> {
                next.setValue(LAST_POSITION, ballot, lastPosition + 1);
                next.setValue(ENTRY, ballot, lastPosition + 1, ballot);
                acceptLog(next, owner, encodeEnd(ballot, lastPosition + 1));
            }));
        }
        for (int position = state.getValue(ADOPTED_POSITION, ballot); position <= lastPosition; position++) {
            int logEnd = encodeEnd(ballot, position);
            selectSites(site -> state.getValue(LOG_END, site) < logEnd && canVote(state, site, ballot))
                    .forEach(site ->
                            steps.add(new Step<>("accept", logEnd, site, next -> acceptLog(next, site, logEnd))));
        }
        int announcedPosition = state.getValue(ANNOUNCED_POSITION, ballot);
        if (canCommit(state, ballot, announcedPosition + 1)) {
            steps.add(new Step<>(
                    "commit",
                    ballot,
                    announcedPosition + 1,
                    next -> next.setValue(ANNOUNCED_POSITION, ballot, announcedPosition + 1)));
        }
        // A commit notice, or a fetch. Only the home and the successor act on their commit positions.
        selectSites(site -> site <= SUCCESSOR && state.getValue(COMMIT_POSITION, site) < announcedPosition)
                .forEach(site -> steps.add(new Step<>("learn", ballot, site, next -> {
                    int position = next.getValue(COMMIT_POSITION, site) + 1;
                    next.setValue(COMMIT_POSITION, site, position);
                    next.raiseValue(PROMISED_BALLOT, site, ballot);
                    next.raiseValue(LOG_END, site, encodeEnd(decodeBallot(next.getValue(LOG_END, site)), position));
                    raiseMark(next, site, 0);
                })));
    }

    private boolean canVote(ModelState state, int site, int ballot) {
        return ballot >= state.getValue(PROMISED_BALLOT, site)
                && (ballots.get(ballot).originSite() != HOME
                        || ballots.get(ballot).term() >= state.getValue(TERM, site)
                        || defect == Defect.VOTER_ACCEPTS_OLD_TERM);
    }

    private void acceptLog(ModelState state, int site, int logEnd) {
        int ballot = decodeBallot(logEnd);
        state.setValue(PROMISED_BALLOT, site, ballot);
        state.setValue(LOG_END, site, Math.max(logEnd, encodeEnd(ballot, state.getValue(COMMIT_POSITION, site))));
        state.setValue(VOTE, ballot, site, decodePosition(logEnd));
        raiseMark(state, site, 0);
        for (int position = 1; hasMajorityVote(state, ballot, position); position++) {
            if (state.getValue(CHOSEN_ENTRY, position) == 0) {
                state.setValue(CHOSEN_ENTRY, position, state.getValue(ENTRY, ballot, position) + 1);
            }
        }
    }

    /** Marks {@code logEnd} if the site cannot account for it, and clears a mark that it can account for. */
    private static void raiseMark(ModelState state, int site, int logEnd) {
        IntPredicate isBehind = end ->
                end > state.getValue(LOG_END, site) && decodePosition(end) > state.getValue(COMMIT_POSITION, site);
        if (isBehind.test(logEnd)) {
            state.raiseValue(MARK, site, logEnd);
            state.raiseValue(PROMISED_BALLOT, site, decodeBallot(logEnd));
        }
        if (!isBehind.test(state.getValue(MARK, site))) {
            state.setValue(MARK, site, 0);
        }
    }

    private boolean canCommit(ModelState state, int ballot, int position) {
        boolean ignoresSuccessor = defect == Defect.COMMIT_IGNORES_SUCCESSOR
                || (defect == Defect.RIVAL_IGNORES_SUCCESSOR
                        && ballots.get(ballot).originSite() != HOME);
        return hasMajorityVote(state, ballot, position)
                && (!scope.hasReads()
                        || (cannotMiss(state, HOME, ballot, position)
                                && (ignoresSuccessor || cannotMiss(state, SUCCESSOR, ballot, position))));
    }

    private boolean cannotMiss(ModelState state, int holder, int ballot, int position) {
        return state.getValue(VOTE, ballot, holder) >= position
                || isMajority(site -> state.getValue(VOTE, ballot, site) >= position
                        && (state.getValue(GRANT_KIND, holder, site) != LISTING_GRANT
                                || state.getValue(GRANT_END, holder, site) >= encodeEnd(ballot, position)));
    }

    /** A site starts a term of its own, or hears of one. A restart changes nothing unless the defect makes it. */
    private void addTermSteps(ModelState state, int site, List<Step<ModelState>> steps) {
        ballots.stream()
                .mapToInt(Ballot::term)
                .distinct()
                .filter(term -> term > state.getValue(TERM, site)
                        && (term % 2 == site || state.getValue(TERM, term % 2) >= term))
                .forEach(term ->
                        steps.add(new Step<>("raiseTerm", term, site, next -> next.setValue(TERM, site, term))));
        if (defect == Defect.RESTART_FORGETS_TERM) {
            steps.add(new Step<>("restart", site, 0, next -> next.setValue(TERM, site, 0)));
        }
        if (defect == Defect.RESTART_FORGETS_SUBSTITUTION
                && state.getValue(GRANT_KIND, SUCCESSOR, site) == LISTING_GRANT) {
            steps.add(new Step<>(
                    "restart", site, 0, next -> next.setValue(GRANT_KIND, SUCCESSOR, site, FORGOTTEN_GRANT)));
        }
    }

    private void addGrantSteps(ModelState state, int holder, int grantor, List<Step<ModelState>> steps) {
        // Without reads, a grant from before the holder's term would only add marks, which disable steps.
        if (holder == grantor || (!scope.hasReads() && state.getValue(TERM, grantor) < 2 - holder)) {
            return;
        }
        int logEnd = state.getValue(LOG_END, grantor);
        int grantKind = state.getValue(GRANT_KIND, holder, grantor);
        steps.add(new Step<>("grantWithList", holder, grantor, next -> {
            setGrant(next, holder, grantor, LISTING_GRANT);
            raiseMark(next, holder, logEnd);
        }));
        if (holder == SUCCESSOR && logEnd > state.getValue(LOG_END, holder) && decodePosition(logEnd) > 0) {
            steps.add(new Step<>("grantWithBacklog", holder, grantor, next -> {
                setGrant(next, holder, grantor, LISTING_GRANT);
                next.raiseValue(BACKLOG, holder, logEnd);
            }));
        }
        boolean usesPlainGrants = defect == Defect.SKIPS_WITH_PLAIN_GRANTS || defect == Defect.READS_WITH_PLAIN_GRANTS;
        if (holder == SUCCESSOR && grantKind == NO_GRANT && usesPlainGrants) {
            steps.add(new Step<>("grantPlain", holder, grantor, next -> setGrant(next, holder, grantor, PLAIN_GRANT)));
        }
        if (scope.hasReads() && grantKind != NO_GRANT) {
            steps.add(new Step<>("expire", holder, grantor, next -> setGrant(next, holder, grantor, NO_GRANT)));
        }
    }

    private void setGrant(ModelState state, int holder, int grantor, int kind) {
        state.setValue(GRANT_KIND, holder, grantor, kind);
        state.setValue(GRANT_TERM, holder, grantor, kind == NO_GRANT ? 0 : state.getValue(TERM, grantor));
        state.setValue(
                GRANT_END,
                holder,
                grantor,
                kind == NO_GRANT || !scope.hasReads() ? 0 : state.getValue(LOG_END, grantor));
    }

    /** Starts an epoch in which the last site's voter has what {@code sources} have. Elections, votes and grants end. */
    private void replaceVoter(ModelState state, int sources) {
        state.setValue(REPLACEMENT_COUNT, 0, state.getValue(REPLACEMENT_COUNT, 0) + 1);
        for (ModelState.Field field : List.of(PROMISED_BALLOT, LOG_END, COMMIT_POSITION, TERM)) {
            int highest = selectSites(site -> (sources >> site & 1) != 0)
                    .map(site -> state.getValue(field, site))
                    .reduce(0, Math::max);
            state.setValue(
                    field, scope.siteCount() - 1, field == TERM && defect == Defect.COPY_OMITS_TERM ? 0 : highest);
        }
        for (int site = 0; site < scope.siteCount(); site++) {
            setGrant(state, HOME, site, NO_GRANT);
            setGrant(state, SUCCESSOR, site, NO_GRANT);
            // A voter that is asked again in the new epoch repeats its last vote, if it still may.
            int logEnd = state.getValue(LOG_END, site);
            for (int ballot = 0; ballot < ballots.size(); ballot++) {
                state.setValue(PROMISED_SITES, ballot, 0);
                state.setValue(HIGHEST_PROMISED_END, ballot, 0);
                if (ballot != decodeBallot(logEnd) || site == scope.siteCount() - 1 || !canVote(state, site, ballot)) {
                    state.setValue(VOTE, ballot, site, 0);
                }
            }
        }
    }

    /** Returns the name of the invariant that {@code state} violates, if any. */
    @Override
    public @Nullable String findViolation(ModelState state) {
        for (int ballot = 0; ballot < ballots.size(); ballot++) {
            for (int position = 1; hasMajorityVote(state, ballot, position); position++) {
                if (state.getValue(CHOSEN_ENTRY, position) != state.getValue(ENTRY, ballot, position) + 1) {
                    return "agreement";
                }
            }
            for (int site = HOME; scope.hasReads() && site <= SUCCESSOR; site++) {
                if (state.getValue(COMMIT_POSITION, site) < state.getValue(ANNOUNCED_POSITION, ballot)
                        && canReadLocally(state, site)) {
                    return "stale read";
                }
            }
        }
        return null;
    }

    private boolean canReadLocally(ModelState state, int site) {
        int logEnd = state.getValue(LOG_END, site);
        int minGrantKind = defect == Defect.READS_WITH_PLAIN_GRANTS ? PLAIN_GRANT : LISTING_GRANT;
        return decodePosition(logEnd) <= state.getValue(COMMIT_POSITION, site)
                && state.getValue(MARK, site) == 0
                && (state.getValue(BACKLOG, site) == 0 || defect == Defect.READS_WITH_BACKLOG)
                && isMajority(grantor -> grantor == site || state.getValue(GRANT_KIND, site, grantor) >= minGrantKind);
    }

    private boolean hasMajorityVote(ModelState state, int ballot, int position) {
        return isMajority(site -> state.getValue(VOTE, ballot, site) >= position);
    }

    private boolean isMajority(IntPredicate filter) {
        return selectSites(filter).count() > scope.siteCount() / 2;
    }

    private IntStream selectSites(IntPredicate filter) {
        return IntStream.range(0, scope.siteCount()).filter(filter);
    }

    /** Returns a number that orders log ends by ballot, then by position. */
    private static int encodeEnd(int ballot, int position) {
        return ballot * POSITIONS_PER_BALLOT + position;
    }

    private static int decodeBallot(int logEnd) {
        return logEnd / POSITIONS_PER_BALLOT;
    }

    private static int decodePosition(int logEnd) {
        return logEnd % POSITIONS_PER_BALLOT;
    }
}
