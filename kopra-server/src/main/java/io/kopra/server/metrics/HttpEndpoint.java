package io.kopra.server.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.kopra.client.config.Addresses;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** Serves {@code /metrics}, {@code /ready} and {@code /live} over plain HTTP. */
public final class HttpEndpoint implements AutoCloseable {
    private static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final HttpServer server;
    private final NodeMonitor monitor;
    private final Supplier<String> metricsText;

    public HttpEndpoint(String address, NodeMonitor monitor, Supplier<String> metricsText) throws IOException {
        this.monitor = monitor;
        this.metricsText = metricsText;
        InetSocketAddress parsed = Addresses.parseAddress(address);
        try {
            server = HttpServer.create(new InetSocketAddress(parsed.getHostString(), parsed.getPort()), 0);
        } catch (IOException e) {
            throw new IOException("Cannot listen on the metrics address " + address + ": " + e.getMessage(), e);
        }
        server.createContext("/", this::handleRequest);
        server.setExecutor(executor);
        server.start();
    }

    @Override
    public void close() {
        server.stop(0);
        executor.shutdown();
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            switch (exchange.getRequestURI().getPath()) {
                case "/metrics" -> sendText(exchange, HttpURLConnection.HTTP_OK, metricsText.get());
                case "/ready" -> sendCheck(exchange, "ready", monitor.isReady());
                case "/live" -> sendCheck(exchange, "live", monitor.isLive());
                default -> sendText(exchange, HttpURLConnection.HTTP_NOT_FOUND, "Use /metrics, /ready or /live\n");
            }
        }
    }

    private void sendCheck(HttpExchange exchange, String property, boolean isTrue) throws IOException {
        sendText(
                exchange,
                isTrue ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE,
                "%s%s: state=%s\n"
                        .formatted(
                                isTrue ? "" : "not ",
                                property,
                                monitor.getStatus().getState()));
    }

    private static void sendText(HttpExchange exchange, int statusCode, String text) throws IOException {
        byte[] body = text.getBytes(UTF_8);
        exchange.getResponseHeaders().set("Content-Type", CONTENT_TYPE);
        exchange.sendResponseHeaders(statusCode, body.length);
        exchange.getResponseBody().write(body);
    }
}
