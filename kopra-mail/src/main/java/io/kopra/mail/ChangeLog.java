package io.kopra.mail;

import static io.kopra.mail.AccountUpdate.CHANGES_PER_PAGE;
import static io.kopra.mail.Values.parseValue;

import io.kopra.api.Key;
import io.kopra.api.ProcedureRefusedException;
import io.kopra.api.ReadTransaction;
import io.kopra.mail.proto.Account;
import io.kopra.mail.proto.Change;
import io.kopra.mail.proto.ChangePage;
import io.kopra.mail.proto.SyncToken;
import java.util.ArrayList;
import java.util.List;

/**
 * The part of an account's change log that follows {@code afterSequence}.
 *
 * @param page the row at {@link #createPageKey}, which is empty until that page is full
 */
record ChangeLog(long afterSequence, ChangePage page, Account account) {
    static Key createPageKey(long afterSequence) {
        return AccountKeys.createChangePageKey(afterSequence / CHANGES_PER_PAGE);
    }

    /** Refuses the action unless a device that has synchronized up to {@code token} can go on from there. */
    static void requireValidToken(ReadTransaction transaction, SyncToken token) {
        ChangePage page = parseValue(ChangePage.parser(), transaction.getValue(createPageKey(token.getSequence())));
        Account account = parseValue(Account.parser(), transaction.getValue(AccountKeys.ACCOUNT_KEY));
        if (AccountUpdate.needsReset(account, transaction.getResetToken())
                || !new ChangeLog(token.getSequence(), page, account).followsTag(token.getTag())) {
            throw new ProcedureRefusedException(
                    "STALE_SYNC_TOKEN",
                    "The change log does not continue from sync_token.sequence " + token.getSequence());
        }
    }

    /** Returns whether the log contains {@code afterSequence}, and no later reset. */
    boolean containsSequence() {
        return afterSequence >= account.getResetSequence() && afterSequence <= account.getChangeCount();
    }

    /** Also requires that the change at {@code afterSequence} has {@code tag}, and so is not of a lost history. */
    boolean followsTag(int tag) {
        if (!containsSequence()) {
            return false;
        }
        boolean isInPage = page.getChangesCount() > 0;
        int precedingCount = (int) (afterSequence % CHANGES_PER_PAGE);
        if (precedingCount == 0) {
            return tag == (isInPage ? page.getPreviousTag() : account.getPreviousTag());
        }
        return tag
                == (isInPage ? page.getChangesList() : account.getRecentChangesList())
                        .get(precedingCount - 1)
                        .getTag();
    }

    /** Returns up to {@code limit} consecutive changes. */
    List<Change> listChanges(int limit) {
        List<Change> changes = new ArrayList<>();
        appendConsecutive(changes, page.getChangesList(), limit);
        appendConsecutive(changes, account.getRecentChangesList(), limit);
        return changes;
    }

    /** Returns a reset that takes the place of all changes up to the latest. */
    Change createReset() {
        int recentCount = account.getRecentChangesCount();
        return Change.newBuilder()
                .setKind(Change.Kind.RESET)
                .setSequence(account.getChangeCount())
                .setTag(
                        recentCount == 0
                                ? account.getPreviousTag()
                                : account.getRecentChanges(recentCount - 1).getTag())
                .build();
    }

    private void appendConsecutive(List<Change> changes, List<Change> candidates, int limit) {
        for (Change candidate : candidates) {
            if (changes.size() < limit && candidate.getSequence() == afterSequence + changes.size() + 1) {
                changes.add(candidate);
            }
        }
    }
}
