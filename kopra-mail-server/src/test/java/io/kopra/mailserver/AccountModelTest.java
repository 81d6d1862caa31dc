package io.kopra.mailserver;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Four sessions on two servers run random commands. {@link TestClient} checks each response against the grammar, and this class
 * against a model of the folders and of each session's sequence numbers.
 */
@Tag("slow")
class AccountModelTest extends ServerFixture {
    private static final int COMMAND_COUNT = 700;
    private static final List<String> FOLDERS = List.of("INBOX", "Work", "#user.bob.INBOX");
    private static final List<String> FLAGS = List.of("\\Seen", "\\Deleted", "\\Flagged", "x", "y");
    private static final Pattern UNTAGGED = Pattern.compile("(?s)\\* (\\d+) (EXISTS|EXPUNGE|FETCH)(.*)");

    private final Map<String, ModelFolder> foldersByName = new HashMap<>();

    /** Of the folders that are created, renamed, deleted and listed, but never selected. */
    private final Set<String> treeNames = new TreeSet<>();

    private final List<String> history = new ArrayList<>();
    private Random random = new Random(0);

    private record ModelMessage(String subject, Set<String> flags) {}

    private static final class ModelFolder {
        final NavigableMap<Long, ModelMessage> messagesByUid = new TreeMap<>();
        long lastUid;

        long addMessage(String subject, Set<String> flags) {
            messagesByUid.put(++lastUid, new ModelMessage(subject, new TreeSet<>(flags)));
            return lastUid;
        }
    }

    /** {@code uids} has the messages that a command names, and can include expunged ones. */
    private record ModelSet(String text, boolean areUids, List<Long> uids) {
        String formatCommand(String name) {
            return (areUids ? "UID " : "") + name + " " + text + " ";
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void answersRandomCommandsAsTheModel(long seed) throws IOException {
        random = new Random(seed);
        selectInbox(server, BOB).requireOk("SETACL INBOX " + ALICE + " lrswite");
        selectInbox(server, ALICE).requireOk("CREATE Work");
        FOLDERS.forEach(name -> foldersByName.put(name, new ModelFolder()));
        List<Session> sessions = new ArrayList<>();
        for (int index = 0; index < 4; index++) {
            sessions.add(new Session(index, selectInbox(index % 2 == 0 ? server : otherServer, ALICE)));
        }
        try {
            for (int count = 0; count < COMMAND_COUNT; count++) {
                chooseElement(sessions).runRandomCommand();
            }
            for (Session session : sessions) {
                session.checkView();
            }
        } catch (AssertionError error) {
            List<String> lastCommands = history.subList(Math.max(0, history.size() - 10), history.size());
            throw new AssertionError(error.getMessage() + "\nafter\n" + String.join("\n", lastCommands), error);
        }
    }

    private final class Session {
        private final int index;
        private final TestClient client;
        private ModelFolder folder = foldersByName.get("INBOX");
        private final List<Long> knownUids = new ArrayList<>();

        /** As the responses have reported them. */
        private final Map<Long, Set<String>> flagsByUid = new HashMap<>();

        /** The subjects in the last command's responses. */
        private final Map<Long, String> subjectsByUid = new HashMap<>();

        /** A command on a shared folder first announces the new messages, and may then remove them. */
        private final NavigableSet<Long> sharedUidsBeforeCommand = new TreeSet<>();

        Session(int index, TestClient client) {
            this.index = index;
            this.client = client;
        }

        void runRandomCommand() throws IOException {
            if (folder.equals(foldersByName.get(FOLDERS.getLast()))) {
                sharedUidsBeforeCommand.addAll(folder.messagesByUid.keySet());
            }
            runChosenCommand();
            sharedUidsBeforeCommand.clear();
        }

        private void runChosenCommand() throws IOException {
            switch (random.nextInt(knownUids.isEmpty() ? 8 : 18)) {
                case 0, 1, 2 -> addMessage();
                case 3 -> selectFolder();
                case 4 -> checkView();
                case 5 -> checkStatus();
                case 6 -> changeTree();
                case 7 -> checkList();
                case 8, 9, 10 -> storeFlags();
                case 11, 12 -> fetchMessages();
                case 13, 14, 15 -> transferMessages();
                case 16 -> searchMessages();
                default -> {
                    folder.messagesByUid.values().removeIf(message -> message.flags.contains("\\Deleted"));
                    assertThat(runCommand("EXPUNGE")).startsWith("t OK");
                    assertThat(knownUids).containsExactlyElementsOf(folder.messagesByUid.keySet());
                }
            }
        }

        void checkView() throws IOException {
            assertThat(runCommand("NOOP")).startsWith("t OK");
            assertThat(knownUids).containsExactlyElementsOf(folder.messagesByUid.keySet());
            flagsByUid.forEach((uid, flags) -> assertThat(flags).isEqualTo(folder.messagesByUid.get(uid).flags));
        }

        private void addMessage() throws IOException {
            String subject = "m" + history.size();
            String name = chooseElement(FOLDERS);
            long uid = foldersByName.get(name).addMessage(subject, Set.of());
            String message = createMessage(subject);
            if (name.equals("INBOX") && random.nextBoolean()) {
                history.add("deliver " + subject);
                deliverMessages(subject);
            } else {
                assertThat(runCommand("APPEND " + name + " {" + message.length() + "+}\r\n" + message))
                        .matches("t OK \\[APPENDUID \\d+ " + uid + "].*");
            }
        }

        private void selectFolder() throws IOException {
            String name = chooseElement(FOLDERS);
            folder = foldersByName.get(name);
            knownUids.clear();
            sharedUidsBeforeCommand.clear();
            flagsByUid.clear();
            assertThat(runCommand("SELECT " + name + (random.nextInt(8) == 0 ? " (CONDSTORE)" : "")))
                    .startsWith("t OK");
            assertThat(knownUids).containsExactlyElementsOf(folder.messagesByUid.keySet());
        }

        private void checkStatus() throws IOException {
            String name = chooseElement(FOLDERS);
            ModelFolder expected = foldersByName.get(name);
            runCommand("STATUS " + name + " (MESSAGES UIDNEXT UNSEEN)");
            assertThat(history.getLast())
                    .contains("(MESSAGES %d UIDNEXT %d UNSEEN %d)"
                            .formatted(
                                    expected.messagesByUid.size(),
                                    expected.lastUid + 1,
                                    expected.messagesByUid.values().stream()
                                            .filter(message -> !message.flags.contains("\\Seen"))
                                            .count()));
        }

        private void storeFlags() throws IOException {
            ModelSet set = generateSet();
            String mode = chooseElement(List.of("+", "+", "-", ""));
            String flag = chooseElement(FLAGS);
            for (long uid : listPresentUids(set)) {
                Set<String> flags = folder.messagesByUid.get(uid).flags;
                flags.removeIf(present -> mode.isEmpty() || present.equals(flag));
                if (!mode.equals("-")) {
                    flags.add(flag);
                }
            }
            assertCompletion(set, runCommand(set.formatCommand("STORE") + mode + "FLAGS (" + flag + ")"));
        }

        private void fetchMessages() throws IOException {
            ModelSet set = generateSet();
            boolean isPeek = random.nextBoolean();
            Map<Long, String> expectedSubjects = new HashMap<>();
            for (long uid : listPresentUids(set)) {
                expectedSubjects.put(uid, folder.messagesByUid.get(uid).subject);
                if (!isPeek) {
                    folder.messagesByUid.get(uid).flags.add("\\Seen");
                }
            }
            String fieldName = chooseElement(List.of("Subject", "\"subject\""));
            assertCompletion(
                    set,
                    runCommand(set.formatCommand("FETCH") + (isPeek ? "(FLAGS BODY.PEEK" : "(BODY") + "[HEADER.FIELDS ("
                            + fieldName + ")])"));
            assertThat(subjectsByUid).isEqualTo(expectedSubjects);
        }

        private void transferMessages() throws IOException {
            ModelSet set = generateSet();
            String name = chooseElement(FOLDERS);
            boolean isMove = random.nextInt(3) > 0;
            String command = set.formatCommand(isMove ? "MOVE" : "COPY") + name;
            List<Long> uids = listPresentUids(set);
            if (uids.size() < set.uids.size()) {
                assertThat(runCommand(command)).startsWith("t NO [EXPUNGEISSUED]");
                assertThat(knownUids).containsExactlyElementsOf(folder.messagesByUid.keySet());
                return;
            }
            List<Long> targetUids = new ArrayList<>();
            for (long uid : uids) {
                ModelMessage message = isMove ? folder.messagesByUid.remove(uid) : folder.messagesByUid.get(uid);
                targetUids.add(foldersByName.get(name).addMessage(message.subject, message.flags));
            }
            assertThat(runCommand(command)).startsWith("t OK");
            Matcher code = Pattern.compile("COPYUID \\d+ (\\S+) (\\S+)]").matcher(history.getLast());
            assertThat(code.find() ? List.of(expandSet(code.group(1)), expandSet(code.group(2))) : List.of())
                    .isEqualTo(uids.isEmpty() ? List.of() : List.of(uids, targetUids));
        }

        private void searchMessages() throws IOException {
            String flag = chooseElement(FLAGS);
            String key = flag.startsWith("\\") ? flag.substring(1) : "KEYWORD " + flag;
            String form = chooseElement(List.of("%s", "(OLD %s)", "(%s LARGER 1)", "SINCE \"1-Jan-2000\" %s"));
            assertThat(runCommand("UID SEARCH " + form.formatted(key))).startsWith("t OK");
            assertThat(history.getLast())
                    .contains(folder.messagesByUid.entrySet().stream()
                            .filter(entry -> entry.getValue().flags.contains(flag))
                            .map(entry -> " " + entry.getKey())
                            .collect(Collectors.joining("", "* SEARCH", "\n")));
        }

        private void changeTree() throws IOException {
            String name = generateTreeName();
            if (treeNames.contains(name) && random.nextBoolean()) {
                treeNames.remove(name);
                assertThat(runCommand("DELETE " + name)).startsWith("t OK");
            } else if (treeNames.contains(name)) {
                String newName = "r" + history.size() + ".a";
                List<String> oldNames = treeNames.stream()
                        .filter(candidate -> (candidate + ".").startsWith(name + "."))
                        .toList();
                oldNames.forEach(treeNames::remove);
                oldNames.forEach(oldName -> treeNames.add(newName + oldName.substring(name.length())));
                assertThat(runCommand("RENAME " + name + " " + newName)).startsWith("t OK");
            } else {
                treeNames.addAll(listLevels(name));
                assertThat(runCommand("CREATE " + name)).startsWith("t OK");
            }
        }

        /** Lists one level, as a client that expands the tree does. */
        private void checkList() throws IOException {
            String parent = random.nextBoolean() ? "" : chooseElement(List.of("a.", "R&-D.", "#user.", "#user.bob."));
            Set<String> names = new HashSet<>(FOLDERS);
            names.addAll(treeNames);
            List<String> levels = names.stream()
                    .flatMap(name -> listLevels(name).stream())
                    .distinct()
                    .toList();
            runCommand(chooseElement(List.of("LIST \"%s\" %%", "LIST \"\" \"%s%%\""))
                    .formatted(parent));
            assertThat(history.getLast().lines().filter(line -> line.startsWith("* LIST")))
                    .containsExactlyInAnyOrderElementsOf(levels.stream()
                            .filter(name -> name.startsWith(parent) && name.indexOf('.', parent.length()) < 0)
                            .map(name -> "* LIST (%s\\Has%sChildren) \".\" \"%s\""
                                    .formatted(
                                            names.contains(name) ? "" : "\\Noselect ",
                                            levels.stream().anyMatch(level -> level.startsWith(name + ".")) ? "" : "No",
                                            name))
                            .toList());
        }

        private ModelSet generateSet() {
            int first = random.nextInt(knownUids.size());
            int last = Math.min(knownUids.size() - 1, first + random.nextInt(3));
            if (random.nextBoolean()) {
                return new ModelSet(
                        (last + 1) + ":" + (first + 1), false, List.copyOf(knownUids.subList(first, last + 1)));
            }
            long lastUid = knownUids.get(last) + 1;
            return new ModelSet(
                    knownUids.get(first) + ":" + lastUid + (random.nextInt(10) == 0 ? ",3000000000" : ""),
                    true,
                    List.copyOf(folder.messagesByUid
                            .subMap(knownUids.get(first), true, lastUid, true)
                            .keySet()));
        }

        private List<Long> listPresentUids(ModelSet set) {
            return set.uids.stream().filter(folder.messagesByUid::containsKey).toList();
        }

        private void assertCompletion(ModelSet set, String taggedResponse) {
            assertThat(taggedResponse).startsWith("t OK");
            assertThat(taggedResponse.contains("[EXPUNGEISSUED]"))
                    .as("EXPUNGEISSUED")
                    .isEqualTo(listPresentUids(set).size() < set.uids.size());
        }

        /** Applies the untagged responses, and returns the tagged one. The model must already have the command's effect. */
        private String runCommand(String command) throws IOException {
            subjectsByUid.clear();
            client.sendText("t " + command + "\r\n");
            history.add("session " + index + ": " + command + "\n");
            Map<Long, Set<String>> reportedFlags = new HashMap<>();
            while (true) {
                String line = client.readLine();
                history.add(history.removeLast() + line + "\n");
                assertThat(line).isNotNull();
                if (line.startsWith("t ")) {
                    reportedFlags.keySet().retainAll(folder.messagesByUid.keySet());
                    reportedFlags.forEach((uid, flags) ->
                            assertThat(flags).as("UID %d", uid).isEqualTo(folder.messagesByUid.get(uid).flags));
                    flagsByUid.putAll(reportedFlags);
                    return line;
                }
                Matcher response = UNTAGGED.matcher(line);
                if (response.matches()) {
                    int number = Integer.parseInt(response.group(1));
                    switch (response.group(2)) {
                        case "EXISTS" -> announceMessages(number);
                        case "FETCH" -> applyFetch(knownUids.get(number - 1), response.group(3), reportedFlags);
                        default -> {
                            assertThat(command).doesNotMatch("(FETCH|STORE|SEARCH).*");
                            long uid = knownUids.remove(number - 1);
                            assertThat(folder.messagesByUid).doesNotContainKey(uid);
                            flagsByUid.remove(uid);
                        }
                    }
                }
            }
        }

        private void announceMessages(int count) {
            long lastUid = knownUids.isEmpty() ? 0 : knownUids.getLast();
            Set<Long> newUids =
                    new TreeSet<>(folder.messagesByUid.tailMap(lastUid, false).keySet());
            newUids.addAll(sharedUidsBeforeCommand.tailSet(lastUid, false));
            assertThat(count - knownUids.size()).isBetween(0, newUids.size());
            newUids.stream().limit(count - knownUids.size()).forEach(knownUids::add);
        }

        private void applyFetch(long uid, String items, Map<Long, Set<String>> reportedFlags) {
            findGroup("UID (\\d+)", items).ifPresent(text -> assertThat(text).isEqualTo(Long.toString(uid)));
            findGroup("Subject: (\\w+)", items).ifPresent(subject -> subjectsByUid.put(uid, subject));
            findGroup("FLAGS \\((.*?)\\)", items)
                    .ifPresent(flags -> reportedFlags.put(
                            uid,
                            new TreeSet<>(Splitter.on(' ').omitEmptyStrings().splitToList(flags))));
        }
    }

    private String generateTreeName() {
        return IntStream.range(0, random.nextInt(1, 4))
                .mapToObj(_ -> chooseElement(List.of("a", "R&-D")))
                .collect(Collectors.joining("."));
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private static List<String> listLevels(String name) {
        return IntStream.rangeClosed(1, name.length())
                .filter(end -> end == name.length() || name.charAt(end) == '.')
                .mapToObj(end -> name.substring(0, end))
                .toList();
    }

    private static List<Long> expandSet(String set) {
        return Splitter.on(',')
                .splitToStream(set)
                .map(range -> Splitter.on(':').splitToList(range))
                .flatMap(bounds -> LongStream.rangeClosed(
                                Long.parseLong(bounds.getFirst()), Long.parseLong(bounds.getLast()))
                        .boxed())
                .toList();
    }

    private static Optional<String> findGroup(String regex, String text) {
        return Pattern.compile(regex).matcher(text).results().findFirst().map(match -> match.group(1));
    }
}
