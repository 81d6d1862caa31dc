package io.kopra.mailserver.account;

import io.kopra.api.KopraException;
import io.kopra.client.KopraClient;
import io.kopra.mailstore.launch.MailServerOptions;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The accounts that one session uses: its user's, and those of the owners of shared folders. */
public final class SessionAccounts implements AutoCloseable {
    private final KopraClient client;
    private final MailServerOptions.Storage storage;
    private final Map<String, MailAccount> accountsByOwner = new ConcurrentHashMap<>();
    private boolean isInCommand;

    public SessionAccounts(KopraClient client, MailServerOptions.Storage storage) {
        this.client = client;
        this.storage = storage;
    }

    public MailAccount getAccount(String owner) {
        MailAccount account = accountsByOwner.computeIfAbsent(owner, this::openSeparateAccount);
        if (isInCommand) {
            account.group().beginCommand();
        }
        return account;
    }

    /** Returns an account that shares no state with this session, for another thread. */
    public MailAccount openSeparateAccount(String owner) {
        return MailAccount.openAccount(client, owner, storage);
    }

    /** Returns 0 for no limit. */
    public long getQuotaBytes() {
        return storage.quotaBytes();
    }

    /** Starts a command on every account: see {@link AccountGroup}. */
    public void beginCommand() {
        isInCommand = true;
    }

    /** Keeps only the account of {@code user}. */
    public void endCommand(@Nullable String user) {
        isInCommand = false;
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
        return accountsByOwner.values().stream()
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
