package io.kopra.mailstore;

import com.google.common.base.CharMatcher;
import io.kopra.api.ReadTransaction;
import io.kopra.mailstore.proto.Folder;
import io.kopra.mailstore.proto.FolderPath;
import io.kopra.mailstore.proto.StoreFlags;
import io.kopra.mailstore.proto.StoredMessage;
import java.util.stream.Collectors;

/**
 * The RFC 4314 rights of a caller on the folders of one account. Each right is a letter.
 *
 * @param grantee the caller's address, or empty for the owner, who has every right
 */
public record FolderRights(String grantee) {
    public static final FolderRights OWNER = new FolderRights("");

    public static final String READ = "r";
    public static final String WRITE_SEEN = "s";
    public static final String INSERT = "i";
    public static final String DELETE_FOLDER = "x";
    public static final String EXPUNGE = "e";
    public static final String ADMINISTER = "a";

    public static final String LOOKUP = "l";
    public static final String WRITE_FLAGS = "w";
    private static final String CREATE_FOLDER = "k";
    public static final String WRITE_DELETED = "t";

    /** Of the removal of a message that need not have {@code \Deleted}. */
    public static final String REMOVE_MESSAGES = WRITE_DELETED + EXPUNGE;

    /** With any of these, RFC 4314 lets a user name the folder in a command. */
    public static final String REVEALING_RIGHTS = LOOKUP + READ + INSERT + CREATE_FOLDER + DELETE_FOLDER + ADMINISTER;

    static final String WRITE_ALL_FLAGS = WRITE_SEEN + WRITE_DELETED + WRITE_FLAGS;

    public static String computeRequiredRights(StoreFlags store) {
        return store.getMode() == StoreFlags.Mode.REPLACE || store.getOverridesCount() > 0
                ? WRITE_ALL_FLAGS
                : store.getFlagsList().stream().map(FolderRights::getFlagRight).collect(Collectors.joining());
    }

    /** A staging folder needs none, because the commit that takes its messages checks those of the target. */
    public boolean hasRights(Folder folder, String rights) {
        return grantee.isEmpty()
                || FolderPaths.isStaging(folder.getPath())
                || CharMatcher.anyOf(Acls.computeRights(folder.getAclMap(), grantee))
                        .matchesAllOf(rights);
    }

    public boolean hasRevealingRight(Folder folder) {
        return REVEALING_RIGHTS.chars().anyMatch(right -> hasRights(folder, Character.toString(right)));
    }

    /** Throws {@link Refusal#RIGHT_MISSING}, or {@link Refusal#FOLDER_NOT_FOUND} if the caller has none of {@link #REVEALING_RIGHTS}. */
    public void requireRights(Folder folder, String rights) {
        if (!hasRights(folder, rights)) {
            String name = folder.getPath().getName();
            throw hasRevealingRight(folder)
                    ? Refusal.RIGHT_MISSING.createException(
                            "The command requires the rights %s on folder %s".formatted(rights, name))
                    : Refusal.FOLDER_NOT_FOUND.createException("No folder is named " + name);
        }
    }

    /** Throws {@link Refusal#RIGHT_MISSING} unless the caller may give a folder the name {@code path}. */
    public void requireCreateRight(ReadTransaction transaction, FolderPath path) {
        if (!grantee.isEmpty() && !hasRights(FolderPaths.readNearestParent(transaction, path), CREATE_FOLDER)) {
            throw Refusal.RIGHT_MISSING.createException(
                    "The command requires the right %s on the parent of %s".formatted(CREATE_FOLDER, path.getName()));
        }
    }

    /** Returns {@code message} with only the flags that the caller may set in {@code folder}. */
    StoredMessage removeForbiddenFlags(Folder folder, StoredMessage message) {
        return message.toBuilder()
                .clearFlags()
                .addAllFlags(message.getFlagsList().stream()
                        .filter(flag -> hasRights(folder, getFlagRight(flag)))
                        .toList())
                .build();
    }

    private static String getFlagRight(String flag) {
        return switch (flag) {
            case FlagNames.SEEN -> WRITE_SEEN;
            case FlagNames.DELETED -> WRITE_DELETED;
            default -> WRITE_FLAGS;
        };
    }
}
