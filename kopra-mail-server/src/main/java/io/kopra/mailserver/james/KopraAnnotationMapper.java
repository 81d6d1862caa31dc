package io.kopra.mailserver.james;

import io.kopra.api.table.Selection;
import io.kopra.mailserver.account.AccountGroup;
import io.kopra.mailserver.account.SessionAccounts;
import io.kopra.mailstore.FolderRights;
import io.kopra.mailstore.Tables;
import io.kopra.mailstore.proto.Annotation;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.james.mailbox.model.MailboxAnnotation;
import org.apache.james.mailbox.model.MailboxAnnotationKey;
import org.apache.james.mailbox.model.MailboxId;
import org.apache.james.mailbox.store.mail.AnnotationMapper;

/** The folder annotations of RFC 5464 that {@code user} sees: the shared ones, and that user's private ones. */
record KopraAnnotationMapper(SessionAccounts accounts, String user) implements AnnotationMapper {
    @Override
    public List<MailboxAnnotation> getAllAnnotations(MailboxId mailboxId) {
        return Tables.ANNOTATIONS.readRows(getGroup(mailboxId), Selection.matchPrefix(getFolderId(mailboxId))).stream()
                .filter(row -> row.getPrivateUser().equals(getPrivateUser(row.getKey())))
                .map(row -> MailboxAnnotation.newInstance(new MailboxAnnotationKey(row.getKey()), row.getValue()))
                .toList();
    }

    @Override
    public List<MailboxAnnotation> getAnnotationsByKeys(MailboxId mailboxId, Set<MailboxAnnotationKey> keys) {
        return findAnnotations(mailboxId, keys, 0);
    }

    @Override
    public List<MailboxAnnotation> getAnnotationsByKeysWithOneDepth(
            MailboxId mailboxId, Set<MailboxAnnotationKey> keys) {
        return findAnnotations(mailboxId, keys, 1);
    }

    @Override
    public List<MailboxAnnotation> getAnnotationsByKeysWithAllDepth(
            MailboxId mailboxId, Set<MailboxAnnotationKey> keys) {
        return findAnnotations(mailboxId, keys, Integer.MAX_VALUE);
    }

    @Override
    public void deleteAnnotation(MailboxId mailboxId, MailboxAnnotationKey key) {
        changeAnnotations(
                mailboxId,
                transaction -> Tables.ANNOTATIONS.deleteRow(
                        transaction, getFolderId(mailboxId), key.asString(), getPrivateUser(key.asString())));
    }

    @Override
    public void insertAnnotation(MailboxId mailboxId, MailboxAnnotation annotation) {
        String key = annotation.getKey().asString();
        String value = annotation
                .getValue()
                .orElseThrow(() -> new IllegalArgumentException("annotation " + key + " has no value"));
        changeAnnotations(
                mailboxId,
                transaction -> Tables.ANNOTATIONS.putRow(
                        transaction,
                        Annotation.newBuilder()
                                .setFolderId(getFolderId(mailboxId))
                                .setKey(key)
                                .setPrivateUser(getPrivateUser(key))
                                .setValue(value)
                                .build()));
    }

    @Override
    public boolean exist(MailboxId mailboxId, MailboxAnnotation annotation) {
        return !getAnnotationsByKeys(mailboxId, Set.of(annotation.getKey())).isEmpty();
    }

    @Override
    public int countAnnotations(MailboxId mailboxId) {
        return getAllAnnotations(mailboxId).size();
    }

    /** Commits {@code change} if the user still has the right that James has checked. */
    private void changeAnnotations(MailboxId mailboxId, Consumer<io.kopra.api.Transaction> change) {
        AccountGroup group = getGroup(mailboxId);
        group.runTransaction(transaction -> {
            if (!group.getRights().equals(FolderRights.OWNER)) {
                group.getRights()
                        .requireRights(
                                KopraMailboxMapper.requireFolder(transaction, (KopraMailboxId) mailboxId),
                                FolderRights.READ);
            }
            change.accept(transaction);
        });
    }

    private List<MailboxAnnotation> findAnnotations(MailboxId mailboxId, Set<MailboxAnnotationKey> keys, int maxDepth) {
        return getAllAnnotations(mailboxId).stream()
                .filter(annotation -> keys.stream().anyMatch(key -> isDescendant(annotation.getKey(), key, maxDepth)))
                .toList();
    }

    private static boolean isDescendant(MailboxAnnotationKey key, MailboxAnnotationKey ancestor, int maxDepth) {
        return (key.asString() + "/").startsWith(ancestor.asString() + "/")
                && key.countComponents() - ancestor.countComponents() <= maxDepth;
    }

    /** Entry names are case-insensitive. Only those under /shared belong to no user. */
    private String getPrivateUser(String key) {
        return (key.toLowerCase(Locale.ROOT) + "/").startsWith("/shared/") ? "" : user;
    }

    private AccountGroup getGroup(MailboxId mailboxId) {
        return accounts.getAccount(((KopraMailboxId) mailboxId).owner()).group();
    }

    private static long getFolderId(MailboxId mailboxId) {
        return ((KopraMailboxId) mailboxId).folderId();
    }
}
