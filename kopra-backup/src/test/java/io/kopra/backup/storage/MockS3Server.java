package io.kopra.backup.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.kopra.api.proto.S3Location;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One bucket on loopback. It ignores signatures and ranges, and its pages have {@link #PAGE_SIZE} elements. */
final class MockS3Server implements AutoCloseable {
    static final int PAGE_SIZE = 3;

    record Reply(int status, String body) {
        static Reply createError(int status, String code) {
            return new Reply(status, "<Error><Code>" + code + "</Code><Message>" + code + "</Message></Error>");
        }
    }

    /** Closes the connection after headers that announce a body. */
    static final Reply HEADERS_WITHOUT_BODY = new Reply(200, "unsent");

    /** {@code content} is null in a delete marker. A later version has a lower {@code id}. */
    private record Version(String id, @Nullable String content) {}

    /** Its result, unless null, replaces the request's effect and reply. */
    volatile Function<HttpExchange, @Nullable Reply> interceptor = _ -> null;

    volatile boolean isVersioned;
    volatile boolean omitsDeleteMarkers;

    private final NavigableMap<String, List<Version>> versionsByKey = new TreeMap<>();
    private final HttpServer server;
    private int nextVersionId = 999_999;

    MockS3Server() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
            String requestBody = new String(exchange.getRequestBody().readAllBytes(), ISO_8859_1);
            Reply injected = interceptor.apply(exchange);
            Reply reply = injected == null ? executeRequest(exchange, requestBody) : injected;
            if (omitsDeleteMarkers) {
                exchange.getResponseHeaders().remove("x-amz-delete-marker");
            }
            if (reply.equals(HEADERS_WITHOUT_BODY)) {
                exchange.sendResponseHeaders(200, 100);
                exchange.getResponseBody().flush();
                throw new IOException("injected");
            }
            exchange.sendResponseHeaders(
                    reply.status(), reply.body().isEmpty() ? -1 : reply.body().length());
            exchange.getResponseBody().write(reply.body().getBytes(ISO_8859_1));
            exchange.close();
        });
        server.setExecutor(Thread::startVirtualThread);
        server.start();
    }

    S3Location getLocation() {
        return createLocation(server.getAddress().getPort());
    }

    static S3Location createLocation(int port) {
        return S3Location.newBuilder()
                .setEndpoint("http://127.0.0.1:" + port)
                .setRegion("us-east-1")
                .setBucket("bucket")
                .setPrefix("prefix/")
                .setAccessKeyId("test")
                .setSecretAccessKey("test")
                .build();
    }

    /** Returns the keys that have any version or delete marker. */
    synchronized List<String> listStoredKeys() {
        return List.copyOf(versionsByKey.keySet());
    }

    private synchronized Reply executeRequest(HttpExchange exchange, String body) {
        Map<String, String> query = new HashMap<>();
        for (String parameter : Splitter.on('&')
                .split(requireNonNullElse(exchange.getRequestURI().getQuery(), ""))) {
            List<String> parts = Splitter.on('=').splitToList(parameter);
            query.put(parts.getFirst(), parts.getLast());
        }
        if (query.containsKey("prefix")) {
            return query.containsKey("versions") ? listVersions(query) : listObjects(query);
        }
        String key = exchange.getRequestURI().getPath().substring("/bucket/".length());
        List<Version> versions = versionsByKey.computeIfAbsent(key, _ -> new ArrayList<>());
        Reply reply = new Reply(200, "");
        if (exchange.getRequestMethod().equals("GET")) {
            String content = versions.isEmpty() ? null : versions.getLast().content();
            reply = content == null ? Reply.createError(404, "NoSuchKey") : new Reply(200, content);
        } else if (exchange.getRequestMethod().equals("PUT")) {
            String content = body.replaceAll("(^|\r\n)\\p{XDigit}+;chunk-signature=\\w+\r\n(\r\n$)?", "");
            versions.add(new Version(String.valueOf(nextVersionId--), content));
        } else if (query.containsKey("versionId")) {
            versions.removeIf(version -> version.id().equals(query.get("versionId")));
        } else if (isVersioned) {
            versions.add(new Version(String.valueOf(nextVersionId--), null));
            exchange.getResponseHeaders().add("x-amz-delete-marker", "true");
        } else {
            versions.clear();
        }
        versionsByKey.values().removeIf(List::isEmpty);
        return reply;
    }

    private Reply listObjects(Map<String, String> query) {
        String prefix = requireNonNull(query.get("prefix"));
        NavigableMap<String, String> elements = new TreeMap<>();
        versionsByKey.forEach((key, versions) -> {
            String content = versions.getLast().content();
            if (key.startsWith(prefix) && content != null) {
                String directory = key.substring(0, key.indexOf('/', prefix.length()) + 1);
                if (query.containsKey("delimiter") && !directory.isEmpty()) {
                    elements.put(
                            directory, "<CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes>".formatted(directory));
                } else {
                    elements.put(
                            key, "<Contents><Key>%s</Key><Size>%d</Size></Contents>".formatted(key, content.length()));
                }
            }
        });
        return formatPage(
                "ListBucketResult", elements, query.getOrDefault("continuation-token", ""), "NextContinuationToken");
    }

    private Reply listVersions(Map<String, String> query) {
        NavigableMap<String, String> elements = new TreeMap<>();
        versionsByKey.forEach((key, versions) -> versions.forEach(version -> elements.put(
                key + "!" + version.id(),
                "<%1$s><Key>%2$s</Key><VersionId>%3$s</VersionId><IsLatest>%4$b</IsLatest></%1$s>"
                        .formatted(
                                version.content() == null ? "DeleteMarker" : "Version",
                                key,
                                version.id(),
                                version.equals(versions.getLast())))));
        elements.keySet().removeIf(key -> !key.startsWith(requireNonNull(query.get("prefix"))));
        return formatPage("ListVersionsResult", elements, query.getOrDefault("key-marker", ""), "NextKeyMarker");
    }

    private static Reply formatPage(
            String rootTag, NavigableMap<String, String> elements, String pageToken, String tokenTag) {
        List<String> keys = elements.tailMap(pageToken, false).keySet().stream()
                .limit(PAGE_SIZE)
                .toList();
        boolean isTruncated = !keys.isEmpty() && elements.higherKey(keys.getLast()) != null;
        StringBuilder page = new StringBuilder("<IsTruncated>" + isTruncated + "</IsTruncated>");
        keys.forEach(key -> page.append(elements.get(key)));
        if (isTruncated) {
            page.append("<%1$s>%2$s</%1$s>".formatted(tokenTag, keys.getLast()));
        }
        return new Reply(200, "<%1$s>%2$s</%1$s>".formatted(rootTag, page));
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
