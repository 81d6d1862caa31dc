package io.kopra.mailserver.account;

import io.kopra.api.KopraException;
import io.kopra.client.KopraClient;
import io.kopra.mailstore.Refusal;
import io.kopra.mailstore.launch.MailServerOptions;

/** One session's access to an account. Every failure is a {@link KopraException}, which may have a {@link Refusal}. */
public record MailAccount(AccountGroup group, Folders folders, Messages messages, MessageContents contents) {
    static MailAccount openAccount(
            KopraClient client, String owner, MailServerOptions.Storage storage, CleanupCalls cleanupCalls) {
        AccountGroup group = new AccountGroup(client, owner, storage, cleanupCalls);
        return new MailAccount(group, new Folders(group), new Messages(group), new MessageContents(group));
    }
}
