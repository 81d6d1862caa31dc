package io.kopra.client.config;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.reader.ReaderException;
import org.yaml.snakeyaml.reader.UnicodeReader;

/**
 * A value in a YAML configuration file. The accessor determines the type, so {@code site: no} is the string "no". Every
 * failure is a {@link ConfigException} that names the file, the line and the key.
 */
public final class YamlNode {
    private final Path file;
    private final String keyPath;
    private final int line;
    private final Node node;

    private YamlNode(Path file, String keyPath, Node location, Node node) {
        this.file = file;
        this.keyPath = keyPath;
        this.line = location.getStartMark().getLine() + 1;
        this.node = node;
    }

    public static YamlNode loadFile(Path file) {
        try (Reader reader = new UnicodeReader(Files.newInputStream(file))) {
            Node root = new Yaml().compose(reader);
            if (root == null) {
                throw new ConfigException(file + ": the file is empty");
            }
            return new YamlNode(file, "", root, root);
        } catch (MarkedYAMLException exception) {
            throw new ConfigException(
                    "%s, line %d: invalid YAML: %s"
                            .formatted(file, exception.getProblemMark().getLine() + 1, exception.getProblem()),
                    exception);
        } catch (NoSuchFileException exception) {
            throw new ConfigException(file + ": no such file", exception);
        } catch (IOException | YAMLException exception) {
            if (exception.getCause() instanceof CharacterCodingException || exception instanceof ReaderException) {
                throw new ConfigException(
                        file + ": the file is not UTF-8 text; save it as UTF-8, with no control characters", exception);
            }
            throw new ConfigException(file + ": cannot read the file: " + exception.getMessage(), exception);
        }
    }

    /** Writes nested maps, lists, strings, numbers and booleans. */
    public static void writeFile(Path file, Map<String, ?> values) throws IOException {
        DumperOptions options = new DumperOptions();
        options.setDefaultFlowStyle(DumperOptions.FlowStyle.BLOCK);
        options.setDereferenceAliases(true);
        Files.writeString(file, new Yaml(options).dump(values));
    }

    /** Returns {@code path} as {@code file} should name it: relative if it is below the file's directory. */
    public static String formatPath(Path file, Path path) {
        Path directory = file.toAbsolutePath().resolveSibling("").normalize();
        Path absolutePath = path.toAbsolutePath().normalize();
        boolean isBelowDirectory = absolutePath.startsWith(directory) && !absolutePath.equals(directory);
        return (isBelowDirectory ? directory.relativize(absolutePath) : absolutePath).toString();
    }

    /** Checks that this is a mapping with no key outside {@code knownKeys}, and returns it. */
    public YamlNode checkKeys(String... knownKeys) {
        asMap().forEach((key, child) -> {
            if (!List.of(knownKeys).contains(key)) {
                throw child.createException("unknown key; expected one of " + String.join(", ", knownKeys));
            }
        });
        return this;
    }

    public YamlNode getChild(String key) {
        return findChild(key).orElseThrow(() -> createException("the key '" + key + "' is missing"));
    }

    public Optional<YamlNode> findChild(String key) {
        return Optional.ofNullable(asMap().get(key));
    }

    /** Returns the entries in the file's order. */
    public Map<String, YamlNode> asMap() {
        if (!(node instanceof MappingNode mapping)) {
            throw createException("expected a mapping of keys to values");
        }
        Map<String, YamlNode> children = new LinkedHashMap<>();
        for (NodeTuple entry : mapping.getValue()) {
            String key = new YamlNode(file, keyPath, entry.getKeyNode(), entry.getKeyNode()).asString();
            String childPath = keyPath.isEmpty() ? key : keyPath + "." + key;
            YamlNode child = new YamlNode(file, childPath, entry.getKeyNode(), entry.getValueNode());
            if (children.put(key, child) != null) {
                throw child.createException("duplicate key");
            }
        }
        return children;
    }

    public List<YamlNode> asList() {
        if (!(node instanceof SequenceNode sequence)) {
            throw createException("expected a list");
        }
        return sequence.getValue().stream()
                .map(item -> new YamlNode(file, keyPath, item, item))
                .toList();
    }

    /** Returns a string that is not empty. */
    public String asString() {
        if (!(node instanceof ScalarNode scalar)
                || scalar.getTag().equals(Tag.NULL)
                || scalar.getValue().isEmpty()) {
            throw createException("expected a single value that is not empty");
        }
        return scalar.getValue();
    }

    public boolean asBoolean() {
        String text = asString();
        if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
            throw createException("expected true or false, found '" + text + "'");
        }
        return Boolean.parseBoolean(text);
    }

    /** Both bounds are inclusive. */
    public long asLong(long minValue, long maxValue) {
        String text = asString();
        Long value = Longs.tryParse(text);
        if (value == null || value < minValue || value > maxValue) {
            throw createException("expected an integer from %d to %d, found '%s'".formatted(minValue, maxValue, text));
        }
        return value;
    }

    /** Returns an absolute path. A relative one is resolved against the file's directory. */
    public Path asPath() {
        try {
            return file.toAbsolutePath().resolveSibling(asString()).normalize();
        } catch (InvalidPathException exception) {
            throw createException("invalid path: " + exception.getReason());
        }
    }

    /** Returns a valid {@code host:port}. */
    public String asAddress() {
        return checkAddress(asString());
    }

    /** Returns {@code address}, or reports at this node that it is invalid. For mappings whose keys are addresses. */
    public String checkAddress(String address) {
        try {
            Addresses.parseAddress(address);
            return address;
        } catch (IllegalArgumentException exception) {
            throw createException(String.valueOf(exception.getMessage()));
        }
    }

    public ConfigException createException(String cause) {
        return new ConfigException(
                "%s, line %d: %s%s".formatted(file, line, keyPath.isEmpty() ? "" : keyPath + ": ", cause));
    }
}
