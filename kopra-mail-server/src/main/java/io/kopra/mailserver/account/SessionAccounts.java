package io.kopra.mailserver.account;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.client.KopraClient;
import io.kopra.mailstore.launch.MailServerOptions;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The accounts that one session uses: its user's, and those of the owners of shared folders. */
public final class SessionAccounts implements AutoCloseable {
    private final KopraClient client;
    private final MailServerOptions.Storage storage;
    private final CleanupCalls cleanupCalls;
    private final Map<String, MailAccount> accountsByOwner = new ConcurrentHashMap<>();

    /** Null outside a command. */
    private @Nullable String commandUser;

    public SessionAccounts(KopraClient client, MailServerOptions.Storage storage, CleanupCalls cleanupCalls) {
        this.client = client;
        this.storage = storage;
        this.cleanupCalls = cleanupCalls;
    }

    public MailAccount getAccount(String owner) {
        MailAccount account = accountsByOwner.computeIfAbsent(
                owner, _ -> MailAccount.openAccount(client, owner, storage, cleanupCalls));
        if (commandUser != null) {
            account.group().beginCommand(commandUser);
        }
        return account;
    }

    /** Returns whether {@code address}, which may be any text, has had a login or a delivery. */
    public boolean hasAccount(String address) {
        return CharMatcher.inRange('!', '~').matchesAllOf(address)
                && (storage.groupPrefix() + address).getBytes(UTF_8).length <= Limits.MAX_GROUP_ID_BYTES
                && !address.isEmpty()
                && getAccount(address).group().hasAccountRow();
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

    /** Returns whether this command has failed between two of its commits. */
    public boolean isPartlyApplied() {
        return accountsByOwner.values().stream()
                .anyMatch(account -> account.group().isPartlyApplied());
    }

    /** Throws a failed read or commit of this command, which James may have caught. */
    public void rethrowFailure() {
        for (MailAccount account : accountsByOwner.values()) {
            KopraException failure = account.group().getFailure();
            if (failure != null) {
                // James reads or commits again after the commit of some commands, such as UNSUBSCRIBE.
                account.group().setPartlyApplied(account.group().hasCommitted());
                throw failure;
            }
        }
    }

    @Override
    public void close() {
        endCommand(null);
    }
}
