package io.kopra.mailserver.imap;

import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.proto.Query;
import io.kopra.mailserver.account.AccountGroup;
import io.kopra.mailserver.account.MailAccount;
import io.kopra.mailserver.account.Messages;
import io.kopra.mailserver.account.Queries;
import io.kopra.mailserver.account.StagingFolders;
import io.kopra.mailserver.james.Conversions;
import io.kopra.mailserver.james.KopraMailboxId;
import io.kopra.mailstore.FolderRights;
import io.kopra.mailstore.Refusal;
import io.kopra.mailstore.Tables;
import io.kopra.mailstore.UidBlocks;
import io.kopra.mailstore.proto.Folder;
import io.kopra.mailstore.proto.FolderPath;
import jakarta.mail.Flags;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.james.core.Username;
import org.apache.james.imap.api.ImapConstants;
import org.apache.james.imap.api.ImapSessionState;
import org.apache.james.imap.api.display.HumanReadableText;
import org.apache.james.imap.api.message.Capability;
import org.apache.james.imap.api.message.request.ImapRequest;
import org.apache.james.imap.api.message.response.StatusResponse;
import org.apache.james.imap.main.DeniedAccessOnSharedMailboxException;
import org.apache.james.imap.message.request.AbstractMailboxSelectionRequest;
import org.apache.james.imap.message.request.AbstractMessageRangeRequest;
import org.apache.james.imap.message.request.AppendRequest;
import org.apache.james.imap.message.request.CloseRequest;
import org.apache.james.imap.message.request.CreateRequest;
import org.apache.james.imap.message.request.DeleteRequest;
import org.apache.james.imap.message.request.EnableRequest;
import org.apache.james.imap.message.request.ExamineRequest;
import org.apache.james.imap.message.request.ExpungeRequest;
import org.apache.james.imap.message.request.GetMetadataRequest;
import org.apache.james.imap.message.request.GetQuotaRootRequest;
import org.apache.james.imap.message.request.IdleRequest;
import org.apache.james.imap.message.request.LogoutRequest;
import org.apache.james.imap.message.request.MoveRequest;
import org.apache.james.imap.message.request.RenameRequest;
import org.apache.james.imap.message.request.ReplaceRequest;
import org.apache.james.imap.message.request.SearchRequest;
import org.apache.james.imap.message.request.SetACLRequest;
import org.apache.james.imap.message.request.StatusRequest;
import org.apache.james.imap.message.request.StoreRequest;
import org.apache.james.imap.message.request.SubscribeRequest;
import org.apache.james.imap.message.request.UnselectRequest;
import org.apache.james.imap.message.request.UnsubscribeRequest;
import org.apache.james.imap.message.response.EnableResponse;
import org.apache.james.imap.message.response.MetadataResponse;
import org.apache.james.imap.processor.EnableProcessor;
import org.apache.james.imap.processor.base.SelectedMailboxImpl;
import org.apache.james.mailbox.exception.MessageRangeException;
import org.apache.james.mailbox.model.MailboxACL;
import org.apache.james.mailbox.model.MailboxPath;
import org.jspecify.annotations.Nullable;

/**
 * Runs a connection's commands. A command that reads prefetches its rows, and the selected folder's changes, with one
 * request. A command that writes reads nothing first, and gets those changes with its commit.
 */
final class CommandExecutor {
    private final CommandContext context;
    private final SocketSession session;
    private @Nullable SelectedFolder selected;

    CommandExecutor(CommandContext context) {
        this.context = context;
        this.session = context.session();
    }

    void executeCommand(ImapRequest request, RequestReader reader) throws IOException {
        context.accounts().beginCommand(context.getUser());
        try {
            if (session.getState() == ImapSessionState.NON_AUTHENTICATED) {
                new LoginResponder(context, request).processRequest();
                return;
            }
            if (request instanceof LogoutRequest || !request.getCommand().validForState(session.getState())) {
                context.processor().process(request, context.writer(), session);
                return;
            }
            StatusResponse response = runCatchingFailures(request);
            if (context.accounts().hasUnknownOutcome()) {
                // NO would state that the command had no effect.
                response = Responses.createBye("The outcome of the command is unknown");
            } else if (context.accounts().isPartlyApplied()) {
                response = Responses.createBye("The command failed after it had made some of its changes");
            } else if (response.getServerResponseType() == StatusResponse.Type.NO) {
                reader.rethrowLiteralFailure();
            }
            context.writer().respond(response);
            if (response.getServerResponseType() == StatusResponse.Type.BYE) {
                session.enterState(ImapSessionState.LOGOUT, null);
            }
        } finally {
            context.accounts().endCommand(context.getUser());
        }
    }

    private StatusResponse runCatchingFailures(ImapRequest request) throws IOException {
        try {
            String argumentError = findArgumentError(request);
            if (argumentError != null) {
                return Responses.createNo(request.getTag(), "CANNOT", argumentError);
            }
            if (selected != null) {
                selected.getAccount().group().setFollowUpQueries(selected.createQueries());
            }
            StatusResponse response =
                    selected == null ? runAccountCommand(request) : runFolderCommand(request, selected);
            if (session.getSelected() == null) {
                selected = null;
            }
            if (selected != null) {
                reportChanges(request, selected);
            }
            return response;
        } catch (MessageRangeException _) {
            return Responses.STATUS.taggedBad(
                    request.getTag(), request.getCommand(), HumanReadableText.INVALID_MESSAGESET);
        } catch (DeniedAccessOnSharedMailboxException _) {
            return Responses.createNo(request.getTag(), "NONEXISTENT", "The namespace does not exist");
        } catch (IllegalArgumentException exception) {
            // James throws this for a malformed owner in a folder name. NO would be wrong after a commit.
            if (context.getOwnAccount().group().hasCommitted()) {
                throw exception;
            }
            return Responses.createNo(request.getTag(), "CANNOT", "A folder name or another argument is malformed");
        } catch (KopraException exception) {
            if (selected != null && Refusal.MESSAGE_EXPUNGED.isCauseOf(exception)) {
                // The client can then repeat the command with valid numbers.
                synchronizeIfAvailable(selected);
                selected.reportChanges(/* allowsExpunges= */ true);
            }
            return Refusal.FOLDER_CHANGED.isCauseOf(exception)
                    ? Responses.createBye(exception.getError().getMessage())
                    : Responses.describeFailure(request, exception);
        }
    }

    private StatusResponse runFolderCommand(ImapRequest request, SelectedFolder folder)
            throws IOException, MessageRangeException {
        MessageCommands commands = new MessageCommands(context, folder);
        return switch (request) {
            case FetchItemsRequest fetch -> new FetchCommand(context, folder, fetch).fetchMessages();
            case UnselectRequest _ -> unselectFolder(request);
            case CloseRequest _ -> {
                if (!folder.isReadOnly() && folder.hasRights(FolderRights.EXPUNGE)) {
                    var _ = runFolderCommand(new ExpungeRequest(request.getTag(), null), folder);
                }
                yield unselectFolder(request);
            }
            case StoreRequest _, ExpungeRequest _, MoveRequest _
            when folder.isReadOnly() ->
                Responses.createNo(request.getTag(), "READ-ONLY", "The folder was opened with EXAMINE");
            case StoreRequest store -> commands.storeFlags(store);
            case ExpungeRequest expunge -> commands.expungeMessages(expunge);
            case AbstractMessageRangeRequest copy -> commands.copyMessages(copy);
            case SearchRequest _ -> {
                long folderId = folder.getReference().getId();
                prefetchRows(List.of(
                        Queries.createPrefixQuery(Tables.UID_BLOCKS, folderId),
                        Messages.createRangeQuery(folderId, UidBlocks.ALL_UIDS, Limits.DEFAULT_PAGE_ROWS)));
                yield context.runJamesProcessor(
                        request, response -> Optional.of(new SearchModSeqs(folder, session).correctResponse(response)));
            }
            default -> runAccountCommand(request);
        };
    }

    private StatusResponse runAccountCommand(ImapRequest request) throws IOException {
        return switch (request) {
            case AbstractMailboxSelectionRequest select -> selectFolder(select);
            case EnableRequest enable -> enableCapabilities(enable);
            case IdleRequest _ -> new IdleCommand(context).runUntilDone(request, selected);
            case AppendRequest append
            when context.findOwnPath(append.getMailboxName()) != null -> runSpeculatively(request);
            case AppendRequest append -> {
                prefetchRows(List.of());
                boolean isReadable = context.hasReadRight(context.parsePath(append.getMailboxName()));
                StatusResponse response = context.runJamesProcessor(request);
                yield isReadable || response.getServerResponseType() != StatusResponse.Type.OK
                        ? response
                        : Responses.createOk(request, null);
            }
            case CreateRequest create -> new FolderCommands(context).createFolder(create);
            case SubscribeRequest _, UnsubscribeRequest _ -> runSpeculatively(request);
            case GetMetadataRequest getMetadata -> {
                prefetchRows(List.of());
                MailAccount account = requireLookupRight(getMetadata.getMailboxName());
                // The grammar has no METADATA response without an entry.
                yield account.group()
                        .runAtOnePosition(() -> context.runJamesProcessor(
                                request,
                                response -> response instanceof MetadataResponse metadata
                                                && metadata.getMailboxAnnotations()
                                                        .isEmpty()
                                        ? Optional.empty()
                                        : Optional.of(response)));
            }
            case StatusRequest status -> {
                prefetchRows(predictFolderQueries(status.getMailboxName()));
                yield context.runStatus(status);
            }
            case GetQuotaRootRequest quota -> runAfterPrefetch(request, predictFolderQueries(quota.getMailboxName()));
            case RenameRequest rename -> new FolderCommands(context).renameFolder(rename, selected);
            case DeleteRequest delete
            when isOwnFolderOtherThanInbox(delete.getMailboxName()) -> new FolderCommands(context).deleteFolder(delete);
            case DeleteRequest delete
            when context.findOwnPath(delete.getMailboxName()) == null -> {
                prefetchRows(List.of());
                requireDeleteRight(delete.getMailboxName());
                yield context.runJamesProcessor(request);
            }
            case ListNamesRequest list -> {
                prefetchRows(List.of(
                        Queries.createPrefixQuery(Tables.FOLDERS),
                        Queries.createPrefixQuery(Tables.SUBSCRIPTIONS),
                        Queries.createPrefixQuery(Tables.GRANTS)));
                context.getOwnAccount().folders().renameInboxAliases();
                new StagingFolders(context.getOwnAccount().group()).deleteAbandonedFolders();
                yield new ListCommand(context, list).listNames();
            }
            case ReplaceRequest _ ->
                Responses.STATUS.taggedBad(request.getTag(), null, HumanReadableText.UNKNOWN_COMMAND);
            default -> runAfterPrefetch(request, List.of());
        };
    }

    /** James would run the processors of every connection. CONDSTORE is the only capability that a client can enable. */
    private StatusResponse enableCapabilities(EnableRequest request) {
        prefetchRows(List.of());
        Set<Capability> enabled = request.getCapabilities().contains(ImapConstants.SUPPORTS_CONDSTORE)
                ? Set.of(ImapConstants.SUPPORTS_CONDSTORE)
                : Set.of();
        if (selected != null && !enabled.isEmpty()) {
            selected.enableCondstore();
        }
        EnableProcessor.getEnabledCapabilities(session).addAll(enabled);
        context.writer().respond(new EnableResponse(enabled));
        return Responses.createOk(request, null);
    }

    /** RFC 5464 requires this right besides {@code r}, which James checks. Returns the account of the folder. */
    private MailAccount requireLookupRight(String mailboxName) {
        MailboxPath path = context.parsePath(mailboxName);
        MailAccount account = context.accounts().getAccount(Conversions.encodeOwner(path.getUser()));
        Folder folder = account.folders().findFolder(Conversions.encodePath(path));
        if (folder == null || !account.group().getRights().hasRights(folder, FolderRights.LOOKUP)) {
            throw Refusal.FOLDER_NOT_FOUND.createException("No folder is named " + path.getName());
        }
        return account;
    }

    /** James's refusal would distinguish a private folder from an absent one. */
    private void requireDeleteRight(String mailboxName) {
        MailboxPath path = context.parsePath(mailboxName);
        MailAccount account = context.accounts().getAccount(Conversions.encodeOwner(path.getUser()));
        Folder folder = account.folders().findFolder(Conversions.encodePath(path));
        if (folder == null || !account.group().getRights().hasRevealingRight(folder)) {
            throw Refusal.FOLDER_NOT_FOUND.createException("No folder has this name");
        }
        account.group().getRights().requireRights(folder, FolderRights.DELETE_FOLDER);
    }

    private StatusResponse runAfterPrefetch(ImapRequest request, List<Query> queries) {
        prefetchRows(queries);
        return context.runJamesProcessor(request);
    }

    /** Also synchronizes the selected folder. */
    private void prefetchRows(List<Query> queries) {
        List<Query> allQueries = new ArrayList<>(queries);
        if (selected != null && selected.isOwnedByUser()) {
            allQueries.addAll(selected.createQueries());
        }
        context.getOwnAccount().group().prefetchRows(allQueries);
        if (selected != null) {
            selected.synchronizeFolder();
        }
    }

    /** Runs {@code request} on the folders as the session last saw them, and again on the current ones if that had no effect. */
    private StatusResponse runSpeculatively(ImapRequest request) {
        MailAccount account = context.getOwnAccount();
        account.folders().beginSpeculation();
        StatusResponse response = context.runJamesProcessor(request);
        account.folders().endSpeculation();
        boolean isOverQuota = StatusResponse.ResponseCode.overQuota().equals(response.getResponseCode());
        return account.group().hasCommitted() || isOverQuota ? response : context.runJamesProcessor(request);
    }

    private StatusResponse selectFolder(AbstractMailboxSelectionRequest request) {
        var _ = unselectFolder(request);
        FolderPath path = context.findOwnPath(request.getMailboxName());
        Folder knownFolder =
                path == null ? null : context.getOwnAccount().folders().getKnownFolder(path);
        if (knownFolder != null) {
            context.getOwnAccount()
                    .group()
                    .prefetchRows(List.of(
                            Queries.createGetQuery(Tables.FOLDERS, knownFolder.getId()),
                            Queries.createPrefixQuery(Tables.UID_BLOCKS, knownFolder.getId())));
        }
        try {
            StatusResponse response = context.runJamesProcessor(
                    request,
                    untagged -> Optional.of(
                            PermanentFlags.isResponse(untagged) ? createPermanentFlags(request) : untagged));
            if (response.getServerResponseType() == StatusResponse.Type.OK
                    && session.getSelected() instanceof SelectedMailboxImpl mailbox) {
                Folder folder = getKnownFolder(request);
                if (mailbox.existsCount() != folder.getMessageCount()) {
                    requireExistingFolder(folder);
                }
                selected = new SelectedFolder(context, mailbox, folder, request instanceof ExamineRequest);
            }
            return response;
        } finally {
            if (selected == null) {
                session.enterState(ImapSessionState.AUTHENTICATED, null);
            }
        }
    }

    /** Distinguishes an expunge from a deletion of {@code folder} between the reads of its row and its UIDs. */
    private void requireExistingFolder(Folder folder) {
        AccountGroup group = getSelectedAccount().group();
        group.expireReads();
        if (Tables.FOLDERS.getRow(group, folder.getId()) == null) {
            throw Refusal.FOLDER_NOT_FOUND.createException(
                    "No folder is named " + folder.getPath().getName());
        }
    }

    /** Returns the row that James found by its name, before it read the UIDs. */
    private Folder getKnownFolder(AbstractMailboxSelectionRequest request) {
        return Objects.requireNonNull(getSelectedAccount()
                .folders()
                .getKnownFolder(Conversions.encodePath(context.parsePath(request.getMailboxName()))));
    }

    private MailAccount getSelectedAccount() {
        KopraMailboxId id =
                (KopraMailboxId) Objects.requireNonNull(session.getSelected()).getMailboxId();
        return context.accounts().getAccount(id.owner());
    }

    private StatusResponse createPermanentFlags(AbstractMailboxSelectionRequest request) {
        return PermanentFlags.createResponse(
                getKnownFolder(request), getSelectedAccount().group().getRights(), request instanceof ExamineRequest);
    }

    private StatusResponse unselectFolder(ImapRequest request) {
        selected = null;
        session.enterState(ImapSessionState.AUTHENTICATED, null);
        return Responses.createOk(request, null);
    }

    private boolean isOwnFolderOtherThanInbox(String mailboxName) {
        return context.findOwnPath(mailboxName) != null
                && !context.parsePath(mailboxName).isInbox();
    }

    private List<Query> predictFolderQueries(String mailboxName) {
        FolderPath path = context.findOwnPath(mailboxName);
        return path == null ? List.of() : context.getOwnAccount().folders().predictQueries(path);
    }

    /** Describes an argument that James's parser accepts, but that other sessions could not be sent or could not interpret. */
    private @Nullable String findArgumentError(ImapRequest request) {
        return switch (request) {
            case StoreRequest store -> findKeywordError(store.getFlags());
            case AppendRequest append -> findKeywordError(append.getFlags());
            case SetACLRequest setAcl
            when setAcl.getAclCommand().getEntryKey().getNameType() == MailboxACL.NameType.group ->
                "An ACL cannot name a group";
            case SetACLRequest setAcl
            when isInOtherDomain(setAcl.getAclCommand().getEntryKey()) ->
                "An ACL can name only addresses of the same domain";
            case SubscribeRequest subscribe -> findOwnerError(subscribe.getMailboxName());
            case UnsubscribeRequest unsubscribe -> findOwnerError(unsubscribe.getMailboxName());
            default -> null;
        };
    }

    private boolean isInOtherDomain(MailboxACL.EntryKey key) {
        return key.getNameType() == MailboxACL.NameType.user
                && !Username.of(key.getName())
                        .getDomainPart()
                        .equals(session.getUserName().getDomainPart());
    }

    private @Nullable String findOwnerError(String mailboxName) {
        return context.parsePath(mailboxName).getUser() == null ? "The name " + mailboxName + " has no owner" : null;
    }

    private static @Nullable String findKeywordError(Flags flags) {
        return Stream.of(flags.getUserFlags())
                .filter(name -> !Conversions.isKeyword(name))
                .findFirst()
                .map(name -> "The flag " + name + " is neither a system flag nor an atom")
                .orElse(null);
    }

    private static void reportChanges(ImapRequest request, SelectedFolder folder) {
        AccountGroup group = folder.getAccount().group();
        if (folder.isBehindSentModSeq()) {
            group.expireReads();
        }
        if (group.hasCommitted() || folder.isBehindSentModSeq()) {
            synchronizeIfAvailable(folder);
        }
        folder.reportChanges(
                switch (request) {
                    case FetchItemsRequest fetch -> fetch.areUids();
                    case StoreRequest store -> store.isUseUids();
                    case SearchRequest search -> search.isUseUids();
                    default -> true;
                });
    }

    private static void synchronizeIfAvailable(SelectedFolder folder) {
        try {
            folder.synchronizeFolder();
        } catch (KopraException _) {
            // The client must learn the outcome of its command. The next command synchronizes again.
        }
    }
}
