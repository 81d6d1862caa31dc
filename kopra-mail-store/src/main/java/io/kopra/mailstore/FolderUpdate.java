package io.kopra.mailstore;

import io.kopra.api.Limits;
import io.kopra.api.Transaction;
import io.kopra.mailstore.proto.Account;
import io.kopra.mailstore.proto.Folder;
import io.kopra.mailstore.proto.FolderPath;
import io.kopra.mailstore.proto.MoveClaim;
import io.kopra.mailstore.proto.StoreFlags;
import io.kopra.mailstore.proto.StoredMessage;
import io.kopra.mailstore.proto.UidBlock;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * One transaction's changes to the messages of a folder, which all get one MODSEQ. It maintains the UID blocks, and the
 * counts of the folder and the account.
 */
final class FolderUpdate {
    private static final int MAX_KEYWORDS = 500;
    private static final int MAX_KEYWORD_CHARS = 128;

    private final Transaction transaction;
    private final Account.Builder account;
    private final Folder storedFolder;
    private final Folder.Builder folder;
    private final long modSeq;
    private final Map<Long, UidBlock.Builder> blocksByFirstUid = new TreeMap<>();

    /** By keywords in lower case. It is filled at its first use. */
    private final Map<String, String> spellingsByKeyword = new HashMap<>();

    FolderUpdate(Transaction transaction, Account.Builder account, Folder storedFolder) {
        this.transaction = transaction;
        this.account = account;
        this.storedFolder = storedFolder;
        this.folder = storedFolder.toBuilder();
        this.modSeq = storedFolder.getHighestModSeq() + 1;
    }

    Folder getFolder() {
        return folder.build();
    }

    void setIdentity(FolderPath path, long uidValidity) {
        folder.setPath(path).setUidValidity(uidValidity);
    }

    /** Also removes the claims that have expired at {@code wallMillis}, which bounds those of failed servers. */
    void addClaim(MoveClaim claim, long wallMillis) {
        storedFolder.getClaimExpiryMillisMap().forEach((transferId, expiryMillis) -> {
            if (expiryMillis <= wallMillis) {
                folder.removeClaimExpiryMillis(transferId);
            }
        });
        folder.putClaimExpiryMillis(claim.getTransferId(), claim.getExpiryMillis());
    }

    /** Returns whether the folder had a claim of {@code transferId}. */
    boolean removeClaim(long transferId) {
        boolean hadClaim = folder.containsClaimExpiryMillis(transferId);
        folder.removeClaimExpiryMillis(transferId);
        return hadClaim;
    }

    /** Stores {@code template} under the next UID. */
    StoredMessage addMessage(StoredMessage template, long wallMillis) {
        folder.setLastUid(folder.getLastUid() + 1);
        Limits.checkLimit("The UID", folder.getLastUid(), UidBlocks.MAX_UID - 1);
        StoredMessage message = template.toBuilder()
                .setFolderId(folder.getId())
                .setUid(folder.getLastUid())
                .setModSeq(modSeq)
                .setSaveDateMillis(wallMillis)
                .clearMoveClaim()
                .clearFlags()
                .addAllFlags(registerFlags(template.getFlagsList()))
                .build();
        putMessage(message);
        return message;
    }

    /** Returns the new row, or {@code message} if its flags stay the same. */
    StoredMessage storeFlags(StoredMessage message, StoreFlags store) {
        Set<String> flags = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        if (store.getMode() != StoreFlags.Mode.REPLACE) {
            flags.addAll(message.getFlagsList());
        }
        store.getFlagsList().forEach(store.getMode() == StoreFlags.Mode.REMOVE ? flags::remove : flags::add);
        List<String> newFlags = registerFlags(flags);
        if (newFlags.equals(message.getFlagsList())) {
            return message;
        }
        StoredMessage updated = message.toBuilder()
                .setModSeq(modSeq)
                .clearMoveClaim()
                .clearFlags()
                .addAllFlags(newFlags)
                .build();
        countMessage(message, -1);
        putMessage(updated);
        return updated;
    }

    /** Leaves the message's content. */
    void removeMessage(StoredMessage message) {
        Tables.MESSAGES.deleteRow(transaction, folder.getId(), message.getUid());
        countMessage(message, -1);
    }

    void flushRows() {
        blocksByFirstUid.forEach((firstUid, block) -> {
            if (block.getPresent().isEmpty()) {
                Tables.UID_BLOCKS.deleteRow(transaction, folder.getId(), firstUid);
            } else {
                Tables.UID_BLOCKS.putRow(transaction, block.build());
            }
        });
        if (!getFolder().equals(storedFolder)) {
            Tables.FOLDERS.putRow(transaction, getFolder());
            FolderAttributes.addBytes(
                    account, FolderAttributes.countBytes(getFolder()) - FolderAttributes.countBytes(storedFolder));
        }
    }

    private void putMessage(StoredMessage message) {
        Tables.MESSAGES.putRow(transaction, message);
        countMessage(message, 1);
    }

    /** {@code delta} is 1 or -1. */
    private void countMessage(StoredMessage message, int delta) {
        List<String> flags = message.getFlagsList();
        folder.setHighestModSeq(modSeq);
        folder.setMessageCount(folder.getMessageCount() + delta);
        folder.setUnseenCount(folder.getUnseenCount() + (flags.contains(FlagNames.SEEN) ? 0 : delta));
        folder.setRecentCount(folder.getRecentCount() + (flags.contains(FlagNames.RECENT) ? delta : 0));
        account.setMessageCount(account.getMessageCount() + delta);
        account.setSizeBytes(account.getSizeBytes() + delta * message.getSizeBytes());
        UidBlock.Builder block =
                blocksByFirstUid.computeIfAbsent(UidBlocks.computeFirstUid(message.getUid()), this::loadBlock);
        UidBlocks.updateBlock(block, message, delta > 0);
    }

    private UidBlock.Builder loadBlock(long firstUid) {
        UidBlock block = Tables.UID_BLOCKS.getRow(transaction, folder.getId(), firstUid);
        return block == null
                ? UidBlock.newBuilder().setFolderId(folder.getId()).setFirstUid(firstUid)
                : block.toBuilder();
    }

    private List<String> registerFlags(Collection<String> flags) {
        return flags.stream()
                .map(flag -> FlagNames.SYSTEM_FLAGS.contains(flag) ? flag : registerKeyword(flag))
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns the folder's spelling of {@code keyword}. */
    private String registerKeyword(String keyword) {
        if (spellingsByKeyword.isEmpty()) {
            folder.getKeywordsList().forEach(known -> spellingsByKeyword.put(known.toLowerCase(Locale.ROOT), known));
        }
        String knownKeyword = spellingsByKeyword.putIfAbsent(keyword.toLowerCase(Locale.ROOT), keyword);
        if (knownKeyword != null) {
            return knownKeyword;
        }
        Limits.checkLimit("The number of keywords in the folder", folder.getKeywordsCount() + 1L, MAX_KEYWORDS);
        Limits.checkLimit("The length of a keyword", keyword.length(), MAX_KEYWORD_CHARS);
        folder.addKeywords(keyword);
        return keyword;
    }
}
