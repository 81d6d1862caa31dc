package io.kopra.bench.workload;

import io.kopra.api.Key;
import io.kopra.client.AsyncKopraClient;
import io.kopra.client.ClientConfig;
import io.kopra.client.KopraClient;
import io.kopra.client.ReadMode;
import io.kopra.mail.MailClient;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;

/** Clients with default options, by site index. Mail traffic uses all clients of a site, and everything else the first. */
public final class Sites implements AutoCloseable {
    private final List<String> names;
    private final List<KopraClient> clients;
    private final List<MailClient> mailClients;
    private final ExecutorService transactionThreads = Executors.newVirtualThreadPerTaskExecutor();

    public Sites(ClientConfig config, List<String> names, Duration timeout, int clientsPerSite) {
        this.names = names;
        this.clients = Collections.nCopies(clientsPerSite, names).stream()
                .flatMap(List::stream)
                .map(name -> new KopraClient(config.withSite(name)))
                .toList();
        this.mailClients = clients.stream()
                .map(client -> new MailClient(client.getAsyncClient(), timeout))
                .toList();
        // Thousands of simultaneous handshakes would time out in this process, and move their clients to other sites.
        clients.subList(names.size(), clients.size()).parallelStream()
                .forEach(client -> client.getValue("bench-connect", Key.fromText("key"), ReadMode.CURRENT, timeout));
    }

    public List<String> getNames() {
        return names;
    }

    int getCount() {
        return names.size();
    }

    KopraClient getBlockingClient(int site) {
        return clients.get(site);
    }

    AsyncKopraClient getClient(int site) {
        return clients.get(site).getAsyncClient();
    }

    MailClient getMailClient(int site) {
        return mailClients.get(
                site + getCount() * ThreadLocalRandom.current().nextInt(mailClients.size() / getCount()));
    }

    /** Returns the threads on which optimistic transactions run. */
    ExecutorService getTransactionThreads() {
        return transactionThreads;
    }

    @Override
    public void close() {
        clients.forEach(KopraClient::close);
        transactionThreads.close();
    }
}
