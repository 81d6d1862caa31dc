package io.kopra.mail;

import io.kopra.api.Key;

/** The rows of a user's group. The first element of each key is its table, as an integer because that is short. A timer has the key of its row. */
final class AccountKeys {
    /** {@code ()} to Account. */
    static final int ACCOUNT = 0;
    /** {@code (page index)} to ChangePage. */
    static final int CHANGE_PAGES = 1;
    /** {@code (UID)} to MessageLocation. */
    static final int UID_INDEX = 2;
    /** {@code (folder id, UID)} to MessageSummary, so that one scan lists a folder. */
    static final int FOLDER_INDEX = 3;
    /** {@code (contact id)} to Contact. */
    static final int CONTACTS = 4;
    /** {@code (event id)} to Event. */
    static final int EVENTS = 5;
    /** {@code (UID)} to the body, which is written once: flags and moves change only the indexes. */
    static final int BODIES = 6;
    /** {@code (schedule id)} to ScheduledMail. */
    static final int SCHEDULED_MAILS = 7;

    static final Key ACCOUNT_KEY = Key.fromElements(ACCOUNT);
    static final Key EVENTS_PREFIX = Key.fromElements(EVENTS);

    private AccountKeys() {}

    static Key createChangePageKey(long pageIndex) {
        return Key.fromElements(CHANGE_PAGES, pageIndex);
    }

    static Key createLocationKey(long uid) {
        return Key.fromElements(UID_INDEX, uid);
    }

    static Key createFolderKey(int folderId) {
        return Key.fromElements(FOLDER_INDEX, folderId);
    }

    static Key createSummaryKey(int folderId, long uid) {
        return Key.fromElements(FOLDER_INDEX, folderId, uid);
    }

    static Key createContactKey(long contactId) {
        return Key.fromElements(CONTACTS, contactId);
    }

    static Key createEventKey(long eventId) {
        return Key.fromElements(EVENTS, eventId);
    }

    static Key createScheduledMailKey(long scheduleId) {
        return Key.fromElements(SCHEDULED_MAILS, scheduleId);
    }

    static Key createBodyKey(long uid) {
        return Key.fromElements(BODIES, uid);
    }
}
