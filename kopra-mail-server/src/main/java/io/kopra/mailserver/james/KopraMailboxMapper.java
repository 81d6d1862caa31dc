package io.kopra.mailserver.james;

import com.github.fge.lambdas.Throwing;
import io.kopra.api.ReadTransaction;
import io.kopra.api.table.Selection;
import io.kopra.mailserver.account.AccountGroup;
import io.kopra.mailserver.account.Folders;
import io.kopra.mailserver.account.SessionAccounts;
import io.kopra.mailstore.Acls;
import io.kopra.mailstore.FolderAttributes;
import io.kopra.mailstore.FolderPaths;
import io.kopra.mailstore.FolderRights;
import io.kopra.mailstore.Refusal;
import io.kopra.mailstore.Tables;
import io.kopra.mailstore.proto.Folder;
import io.kopra.mailstore.proto.FolderReference;
import io.kopra.mailstore.proto.Grant;
import io.kopra.mailstore.proto.RenameFolder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.james.core.Username;
import org.apache.james.mailbox.acl.ACLDiff;
import org.apache.james.mailbox.exception.InsufficientRightsException;
import org.apache.james.mailbox.exception.MailboxNotFoundException;
import org.apache.james.mailbox.model.Mailbox;
import org.apache.james.mailbox.model.MailboxACL;
import org.apache.james.mailbox.model.MailboxId;
import org.apache.james.mailbox.model.MailboxPath;
import org.apache.james.mailbox.model.UidValidity;
import org.apache.james.mailbox.model.search.MailboxQuery;
import org.apache.james.mailbox.store.mail.MailboxMapper;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;

/** James's view of folders. {@code owners} supplies the addresses of all accounts. */
record KopraMailboxMapper(SessionAccounts accounts, Supplier<Set<String>> owners) implements MailboxMapper {
    /** Ignores James's random {@code uidValidity}: the account allocates increasing ones. */
    @Override
    public Mono<Mailbox> create(MailboxPath path, UidValidity uidValidity) {
        return Failures.deferCall(() -> {
            String owner = Conversions.encodeOwner(path.getUser());
            Folders folders = accounts.getAccount(owner).folders();
            return Conversions.decodeMailbox(
                    owner, folders.createFolder(Conversions.encodePath(path), /* createsAncestors= */ false));
        });
    }

    @Override
    public Mono<MailboxId> rename(Mailbox mailbox) {
        KopraMailboxId id = Objects.requireNonNull(Conversions.getId(mailbox), "mailbox has no id");
        return Failures.deferCall(() -> {
            if (!id.owner().equals(Conversions.encodeOwner(mailbox.getUser()))) {
                requireFolder(accounts.getAccount(id.owner()).group(), id);
                throw new InsufficientRightsException(
                        "A folder of " + id.owner() + " cannot be renamed into another account");
            }
            accounts.getAccount(id.owner())
                    .folders()
                    .renameFolder(
                            FolderReference.newBuilder().setId(id.folderId()).build(),
                            RenameFolder.newBuilder()
                                    .setNewPath(Conversions.encodePath(mailbox.generateAssociatedPath()))
                                    .build());
            return id;
        });
    }

    @Override
    public Mono<Void> delete(Mailbox mailbox) {
        return Failures.deferCall(
                        () -> accounts.getAccount(Conversions.getId(mailbox).owner())
                                .folders()
                                .deleteFolder(Conversions.createReference(mailbox)))
                .then();
    }

    @Override
    public Mono<Mailbox> findMailboxByPath(MailboxPath path) {
        String owner = Conversions.encodeOwner(path.getUser());
        return Failures.deferCall(() -> Optional.ofNullable(
                        accounts.getAccount(owner).folders().findFolder(Conversions.encodePath(path))))
                .flatMap(Mono::justOrEmpty)
                .map(folder -> Conversions.decodeMailbox(owner, folder));
    }

    @Override
    public Mono<Mailbox> findMailboxById(MailboxId mailboxId) {
        return mailboxId instanceof KopraMailboxId id
                ? Failures.deferCall(() -> Conversions.decodeMailbox(
                        id.owner(),
                        requireFolder(accounts.getAccount(id.owner()).group(), id)))
                : Mono.error(new MailboxNotFoundException(mailboxId));
    }

    @Override
    public Flux<Mailbox> findNonPersonalMailboxes(Username user, MailboxACL.Right right) {
        return Failures.deferCall(() -> Tables.GRANTS.readRows(
                        accounts.getAccount(user.asString()).group(), Selection.ALL))
                .flatMapIterable(grants -> grants)
                .map(Grant::getOwner)
                .distinct()
                // A folder that has inherited its ACL has no row of its own.
                .concatMap(this::listMailboxes)
                .filter(mailbox -> mailbox.getACL()
                        .getEntries()
                        .getOrDefault(MailboxACL.EntryKey.createUserEntryKey(user), MailboxACL.NO_RIGHTS)
                        .contains(right));
    }

    @Override
    public Flux<Mailbox> findMailboxWithPathLike(MailboxQuery.UserBound query) {
        return listMailboxes(Conversions.encodeOwner(query.getFixedUser())).filter(query::matches);
    }

    @Override
    public Mono<Boolean> hasChildren(Mailbox parent, char delimiter) {
        return listMailboxes(Conversions.encodeOwner(parent.getUser()))
                .any(child -> child.getNamespace().equals(parent.getNamespace())
                        && child.getName().startsWith(parent.getName() + delimiter));
    }

    @Override
    public Mono<ACLDiff> updateACL(Mailbox mailbox, MailboxACL.ACLCommand command) {
        MailboxACL.EntryKey key = Conversions.canonicalizeKey(command.getEntryKey());
        MailboxACL.ACLCommand canonicalCommand = MailboxACL.command()
                .key(key)
                .mode(command.getEditMode())
                .rights(command.getRights())
                .build();
        return changeAcl(mailbox, Set.of(key), Throwing.function(acl -> acl.apply(canonicalCommand)));
    }

    @Override
    public Mono<ACLDiff> setACL(Mailbox mailbox, MailboxACL newAcl) {
        return changeAcl(mailbox, newAcl.getEntries().keySet(), _ -> newAcl);
    }

    @Override
    public Flux<Mailbox> list() {
        return Flux.fromIterable(owners.get()).concatMap(this::listMailboxes);
    }

    static Folder requireFolder(ReadTransaction transaction, KopraMailboxId id) {
        Folder folder = Tables.FOLDERS.getRow(transaction, id.folderId());
        if (folder == null) {
            throw Refusal.FOLDER_CHANGED.createException("Folder " + id.folderId() + " does not exist");
        }
        return folder;
    }

    /** Commits the grantees' rows first, so that a failure leaves no right that its grantee cannot list. */
    private Mono<ACLDiff> changeAcl(
            Mailbox mailbox, Set<MailboxACL.EntryKey> grantees, Function<MailboxACL, MailboxACL> change) {
        KopraMailboxId id = Conversions.getId(mailbox);
        return Failures.deferCall(() -> {
            grantees.stream()
                    .map(grantee -> Acls.canonicalizeIdentifier(grantee.getName()))
                    .filter(owners.get()::contains)
                    .forEach(grantee -> accounts.getAccount(grantee)
                            .group()
                            .runTransaction(transaction -> Tables.GRANTS.putRow(
                                    transaction,
                                    Grant.newBuilder()
                                            .setOwner(id.owner())
                                            .setFolderId(id.folderId())
                                            .build())));
            List<ACLDiff> attempts = new ArrayList<>();
            Set<Long> transferIds = new HashSet<>();
            AccountGroup group = accounts.getAccount(id.owner()).group();
            group.runTransaction(transaction -> {
                Folder folder = requireFolder(transaction, id);
                FolderPaths.checkReference(Conversions.createReference(mailbox), folder);
                group.getRights().requireRights(folder, FolderRights.ADMINISTER);
                MailboxACL oldAcl = Conversions.decodeAcl(folder);
                MailboxACL newAcl = change.apply(oldAcl);
                FolderAttributes.replaceRow(
                        transaction,
                        folder,
                        folder.toBuilder()
                                .clearAcl()
                                .putAllAcl(Conversions.encodeAcl(newAcl))
                                .build());
                attempts.add(ACLDiff.computeDiff(oldAcl, newAcl));
                transferIds.addAll(folder.getClaimExpiryMillisMap().keySet());
            });
            // A MOVE that has claimed its originals under the old ACL takes effect before this change is acknowledged.
            accounts.getAccount(id.owner()).messages().awaitClaims(id.folderId(), transferIds);
            return attempts.getLast();
        });
    }

    private Flux<Mailbox> listMailboxes(String owner) {
        return Failures.deferCall(() -> accounts.getAccount(owner).folders().listFolders())
                .flatMapIterable(Function.identity())
                .map(folder -> Conversions.decodeMailbox(owner, folder));
    }
}
