package io.kopra.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.kopra.api.KopraException;
import io.kopra.cli.framework.CommandException;
import io.kopra.cli.framework.Json;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URL;
import java.net.URLDecoder;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Answers the console's HTTP requests: the page's files, {@code /api/state} and {@code /api/group?id=}. */
final class ConsoleHandler implements HttpHandler {
    /**
     * Another name that resolves to loopback belongs to a foreign page (DNS rebinding). The port is free, because an
     * SSH tunnel may change it.
     */
    private static final Pattern LOOPBACK_HOST =
            Pattern.compile("(localhost|127\\.0\\.0\\.1|\\[::1])(:\\d+)?", Pattern.CASE_INSENSITIVE);

    private static final Pattern FILE_PATH = Pattern.compile("/([a-z-]+\\.(html|css|js|svg))");
    private static final String JSON_TYPE = "application/json";
    private static final Map<String, String> CONTENT_TYPES_BY_EXTENSION =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");
    private static final Map<String, String> RESPONSE_HEADERS = Map.of(
            "Content-Security-Policy",
            "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
                    + " base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'",
            "Cross-Origin-Resource-Policy",
            "same-origin",
            "X-Content-Type-Options",
            "nosniff",
            "Cache-Control",
            "no-store");
    private static final String GROUP_QUERY_PREFIX = "id=";
    private static final int MAX_CONCURRENT_LOOKUPS = 8;

    private final ClusterPoller poller;
    private final String pathPrefix;
    private final Semaphore lookupPermits = new Semaphore(MAX_CONCURRENT_LOOKUPS);

    private record Reply(int statusCode, String contentType, String body) {}

    /** {@code pathPrefix} starts and ends with a slash. It is secret, since every user of the machine can connect to loopback. */
    ConsoleHandler(ClusterPoller poller, String pathPrefix) {
        this.pathPrefix = pathPrefix;
        this.poller = poller;
    }

    @Override
    public void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            Reply reply = computeReply(exchange);
            byte[] body = reply.body().getBytes(UTF_8);
            RESPONSE_HEADERS.forEach(exchange.getResponseHeaders()::set);
            exchange.getResponseHeaders().set("Content-Type", reply.contentType() + "; charset=utf-8");
            exchange.sendResponseHeaders(reply.statusCode(), body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private Reply computeReply(HttpExchange exchange) throws IOException {
        String host = String.valueOf(exchange.getRequestHeaders().getFirst("Host"));
        if (!LOOPBACK_HOST.matcher(host).matches()) {
            return createErrorReply(HttpURLConnection.HTTP_FORBIDDEN, "The Host header must be localhost or 127.0.0.1");
        }
        if (!exchange.getRequestMethod().equals("GET")) {
            exchange.getResponseHeaders().set("Allow", "GET");
            return createErrorReply(HttpURLConnection.HTTP_BAD_METHOD, "The console is read-only: use GET");
        }
        String fullPath = exchange.getRequestURI().getRawPath();
        if (!MessageDigest.isEqual(
                pathPrefix.getBytes(UTF_8), Arrays.copyOf(fullPath.getBytes(UTF_8), pathPrefix.length()))) {
            return createErrorReply(
                    HttpURLConnection.HTTP_FORBIDDEN,
                    "The path lacks the access token: open the address that `kopra console` has printed");
        }
        String path = fullPath.substring(pathPrefix.length() - 1);
        try {
            return switch (path) {
                case "/api/state" -> {
                    exchange.getResponseHeaders()
                            .set("Age", String.valueOf(poller.getStateAge().toSeconds()));
                    yield new Reply(HttpURLConnection.HTTP_OK, JSON_TYPE, poller.getStateJson());
                }
                case "/api/group" -> describeGroup(exchange.getRequestURI().getRawQuery());
                case "/" -> readFile("/index.html");
                default -> readFile(path);
            };
        } catch (KopraException e) {
            return createErrorReply(
                    HttpURLConnection.HTTP_BAD_REQUEST, e.getError().getMessage());
        } catch (CommandException e) {
            return createErrorReply(
                    HttpURLConnection.HTTP_UNAVAILABLE, e.getError().message());
        }
    }

    private Reply describeGroup(@Nullable String rawQuery) {
        if (rawQuery == null || !rawQuery.startsWith(GROUP_QUERY_PREFIX)) {
            return createErrorReply(HttpURLConnection.HTTP_BAD_REQUEST, "Use /api/group?id=GROUP");
        }
        if (!lookupPermits.tryAcquire()) {
            return createErrorReply(
                    HttpURLConnection.HTTP_UNAVAILABLE, MAX_CONCURRENT_LOOKUPS + " look-ups are already running");
        }
        try {
            String groupId = URLDecoder.decode(rawQuery.substring(GROUP_QUERY_PREFIX.length()), UTF_8);
            return new Reply(HttpURLConnection.HTTP_OK, JSON_TYPE, Json.formatValue(poller.describeGroup(groupId)));
        } finally {
            lookupPermits.release();
        }
    }

    private static Reply readFile(String path) throws IOException {
        Matcher matcher = FILE_PATH.matcher(path);
        URL resource = matcher.matches() ? ConsoleHandler.class.getResource(matcher.group(1)) : null;
        if (resource == null) {
            return createErrorReply(HttpURLConnection.HTTP_NOT_FOUND, "The console has no such file");
        }
        return new Reply(
                HttpURLConnection.HTTP_OK,
                Objects.requireNonNull(CONTENT_TYPES_BY_EXTENSION.get(matcher.group(2))),
                Resources.toString(resource, UTF_8));
    }

    private static Reply createErrorReply(int statusCode, String message) {
        return new Reply(statusCode, "text/plain", message);
    }
}
