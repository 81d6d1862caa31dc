package peers;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.apache.commons.dbcp2.BasicDataSource;

/** Every site uses the primary, since a standby's reads are not linearizable. A read and a commit are one statement each. */
final class PostgresqlStore implements Store {
    private static final int MAX_CONNECTIONS_PER_SITE = 800;
    private static final String LOCK_NOT_AVAILABLE = "55P03";

    /** The free space lets a counter's update stay in its page, with no index write. */
    private static final String SCHEMA = """
            CREATE TABLE roots (mailbox int PRIMARY KEY, version bigint, value bytea) WITH (fillfactor = 70);
            CREATE TABLE folders (mailbox int PRIMARY KEY, value bytea) WITH (fillfactor = 70);
            CREATE TABLE messages (mailbox int, id bigint, value bytea, PRIMARY KEY (mailbox, id));
            CREATE TABLE index_rows (mailbox int, id bigint, value bytea, PRIMARY KEY (mailbox, id))""";

    private static final String CREATE_MAILBOXES = """
            WITH root AS (INSERT INTO roots SELECT generate_series(?, ?), 0, ? RETURNING mailbox, value)
            INSERT INTO folders SELECT mailbox, value FROM root""";

    private static final String COMMIT_ROWS = """
            WITH root AS (UPDATE roots SET version = version + 1, value = ? WHERE mailbox = ? AND version = ? RETURNING mailbox),
                message AS (INSERT INTO messages SELECT mailbox, ?, ? FROM root),
                index_row AS (INSERT INTO index_rows SELECT mailbox, ?, ? FROM root)
            UPDATE folders SET value = ? WHERE mailbox = (SELECT mailbox FROM root)""";

    private static final String READ_COUNTS = """
            SELECT roots.value, folders.value,
                (SELECT count(*) FROM messages WHERE mailbox = roots.mailbox),
                (SELECT count(*) FROM index_rows WHERE mailbox = roots.mailbox)
            FROM roots JOIN folders USING (mailbox) WHERE mailbox = ?""";

    private interface ResultReader<T> {
        T readResult(PreparedStatement statement) throws SQLException;
    }

    private final BasicDataSource[] pools = new BasicDataSource[SITE_COUNT];

    PostgresqlStore() throws SQLException {
        for (int site = 0; site < SITE_COUNT; site++) {
            pools[site] = new BasicDataSource();
            pools[site].setUrl("jdbc:postgresql://" + Store.getProxyHost(site, LEADER_SITE)
                    + "/postgres?user=postgres&sslmode=disable&prepareThreshold=1");
            // The test would add a round trip to each statement.
            pools[site].setTestOnBorrow(false);
            pools[site].setMaxIdle(MAX_CONNECTIONS_PER_SITE);
            pools[site].setMaxTotal(MAX_CONNECTIONS_PER_SITE);
        }
        executeStatement(LEADER_SITE, SCHEMA, PreparedStatement::execute);
    }

    @Override
    public void createMailboxes(int firstMailbox, int mailboxCount, byte[] rootRow) throws SQLException {
        executeStatement(LEADER_SITE, CREATE_MAILBOXES, PreparedStatement::execute,
                firstMailbox, firstMailbox + mailboxCount - 1, rootRow);
    }

    @Override
    public Root readRoot(int site, int mailbox) throws SQLException {
        return executeStatement(site, "SELECT version, value FROM roots WHERE mailbox = ?", statement -> {
            ResultSet row = readFirstRow(statement);
            return new Root(row.getLong(1), Store.decodeCounter(row.getBytes(2)));
        }, mailbox);
    }

    @Override
    public boolean commitRows(int site, int mailbox, Root expectedRoot, Rows rows) throws SQLException {
        try {
            return 1 == executeStatement(site, COMMIT_ROWS, PreparedStatement::executeUpdate,
                    rows.root(), mailbox, expectedRoot.version(), rows.messageId(), rows.message(),
                    rows.messageId(), rows.folderIndex(), rows.folderCounter());
        } catch (SQLException exception) {
            if (LOCK_NOT_AVAILABLE.equals(exception.getSQLState())) return false;
            throw exception;
        }
    }

    @Override
    public Counts readCounts(int mailbox) throws SQLException {
        return executeStatement(LEADER_SITE, READ_COUNTS, statement -> {
            ResultSet row = readFirstRow(statement);
            return new Counts(Store.decodeCounter(row.getBytes(1)), Store.decodeCounter(row.getBytes(2)),
                    row.getLong(3), row.getLong(4));
        }, mailbox);
    }

    private static ResultSet readFirstRow(PreparedStatement statement) throws SQLException {
        ResultSet row = statement.executeQuery();
        row.next();
        return row;
    }

    private <T> T executeStatement(int site, String sql, ResultReader<T> reader, Object... parameters) throws SQLException {
        try (Connection connection = pools[site].getConnection();
                PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int index = 0; index < parameters.length; index++) statement.setObject(index + 1, parameters[index]);
            return reader.readResult(statement);
        }
    }
}
