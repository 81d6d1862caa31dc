package io.kopra.mail;

import static io.kopra.mail.Values.parseValue;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.proto.Row;
import io.kopra.mail.proto.Account;
import io.kopra.mail.proto.Change;
import io.kopra.mail.proto.ChangePage;
import io.kopra.mail.proto.FolderCounts;
import io.kopra.mail.proto.Mail;
import io.kopra.mail.proto.MessageLocation;
import io.kopra.mail.proto.MessageSummary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Checks that the counts, indexes, bodies, contacts and events of an account are those that its change log implies. */
public final class AccountRecount {
    private Account account = Account.getDefaultInstance();
    private final List<Change> changes = new ArrayList<>();
    private final Map<Long, MessageSummary> summaries = new HashMap<>();
    /** The key of each row outside the account row and the change log, with the part of its value that is logged. */
    private final Map<Key, Integer> storedRows = new HashMap<>();

    private final List<String> problems = new ArrayList<>();

    /**
     * Recounts an account.
     *
     * @param rows all rows of the group at one position, in key order
     * @param messageConsumer receives each stored message
     */
    public AccountRecount(Iterable<Row> rows, Consumer<Mail> messageConsumer) {
        for (Row row : rows) {
            addRow(Key.fromBytes(row.getKey()), row.getValue(), messageConsumer);
        }
        changes.addAll(account.getRecentChangesList());
        checkSequences();
        replayChanges();
    }

    /** Returns the whole change log. */
    public List<Change> getChanges() {
        return changes;
    }

    /** Returns a description of each inconsistency. */
    public List<String> getProblems() {
        return problems;
    }

    private void addRow(Key key, ByteString value, Consumer<Mail> messageConsumer) {
        switch ((int) key.getLong(0)) {
            case AccountKeys.ACCOUNT -> account = parseValue(Account.parser(), value);
            case AccountKeys.CHANGE_PAGES ->
                changes.addAll(parseValue(ChangePage.parser(), value).getChangesList());
            case AccountKeys.UID_INDEX ->
                storedRows.put(key, parseValue(MessageLocation.parser(), value).getFolderId());
            case AccountKeys.FOLDER_INDEX -> {
                MessageSummary summary = parseValue(MessageSummary.parser(), value);
                summaries.put(summary.getUid(), summary);
                storedRows.put(key, summary.getFlags());
            }
            case AccountKeys.BODIES -> {
                MessageSummary summary = summaries.getOrDefault(key.getLong(1), MessageSummary.getDefaultInstance());
                messageConsumer.accept(Mail.newBuilder()
                        .setEnvelope(summary.getEnvelope())
                        .setBody(value)
                        .build());
                storedRows.put(key, 0);
            }
            default -> storedRows.put(key, 0);
        }
    }

    private void checkSequences() {
        long lastSequence = 0;
        for (Change change : changes) {
            lastSequence = Math.max(lastSequence + 1, change.getKind() == Change.Kind.RESET ? change.getSequence() : 0);
            if (!checkEqual("change sequence", lastSequence, change.getSequence())) {
                return;
            }
        }
        checkEqual("change count", lastSequence, account.getChangeCount());
    }

    private void replayChanges() {
        Map<Long, Change> messages = new HashMap<>();
        Map<Key, Integer> expectedRows = new HashMap<>();
        long lastUid = 0;
        for (Change change : changes) {
            long itemId = change.getItemId();
            switch (change.getKind()) {
                case MESSAGE_DELIVERED, MESSAGE_SENT -> messages.put(++lastUid, change);
                case MESSAGE_FLAGGED, MESSAGE_MOVED -> messages.put(itemId, change);
                case MESSAGE_DELETED -> messages.remove(itemId);
                case CONTACT_SAVED -> expectedRows.put(AccountKeys.createContactKey(itemId), 0);
                case CONTACT_DELETED -> expectedRows.remove(AccountKeys.createContactKey(itemId));
                case EVENT_SAVED -> expectedRows.put(AccountKeys.createEventKey(itemId), 0);
                case EVENT_DELETED -> expectedRows.remove(AccountKeys.createEventKey(itemId));
                case MAIL_SCHEDULED -> expectedRows.put(AccountKeys.createScheduledMailKey(itemId), 0);
                case MAIL_UNSCHEDULED -> expectedRows.remove(AccountKeys.createScheduledMailKey(itemId));
                case RESET -> lastUid = change.getSequence();
                case NONE, UNRECOGNIZED -> problems.add("change " + change.getSequence() + " has no known kind");
            }
        }
        Map<Integer, FolderCounts> folders = new HashMap<>();
        for (Change message : messages.values()) {
            long uid = message.getItemId();
            int folderId = message.getFolderId();
            expectedRows.put(AccountKeys.createLocationKey(uid), folderId);
            expectedRows.put(AccountKeys.createSummaryKey(folderId, uid), message.getFlags());
            expectedRows.put(AccountKeys.createBodyKey(uid), 0);
            FolderCounts counts = folders.getOrDefault(
                    folderId, FolderCounts.newBuilder().setFolderId(folderId).build());
            folders.put(folderId, AccountUpdate.addToCounts(counts, message.getFlags(), 1));
        }
        checkEqual("last UID", lastUid, account.getLastUid());
        checkEqual("folder counts", new HashSet<>(folders.values()), new HashSet<>(account.getFoldersList()));
        checkRows(expectedRows);
    }

    private void checkRows(Map<Key, Integer> expectedRows) {
        Set<Key> keys = new HashSet<>(expectedRows.keySet());
        keys.addAll(storedRows.keySet());
        for (Key key : keys) {
            Integer storedValue = storedRows.get(key);
            if (storedValue == null) {
                problems.add("row " + key.decodeElements() + " is missing");
            } else if (!storedValue.equals(expectedRows.get(key))) {
                problems.add("row " + key.decodeElements() + " contradicts the change log");
            }
        }
    }

    private <T> boolean checkEqual(String name, T expected, T actual) {
        boolean isEqual = expected.equals(actual);
        if (!isEqual) {
            problems.add("%s: expected %s, but found %s"
                    .formatted(name, expected, actual)
                    .replace('\n', ' '));
        }
        return isEqual;
    }
}
