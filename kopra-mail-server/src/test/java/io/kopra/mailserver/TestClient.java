package io.kopra.mailserver;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.client.config.PemFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.apache.commons.io.IOUtils;

/** Speaks IMAP or LMTP as text. Responses are joined with LF, and an IMAP command has the tag {@code t}. */
final class TestClient implements AutoCloseable {
    private static final Pattern LITERAL = Pattern.compile("\\{(\\d+)}\r\n");

    private final List<String> strings = new ArrayList<>();
    private Socket socket;
    private BufferedReader reader;

    TestClient(int port) throws IOException {
        useSocket(new Socket(InetAddress.getLoopbackAddress(), port));
    }

    void startTls(Path authorityFile) throws Exception {
        KeyStore trustedCertificates = KeyStore.getInstance(KeyStore.getDefaultType());
        trustedCertificates.load(null, null);
        trustedCertificates.setCertificateEntry("authority", PemFiles.readCertificates(authorityFile)[0]);
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(trustedCertificates);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        useSocket(context.getSocketFactory().createSocket(socket, "127.0.0.1", socket.getPort(), true));
    }

    Certificate[] getServerCertificates() throws IOException {
        return ((SSLSocket) socket).getSession().getPeerCertificates();
    }

    void sendText(String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    }

    /** Returns the next line with its literals, or null at the end of the stream. An IMAP response must follow the grammar. */
    String readLine() throws IOException {
        StringBuilder response = new StringBuilder();
        StringBuilder text = new StringBuilder();
        while (true) {
            StringBuilder line = new StringBuilder();
            for (int value = 0; value != '\n'; line.append((char) value)) {
                value = reader.read();
                if (value < 0) {
                    return null;
                }
            }
            response.append(line);
            text.append(line, 0, Math.max(0, line.length() - 2));
            Matcher literal = LITERAL.matcher(line);
            if (!literal.find()) {
                break;
            }
            char[] content = new char[Integer.parseInt(literal.group(1))];
            IOUtils.readFully(reader, content);
            response.append(content);
            text.append(content);
        }
        if (!Character.isDigit(response.charAt(0))) {
            strings.addAll(ResponseParser.parseResponse(response.toString()));
        }
        return text.toString();
    }

    /** Runs {@code command}, and returns the values of the strings in its responses. */
    List<String> readStrings(String command) throws IOException {
        strings.clear();
        requireOk(command);
        return List.copyOf(strings);
    }

    /** Makes the server's next write fail. */
    void resetConnection() throws IOException {
        socket.setSoLinger(true, 0);
        socket.close();
    }

    /** Returns the lines through the first that matches {@code lastLineRegex}, or through the end of the stream. */
    String readThrough(String lastLineRegex) throws IOException {
        StringJoiner lines = new StringJoiner("\n");
        for (String line = readLine(); line != null; line = readLine()) {
            lines.add(line);
            if (line.matches(lastLineRegex)) {
                break;
            }
        }
        return lines.toString();
    }

    String runImap(String command) throws IOException {
        sendText("t " + command + "\r\n");
        return readThrough("t .*");
    }

    String requireOk(String command) throws IOException {
        String response = runImap(command);
        assertThat(response).containsPattern("(?m)^t OK");
        return response;
    }

    String appendMessage(String folder, String message) throws IOException {
        return runImap("APPEND " + folder + " {" + message.length() + "+}\r\n" + message);
    }

    String runLmtp(String command) throws IOException {
        sendText(command + "\r\n");
        return readThrough("\\d+ .*");
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private void useSocket(Socket newSocket) throws IOException {
        socket = newSocket;
        socket.setSoTimeout((int) TestStore.TIMEOUT.toMillis());
        reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
    }
}
