package io.kopra.mailstore.launch;

import com.google.common.io.MoreFiles;
import io.kopra.client.KopraClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;

/** A running IMAP and LMTP server. */
public interface MailServer extends AutoCloseable {
    /** Returns the bound addresses under the names {@code imap}, {@code lmtp} and, if it is enabled, {@code imaps}. */
    Map<String, InetSocketAddress> getAddresses();

    /** Closes the listeners and their connections, but not the client. */
    @Override
    void close();

    /** The service that the module {@code kopra-mail-server} provides. */
    interface Provider {
        MailServer startServer(KopraClient client, MailServerOptions options) throws IOException;
    }

    /** Starts the server whose jars are in {@code mail-server/} beside this class's jar. The class loader stays open. */
    static MailServer startServer(KopraClient client, MailServerOptions options) throws IOException {
        URL ownJar = MailServer.class.getProtectionDomain().getCodeSource().getLocation();
        Path directory = Path.of(URI.create(ownJar.toString())).resolveSibling("mail-server");
        List<URL> jarUrls = new ArrayList<>();
        for (Path jar : MoreFiles.listFiles(directory)) {
            jarUrls.add(jar.toUri().toURL());
        }
        ClassLoader loader =
                new URLClassLoader("mail-server", jarUrls.toArray(URL[]::new), MailServer.class.getClassLoader());
        // The server's threads inherit the context class loader, in which its libraries look up their own services.
        Thread thread = Thread.currentThread();
        ClassLoader previousLoader = thread.getContextClassLoader();
        thread.setContextClassLoader(loader);
        try {
            return ServiceLoader.load(Provider.class, loader)
                    .findFirst()
                    .orElseThrow(
                            () -> new IOException("The directory " + directory + " lacks the jar of kopra-mail-server"))
                    .startServer(client, options);
        } finally {
            thread.setContextClassLoader(previousLoader);
        }
    }
}
