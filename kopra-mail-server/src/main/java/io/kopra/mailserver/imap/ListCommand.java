package io.kopra.mailserver.imap;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import io.kopra.api.table.Selection;
import io.kopra.mailserver.account.MailAccount;
import io.kopra.mailserver.imap.ListNamesRequest.ReturnOption;
import io.kopra.mailserver.imap.ListNamesRequest.SelectOption;
import io.kopra.mailstore.FolderPaths;
import io.kopra.mailstore.FolderRights;
import io.kopra.mailstore.Tables;
import io.kopra.mailstore.proto.Folder;
import io.kopra.mailstore.proto.Grant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.james.core.Username;
import org.apache.james.imap.api.ImapConstants;
import org.apache.james.imap.api.message.StatusDataItems;
import org.apache.james.imap.api.message.response.StatusResponse;
import org.apache.james.imap.api.process.DefaultMailboxTyper;
import org.apache.james.imap.api.process.MailboxType;
import org.apache.james.imap.main.PathConverter;
import org.apache.james.imap.message.MailboxName;
import org.apache.james.imap.message.request.MyRightsRequest;
import org.apache.james.imap.message.request.StatusRequest;
import org.apache.james.mailbox.MailboxSession;
import org.apache.james.mailbox.exception.SubscriptionException;
import org.apache.james.mailbox.model.MailboxPath;
import org.apache.james.mailbox.model.search.PrefixedRegex;

/** LIST and LSUB by RFC 3501 and RFC 5258. It matches the patterns against the names that the user sees. */
final class ListCommand {
    private static final String DELIMITER = String.valueOf(FolderPaths.DELIMITER);
    private static final String PRIVATE_PREFIX = "#private.";
    private static final Comparator<String> NAME_ORDER = Comparator.comparing(
                    (String name) -> !name.equals(FolderPaths.INBOX))
            .thenComparing(name -> name.startsWith("#"))
            .thenComparing(Comparator.naturalOrder());

    private final CommandContext context;
    private final ListNamesRequest request;
    private final boolean isLsub;
    private final List<String> patterns;
    private final Map<String, ListedFolder> foldersByName = new HashMap<>();
    private final Set<String> subscribedNames = new HashSet<>();

    private record ListedFolder(MailboxPath path, boolean isReadable) {}

    ListCommand(CommandContext context, ListNamesRequest request) {
        this.context = context;
        this.request = request;
        this.isLsub = request.command().equals(ImapConstants.LSUB_COMMAND);
        this.patterns = request.patterns().stream()
                .filter(pattern -> !pattern.isEmpty())
                .flatMap(pattern -> combinePattern(request.reference(), pattern))
                .toList();
    }

    StatusResponse listNames() {
        if (patterns.isEmpty() && !isLsub && !request.isExtended()) {
            String reference = request.reference();
            writeName(
                    reference.startsWith("#")
                            ? Splitter.on(DELIMITER).splitToList(reference).getFirst()
                            : "",
                    List.of("\\Noselect"),
                    /* hasChildInfo= */ false);
            return Responses.createOk(request, null);
        }
        readNames();
        Set<String> parents = collectAncestors(foldersByName.keySet());
        Set<String> subscribedParents = request.selectOptions().contains(SelectOption.RECURSIVEMATCH)
                ? collectAncestors(subscribedNames)
                : Set.of();
        for (String name : selectNames(subscribedParents)) {
            writeName(name, listAttributes(name, parents.contains(name)), subscribedParents.contains(name));
            ListedFolder folder = foldersByName.get(name);
            if (folder == null || (selectsSubscribed() && !subscribedNames.contains(name))) {
                continue;
            }
            if (request.returnOptions().contains(ReturnOption.MYRIGHTS)) {
                var _ = context.runJamesProcessor(new MyRightsRequest(request.tag(), new MailboxName(name)));
            }
            if (!request.statusItems().isEmpty() && folder.isReadable) {
                var _ = context.runStatus(
                        new StatusRequest(name, new StatusDataItems(request.statusItems()), request.tag()));
            }
        }
        return Responses.createOk(request, null);
    }

    /** RFC 3501 allows both readings of a reference that does not end with the delimiter, and clients use both. */
    private static Stream<String> combinePattern(String reference, String pattern) {
        return reference.isEmpty() || reference.endsWith(DELIMITER) || pattern.startsWith(DELIMITER)
                ? Stream.of(reference + pattern)
                : Stream.of(reference + pattern, reference + DELIMITER + pattern);
    }

    private boolean selectsSubscribed() {
        return isLsub || request.selectOptions().contains(SelectOption.SUBSCRIBED);
    }

    private void readNames() {
        try {
            context.subscriptions()
                    .subscriptions(context.session().getMailboxSession())
                    .forEach(path -> subscribedNames.addAll(formatNames(path)));
        } catch (SubscriptionException exception) {
            context.accounts().rethrowFailure();
            throw new IllegalStateException("Cannot read the subscriptions of " + context.getUser(), exception);
        }
        if (isLsub) {
            return;
        }
        addFolders(context.getUser());
        if (patterns.stream().anyMatch(pattern -> "#*%".indexOf(pattern.charAt(0)) >= 0)) {
            // A folder that has inherited its ACL has no row of its own.
            Tables.GRANTS.readRows(context.getOwnAccount().group(), Selection.ALL).stream()
                    .map(Grant::getOwner)
                    .distinct()
                    .forEach(this::addFolders);
        }
    }

    private void addFolders(String owner) {
        MailAccount account = context.accounts().getAccount(owner);
        FolderRights rights = account.group().getRights();
        for (Folder folder : account.folders().listFolders()) {
            if (owner.equals(context.getUser())
                    || (folder.getAclMap().containsKey(context.getUser())
                            && rights.hasRights(folder, FolderRights.LOOKUP))) {
                MailboxPath path =
                        MailboxPath.forUser(Username.of(owner), folder.getPath().getName());
                ListedFolder listed = new ListedFolder(path, rights.hasRights(folder, FolderRights.READ));
                formatNames(path).forEach(name -> foldersByName.put(name, listed));
            }
        }
    }

    /** An own folder has a second name if a pattern names its namespace. */
    private List<String> formatNames(MailboxPath path) {
        MailboxSession session = context.session().getMailboxSession();
        String name = PathConverter.Factory.DEFAULT
                .forSession(session)
                .mailboxName(/* relative= */ true, path, session)
                .orElseThrow();
        return path.belongsTo(session) && patterns.stream().anyMatch(pattern -> pattern.startsWith(PRIVATE_PREFIX))
                ? List.of(name, PRIVATE_PREFIX + name)
                : List.of(name);
    }

    private Set<String> selectNames(Set<String> subscribedParents) {
        Predicate<String> isMatch = createMatcher(patterns);
        Map<Boolean, List<String>> namesByMatch = (selectsSubscribed() ? subscribedNames : foldersByName.keySet())
                .stream().collect(Collectors.partitioningBy(isMatch));
        Set<String> names = new TreeSet<>(NAME_ORDER);
        names.addAll(namesByMatch.getOrDefault(true, List.of()));
        subscribedParents.stream().filter(isMatch).forEach(names::add);
        if (isLsub || !selectsSubscribed()) {
            // A client that lists one level at a time needs each level above an omitted name.
            collectAncestors(namesByMatch.getOrDefault(false, List.of())).stream()
                    .filter(createMatcher(patterns.stream()
                            .filter(pattern -> pattern.endsWith("%"))
                            .toList()))
                    .forEach(names::add);
        }
        if (request.selectOptions().contains(SelectOption.SPECIAL_USE)) {
            names.removeIf(name -> findType(name).getRfc6154attributeName() == null);
        }
        return names;
    }

    private List<String> listAttributes(String name, boolean hasChildren) {
        if (isLsub) {
            return subscribedNames.contains(name) ? List.of() : List.of("\\Noselect");
        }
        List<String> attributes = new ArrayList<>();
        ListedFolder folder = foldersByName.get(name);
        if (folder == null || (!folder.isReadable && !request.statusItems().isEmpty())) {
            attributes.add(folder == null && request.isExtended() ? "\\NonExistent" : "\\Noselect");
        }
        attributes.add(hasChildren ? "\\HasChildren" : "\\HasNoChildren");
        if (request.command().equals(ImapConstants.XLIST_COMMAND)) {
            attributes.add(findType(name).getAttributeName());
        } else if (request.returnOptions().contains(ReturnOption.SPECIAL_USE)
                || request.selectOptions().contains(SelectOption.SPECIAL_USE)) {
            attributes.add(findType(name).getRfc6154attributeName());
        }
        if ((selectsSubscribed() || request.returnOptions().contains(ReturnOption.SUBSCRIBED))
                && subscribedNames.contains(name)) {
            attributes.add("\\Subscribed");
        }
        attributes.removeIf(Objects::isNull);
        return attributes;
    }

    private MailboxType findType(String name) {
        ListedFolder folder = foldersByName.get(name);
        return folder != null
                ? new DefaultMailboxTyper().getMailboxType(context.session(), folder.path)
                : MailboxType.OTHER;
    }

    private void writeName(String name, List<String> attributes, boolean hasChildInfo) {
        context.writer().writeResponse(composer -> {
            composer.untagged().commandName(request.command()).openParen();
            for (String attribute : attributes) {
                composer.message(attribute);
            }
            composer.closeParen().quote(DELIMITER).mailbox(name);
            if (hasChildInfo) {
                composer.message("(\"CHILDINFO\" (\"SUBSCRIBED\"))");
            }
            composer.end();
        });
    }

    /** Only the level INBOX is matched without regard to case. */
    private static Predicate<String> createMatcher(List<String> patterns) {
        List<PrefixedRegex> expressions =
                patterns.stream().map(ListCommand::compilePattern).toList();
        List<PrefixedRegex> inboxExpressions = patterns.stream()
                .map(pattern -> compilePattern(capitalizeFirstLevel(pattern)))
                .toList();
        return name -> expressions.stream().anyMatch(expression -> expression.isExpressionMatch(name))
                || (isInInbox(name)
                        && inboxExpressions.stream()
                                .anyMatch(expression -> expression.isExpressionMatch(capitalizeFirstLevel(name))));
    }

    private static PrefixedRegex compilePattern(String pattern) {
        return new PrefixedRegex("", pattern, FolderPaths.DELIMITER);
    }

    private static Set<String> collectAncestors(Collection<String> names) {
        Set<String> ancestors = new HashSet<>();
        for (String name : names) {
            for (int end = name.lastIndexOf(DELIMITER); end > 0; end = name.lastIndexOf(DELIMITER, end - 1)) {
                String ancestor = name.substring(0, end);
                ancestors.add(Ascii.equalsIgnoreCase(ancestor, FolderPaths.INBOX) ? FolderPaths.INBOX : ancestor);
            }
        }
        return ancestors;
    }

    private static boolean isInInbox(String name) {
        return (capitalizeFirstLevel(name) + DELIMITER).startsWith(FolderPaths.INBOX + DELIMITER);
    }

    /** Changes no more characters than INBOX has, so that {@code inbox*x} still ends with {@code x}. */
    private static String capitalizeFirstLevel(String name) {
        int end = Math.min((name + DELIMITER).indexOf(DELIMITER), FolderPaths.INBOX.length());
        return Ascii.toUpperCase(name.substring(0, end)) + name.substring(end);
    }
}
