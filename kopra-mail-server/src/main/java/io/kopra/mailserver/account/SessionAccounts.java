package io.kopra.mailserver.account;

import io.kopra.api.KopraException;
import io.kopra.client.KopraClient;
import io.kopra.mailstore.launch.MailServerOptions;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The accounts that one session uses: its user's, and those of the owners of shared folders. */
public final class SessionAccounts implements AutoCloseable {
    private final KopraClient client;
    private final MailServerOptions.Storage storage;
    private final Map<String, MailAccount> accountsByOwner = new ConcurrentHashMap<>();
    private final List<MailAccount> separateAccounts = new CopyOnWriteArrayList<>();

    /** Null outside a command. */
    private @Nullable String commandUser;

    public SessionAccounts(KopraClient client, MailServerOptions.Storage storage) {
        this.client = client;
        this.storage = storage;
    }

    public MailAccount getAccount(String owner) {
        MailAccount account =
                accountsByOwner.computeIfAbsent(owner, _ -> MailAccount.openAccount(client, owner, storage));
        if (commandUser != null) {
            account.group().beginCommand(commandUser);
        }
        return account;
    }

    /** Returns an account with a cache of its own, for another thread that the command joins. */
    public MailAccount openSeparateAccount(String owner) {
        MailAccount account = MailAccount.openAccount(client, owner, storage);
        account.group().beginCommand(Objects.requireNonNull(commandUser, "No command has begun"));
        separateAccounts.add(account);
        return account;
    }

    /** Returns 0 for no limit. */
    public long getQuotaBytes() {
        return storage.quotaBytes();
    }

    /** Starts a command of {@code user} on every account: see {@link AccountGroup}. */
    public void beginCommand(String user) {
        commandUser = user;
    }

    /** Keeps only the account of {@code user}. */
    public void endCommand(@Nullable String user) {
        commandUser = null;
        separateAccounts.clear();
        accountsByOwner.forEach((owner, account) -> {
            account.group().endCommand();
            account.folders().endSpeculation();
            if (!owner.equals(user)) {
                account.contents().releaseDownload();
                accountsByOwner.remove(owner);
            }
        });
    }

    /** Returns whether a commit of this command may or may not have taken effect. */
    public boolean hasUnknownOutcome() {
        return Stream.concat(accountsByOwner.values().stream(), separateAccounts.stream())
                .anyMatch(account -> account.group().hasUnknownOutcome());
    }

    /** Throws a failed read or commit of this command, which James may have caught. */
    public void rethrowFailure() {
        for (MailAccount account : accountsByOwner.values()) {
            KopraException failure = account.group().getFailure();
            if (failure != null) {
                throw failure;
            }
        }
    }

    @Override
    public void close() {
        endCommand(null);
    }
}
