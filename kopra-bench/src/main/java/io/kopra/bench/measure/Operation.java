package io.kopra.bench.measure;

/** The operations of all workloads, by which results are broken down. */
public enum Operation {
    DELIVER,
    SET_FLAGS,
    MOVE,
    DELETE,
    SEND,
    EDIT,
    FOLDER_COUNTS,
    CHANGES_SINCE,
    LIST_PAGE,
    FETCH_BODY,
    READ_AND_COMMIT,
    BOOK,
    RESPONSE_COUNTS,
    INVITE,
    RECEIVE_INVITATION,
    INCREMENT,
    NOTIFY
}
