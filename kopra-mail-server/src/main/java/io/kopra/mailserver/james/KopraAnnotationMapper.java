package io.kopra.mailserver.james;

import com.google.common.base.Preconditions;
import io.kopra.api.ReadTransaction;
import io.kopra.api.table.Selection;
import io.kopra.mailserver.account.AccountGroup;
import io.kopra.mailserver.account.SessionAccounts;
import io.kopra.mailstore.FolderPaths;
import io.kopra.mailstore.FolderRights;
import io.kopra.mailstore.Tables;
import io.kopra.mailstore.proto.Annotation;
import io.kopra.mailstore.proto.Folder;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.apache.james.mailbox.model.Mailbox;
import org.apache.james.mailbox.model.MailboxAnnotation;
import org.apache.james.mailbox.model.MailboxAnnotationKey;
import org.apache.james.mailbox.model.MailboxId;
import org.apache.james.mailbox.store.mail.AnnotationMapper;

/** The folder annotations of RFC 5464 that {@code user} sees: the shared ones, and that user's private ones. */
record KopraAnnotationMapper(SessionAccounts accounts, String user) implements AnnotationMapper {
    @Override
    public List<MailboxAnnotation> getAllAnnotations(MailboxId mailboxId) {
        return readRows(getGroup(mailboxId), mailboxId).stream()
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
        getGroup(mailboxId)
                .runTransaction(transaction -> writeAnnotation(transaction, mailboxId, MailboxAnnotation.nil(key)));
    }

    @Override
    public void insertAnnotation(MailboxId mailboxId, MailboxAnnotation annotation) {
        Preconditions.checkArgument(
                !annotation.isNil(),
                "annotation %s has no value",
                annotation.getKey().asString());
        getGroup(mailboxId).runTransaction(transaction -> writeAnnotation(transaction, mailboxId, annotation));
    }

    /** Commits all of {@code annotations}, or returns false if they would raise the user's count above {@code maxCount}. */
    boolean updateAnnotations(Mailbox mailbox, List<MailboxAnnotation> annotations, int maxCount) {
        KopraMailboxId id = Conversions.getId(mailbox);
        AccountGroup group = getGroup(id);
        AtomicBoolean isWithinLimit = new AtomicBoolean();
        group.runTransaction(transaction -> {
            Folder folder = KopraMailboxMapper.requireFolder(transaction, id);
            FolderPaths.checkReference(Conversions.createReference(mailbox), folder);
            group.getRights().requireRights(folder, FolderRights.LOOKUP + FolderRights.READ);
            Set<String> keys = readRows(transaction, id).stream()
                    .map(Annotation::getKey)
                    .collect(Collectors.toCollection(HashSet::new));
            int allowedCount = Math.max(maxCount, keys.size());
            for (MailboxAnnotation annotation : annotations) {
                if (annotation.isNil()) {
                    keys.remove(annotation.getKey().asString());
                } else {
                    keys.add(annotation.getKey().asString());
                }
            }
            isWithinLimit.set(keys.size() <= allowedCount);
            if (isWithinLimit.get()) {
                annotations.forEach(annotation -> writeAnnotation(transaction, id, annotation));
            }
        });
        return isWithinLimit.get();
    }

    @Override
    public boolean exist(MailboxId mailboxId, MailboxAnnotation annotation) {
        return !getAnnotationsByKeys(mailboxId, Set.of(annotation.getKey())).isEmpty();
    }

    @Override
    public int countAnnotations(MailboxId mailboxId) {
        return getAllAnnotations(mailboxId).size();
    }

    private List<Annotation> readRows(ReadTransaction transaction, MailboxId mailboxId) {
        return Tables.ANNOTATIONS.readRows(transaction, Selection.matchPrefix(getFolderId(mailboxId))).stream()
                .filter(row -> row.getPrivateUser().equals(getPrivateUser(row.getKey())))
                .toList();
    }

    /** Deletes an annotation that has no value. */
    private void writeAnnotation(
            io.kopra.api.Transaction transaction, MailboxId mailboxId, MailboxAnnotation annotation) {
        String key = annotation.getKey().asString();
        annotation
                .getValue()
                .ifPresentOrElse(
                        value -> Tables.ANNOTATIONS.putRow(
                                transaction,
                                Annotation.newBuilder()
                                        .setFolderId(getFolderId(mailboxId))
                                        .setKey(key)
                                        .setPrivateUser(getPrivateUser(key))
                                        .setValue(value)
                                        .build()),
                        () -> Tables.ANNOTATIONS.deleteRow(
                                transaction, getFolderId(mailboxId), key, getPrivateUser(key)));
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
