package io.kopra.server.metrics;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.RateLimiter;
import com.google.gson.JsonObject;
import io.kopra.storage.OpenDirectory;
import java.util.Objects;
import java.util.logging.Formatter;
import java.util.logging.Handler;
import java.util.logging.LogManager;
import java.util.logging.LogRecord;
import java.util.logging.Logger;

/** Formats each log record as one line of JSON, so that no text in a message can pose as another record. */
public final class LogFormatter extends Formatter {
    /** Works in a shutdown hook too. */
    public static final Logger SHUTDOWN_LOGGER = Logger.getAnonymousLogger();

    private static final int MAX_GRPC_RECORDS_PER_SECOND = 10;

    private final String nodeName;

    LogFormatter(String nodeName) {
        this.nodeName = nodeName;
    }

    /** Sends the process's logs to standard error in this format. Afterwards no log and no print of a procedure blocks. */
    public static void installHandler(String nodeName) {
        LogManager.getLogManager().reset();
        AsyncLogHandler handler = new AsyncLogHandler(System.err, new LogFormatter(nodeName));
        System.setErr(handler.createStream());
        System.setOut(new AsyncLogHandler(System.out, handler.getFormatter()).createStream());
        // gRPC logs a stack trace for each stream of a broken connection, on the I/O thread that serves the others.
        RateLimiter grpcRate = RateLimiter.create(MAX_GRPC_RECORDS_PER_SECOND);
        handler.setFilter(logRecord ->
                !String.valueOf(logRecord.getLoggerName()).startsWith("io.grpc.") || grpcRate.tryAcquire());
        Logger.getLogger("").addHandler(handler);
        // At exit, LogManager removes the handlers of the loggers that it knows, while the node is still stopping.
        SHUTDOWN_LOGGER.setUseParentHandlers(false);
        SHUTDOWN_LOGGER.addHandler(handler);
    }

    /** Waits briefly until the records logged so far are written. */
    public static void flushRecords() {
        for (Handler handler : SHUTDOWN_LOGGER.getHandlers()) {
            handler.flush();
        }
    }

    @Override
    public String format(LogRecord logRecord) {
        JsonObject line = new JsonObject();
        line.addProperty("time", logRecord.getInstant().toString());
        line.addProperty("level", logRecord.getLevel().getName());
        line.addProperty("node", nodeName);
        line.addProperty("logger", Objects.requireNonNullElse(logRecord.getLoggerName(), "io.kopra.server"));
        line.addProperty("message", OpenDirectory.replaceOpenPaths(String.valueOf(formatMessage(logRecord))));
        if (logRecord.getThrown() != null) {
            line.addProperty("exception", Throwables.getStackTraceAsString(logRecord.getThrown()));
        }
        return line + "\n";
    }
}
