package io.kopra.mailserver.james;

import io.kopra.mailserver.account.SessionAccounts;
import io.kopra.mailstore.Tables;
import io.kopra.mailstore.proto.Account;
import org.apache.james.core.quota.QuotaCountLimit;
import org.apache.james.core.quota.QuotaCountUsage;
import org.apache.james.core.quota.QuotaSizeLimit;
import org.apache.james.core.quota.QuotaSizeUsage;
import org.apache.james.mailbox.model.Quota;
import org.apache.james.mailbox.model.QuotaRoot;
import org.apache.james.mailbox.quota.QuotaManager;
import org.apache.james.mailbox.quota.QuotaRootResolver;
import org.reactivestreams.Publisher;
import reactor.core.publisher.Mono;

/** Reports the quota to IMAP clients. The account's procedure enforces it. */
public record KopraQuotaManager(SessionAccounts accounts, QuotaRootResolver roots) implements QuotaManager {
    @Override
    public Quotas getQuotas(QuotaRoot root) {
        Account account = Tables.getAccount(
                accounts.getAccount(roots.associatedUsername(root).asString()).group());
        long quotaBytes = accounts.getQuotaBytes();
        return new Quotas(
                Quota.<QuotaCountLimit, QuotaCountUsage>builder()
                        .used(QuotaCountUsage.count(account.getMessageCount()))
                        .computedLimit(QuotaCountLimit.unlimited())
                        .build(),
                Quota.<QuotaSizeLimit, QuotaSizeUsage>builder()
                        .used(QuotaSizeUsage.size(account.getSizeBytes()))
                        .computedLimit(quotaBytes == 0 ? QuotaSizeLimit.unlimited() : QuotaSizeLimit.size(quotaBytes))
                        .build());
    }

    @Override
    public Publisher<Quotas> getQuotasReactive(QuotaRoot root) {
        return Mono.fromCallable(() -> getQuotas(root));
    }

    @Override
    public Quota<QuotaCountLimit, QuotaCountUsage> getMessageQuota(QuotaRoot root) {
        return getQuotas(root).getMessageQuota();
    }

    @Override
    public Quota<QuotaSizeLimit, QuotaSizeUsage> getStorageQuota(QuotaRoot root) {
        return getQuotas(root).getStorageQuota();
    }
}
