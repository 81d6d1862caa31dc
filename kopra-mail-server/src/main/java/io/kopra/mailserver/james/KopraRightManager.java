package io.kopra.mailserver.james;

import com.google.common.base.CharMatcher;
import io.kopra.mailstore.Acls;
import io.kopra.mailstore.FolderRights;
import java.util.ArrayList;
import java.util.List;
import org.apache.james.core.Username;
import org.apache.james.events.EventBus;
import org.apache.james.mailbox.MailboxSession;
import org.apache.james.mailbox.acl.UnionMailboxACLResolver;
import org.apache.james.mailbox.exception.UnsupportedRightException;
import org.apache.james.mailbox.model.Mailbox;
import org.apache.james.mailbox.model.MailboxACL;
import org.apache.james.mailbox.model.MailboxPath;
import org.apache.james.mailbox.store.StoreRightManager;
import reactor.core.publisher.Mono;

/** Makes James's checks of rights agree with those of the commit, in which no ACL restricts the owner. */
final class KopraRightManager extends StoreRightManager {
    KopraRightManager(KopraMapperFactory mappers, EventBus eventBus) {
        super(mappers, new Resolver(), eventBus);
    }

    @Override
    public boolean hasRight(Mailbox mailbox, MailboxACL.Right right, MailboxSession session) {
        return satisfiesCheck(myRights(mailbox, session), right);
    }

    @Override
    public Mono<Boolean> hasRightReactive(MailboxPath path, MailboxACL.Right right, MailboxSession session) {
        return myRightsReactive(path, session).map(rights -> satisfiesCheck(rights, right));
    }

    /** James checks {@code l} before every command on a folder. RFC 4314 requires it only for LIST, which James does not run. */
    private static boolean satisfiesCheck(MailboxACL.Rfc4314Rights rights, MailboxACL.Right right) {
        return right == MailboxACL.Right.Lookup
                ? CharMatcher.anyOf(FolderRights.REVEALING_RIGHTS).matchesAnyOf(rights.serialize())
                : rights.contains(right);
    }

    /** James calls this only to copy a parent's ACL to a new folder, which the folder's own commit has done. */
    @Override
    public Mono<Void> setRightsReactiveWithoutAccessControl(MailboxPath path, MailboxACL acl, MailboxSession session) {
        return Mono.empty();
    }

    private static final class Resolver extends UnionMailboxACLResolver {
        @Override
        public MailboxACL.Rfc4314Rights resolveRights(Username user, MailboxACL acl, Username owner)
                throws UnsupportedRightException {
            // The identifier "anyone" ends at the owner's domain. GETQUOTA can name an account of another one.
            if (!user.getDomainPart().equals(owner.getDomainPart())) {
                return MailboxACL.NO_RIGHTS;
            }
            return user.equals(owner)
                    ? MailboxACL.FULL_RIGHTS
                    : MailboxACL.Rfc4314Rights.deserialize(
                            Acls.computeRights(Conversions.encodeAcl(acl), user.asString()));
        }

        /** RFC 4314 puts the required rights first, and James puts them last. */
        @Override
        public List<MailboxACL.Rfc4314Rights> listRights(MailboxACL.EntryKey key, Username owner)
                throws UnsupportedRightException {
            List<MailboxACL.Rfc4314Rights> rights =
                    new ArrayList<>(super.listRights(Conversions.canonicalizeKey(key), owner));
            rights.addFirst(rights.removeLast());
            return rights;
        }
    }
}
