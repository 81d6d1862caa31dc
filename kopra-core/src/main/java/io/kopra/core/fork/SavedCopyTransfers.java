package io.kopra.core.fork;

import com.google.common.collect.Iterables;
import io.kopra.api.Shards;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MemberState;
import io.kopra.api.proto.SavedCopy;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.cluster.DirectSender;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.Handshake;
import io.kopra.core.proto.SavedCopyPart;
import io.kopra.core.proto.SavedCopyReceipt;
import io.kopra.core.proto.SavedCopyRecord;
import io.kopra.core.proto.SavedPage;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.runtime.NodeRuntime;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Sends each reported copy to other nodes, a page at a time, until as many hold it as a majority has sites. It stores the copies that
 * other nodes send.
 */
public final class SavedCopyTransfers {
    /** Each has one page on the heap. */
    private static final int MAX_TRANSFERS = 8;

    /** After this time without a receipt, a transfer starts again with the next receiver. */
    private static final int RECEIPT_TIMEOUT_LEASES = 3;

    /** After this time without a page, a receiver deletes an incomplete copy. */
    private static final int PAGE_TIMEOUT_LEASES = 30;

    private static final class Transfer {
        Member receiver = Member.getDefaultInstance();
        int pageIndex;
        long deadlineNanos = Long.MIN_VALUE;

        /** Only for a copy that this disk does not store. It gets whether the receiver has stored the page. */
        Consumer<Boolean> onReceipt = _ -> {};
    }

    private final NodeRuntime runtime;
    private final BatchWriter batches;
    private final SavedCopies copies;
    private final Supplier<ShardMap> shardMap;
    private final DirectSender sender;
    private final Map<Long, Transfer> transfersByCopyId = new TreeMap<>();
    private final Map<Long, Transfer> unstoredTransfersByCopyId = new TreeMap<>();
    private final Map<Long, Long> pageDeadlineNanosByCopyId = new HashMap<>();

    /** When each receiver last let a transfer time out. Every later transfer tries those last. */
    private final Map<String, Long> timeoutNanosByAddress = new HashMap<>();

    private long reviewedMapVersion;

    /** {@code memberId} is {@link ShardRecords#NO_MEMBER} if this disk is about to be discarded, and so counts as no replica. */
    public SavedCopyTransfers(
            NodeRuntime runtime, BatchWriter batches, SavedCopies copies, Supplier<ShardMap> shardMap, int memberId) {
        this.runtime = runtime;
        this.batches = batches;
        this.copies = copies;
        this.shardMap = shardMap;
        sender = new DirectSender(runtime, memberId);
    }

    public int countPendingCopies() {
        return copies.getUnreplicatedIds().size();
    }

    public void runTick() {
        pageDeadlineNanosByCopyId.entrySet().removeIf(entry -> {
            boolean isOverdue = entry.getValue() <= runtime.getNowNanos();
            if (isOverdue) {
                copies.deleteCopy(Objects.requireNonNull(copies.findRecord(entry.getKey())));
            }
            return isOverdue;
        });
        for (long copyId : List.copyOf(unstoredTransfersByCopyId.keySet())) {
            Transfer transfer = Objects.requireNonNull(unstoredTransfersByCopyId.get(copyId));
            if (transfer.deadlineNanos <= runtime.getNowNanos()) {
                timeoutNanosByAddress.put(transfer.receiver.getAddress(), runtime.getNowNanos());
                unstoredTransfersByCopyId.remove(copyId);
                transfer.onReceipt.accept(false);
            }
        }
        if (isEnabled()) {
            advanceTransfers();
        }
    }

    boolean isEnabled() {
        return runtime.clusterVersion().isAtLeast(ClusterVersions.RELEASE_0_7);
    }

    /**
     * Sends the next page of a copy that this disk has no space for, and counts it in {@code record}. The receiver puts the copy
     * in {@code stage} after its last page. If {@code onReceipt} gets false, the copy has failed.
     */
    void sendUnstoredPage(
            SavedCopyRecord.Builder record,
            SavedCopyRecord.Stage stage,
            SavedPage page,
            boolean isLast,
            Consumer<Boolean> onReceipt) {
        Transfer transfer =
                unstoredTransfersByCopyId.computeIfAbsent(record.getCopy().getCopyId(), _ -> new Transfer());
        transfer.pageIndex = record.getCopy().getPageCount();
        transfer.deadlineNanos = computeDeadlineNanos(RECEIPT_TIMEOUT_LEASES);
        transfer.onReceipt = onReceipt;
        record.getCopyBuilder().setPageCount(transfer.pageIndex + 1);
        SavedCopyRecord.Builder sent = record.clone().setStage(stage);
        sent.getCopyBuilder().setPageCount(transfer.pageIndex + (isLast ? 1 : 2));
        if (transfer.pageIndex > 0 || trySelectReceiver(sent.build(), transfer)) {
            sendPart(
                    transfer,
                    SavedCopyPart.newBuilder()
                            .setRecord(sent)
                            .setPageIndex(transfer.pageIndex)
                            .setPage(page));
        }
    }

    /** Called after the last page of {@link #sendUnstoredPage}, or instead of it. */
    void finishUnstoredCopy(long copyId) {
        unstoredTransfersByCopyId.remove(copyId);
    }

    private void advanceTransfers() {
        ShardMap current = shardMap.get();
        if (current.getVersion() != reviewedMapVersion) {
            reviewedMapVersion = current.getVersion();
            copies.selectHolders(
                    current.getMembersList().stream()
                            .filter(SavedCopyTransfers::canHoldCopies)
                            .map(Member::getMemberId)
                            .collect(Collectors.toSet()),
                    Math.max(1, current.getSitesCount() / 2));
        }
        transfersByCopyId.keySet().retainAll(copies.getUnreplicatedIds());
        // The order of the ids is stable, so these include every running transfer.
        for (long copyId : Iterables.limit(copies.getUnreplicatedIds(), MAX_TRANSFERS)) {
            Transfer transfer = transfersByCopyId.computeIfAbsent(copyId, _ -> new Transfer());
            if (transfer.deadlineNanos <= runtime.getNowNanos()) {
                restartTransfer(Objects.requireNonNull(copies.findRecord(copyId)), transfer);
            }
        }
    }

    private static boolean canHoldCopies(Member member) {
        return member.getState() != MemberState.INVITED
                && member.getState() != MemberState.ABSENT
                && !member.getIsAbandoned();
    }

    private void restartTransfer(SavedCopyRecord record, Transfer transfer) {
        if (!transfer.receiver.getAddress().isEmpty()) {
            timeoutNanosByAddress.put(transfer.receiver.getAddress(), runtime.getNowNanos());
        }
        if (trySelectReceiver(record, transfer)) {
            sendPage(record, transfer, 0);
        }
    }

    /** Prefers the voters of the group, which erase the copy after a deletion, and then a site without the copy. */
    private boolean trySelectReceiver(SavedCopyRecord record, Transfer transfer) {
        ShardMap current = shardMap.get();
        int shard = Shards.computeShard(record.getCopy().getGroupId(), current.getShardsCount());
        Set<Integer> sourceIds =
                ShardRecords.streamSourceIds(current.getShards(shard)).boxed().collect(Collectors.toSet());
        Set<Integer> holderSites = current.getMembersList().stream()
                .filter(member -> member.getMemberId() == sender.memberId()
                        || record.getHolderIdsList().contains(member.getMemberId()))
                .map(Member::getSite)
                .collect(Collectors.toSet());
        transfer.receiver = current.getMembersList().stream()
                .filter(member -> canHoldCopies(member)
                        && !record.getHolderIdsList().contains(member.getMemberId())
                        && !member.getAddress().equals(runtime.settings().address()))
                .min(Comparator.comparing((Member member) ->
                                timeoutNanosByAddress.getOrDefault(member.getAddress(), Long.MIN_VALUE))
                        .thenComparing(member -> !sourceIds.contains(member.getMemberId()))
                        .thenComparing(member -> holderSites.contains(member.getSite())))
                .orElse(Member.getDefaultInstance());
        return !transfer.receiver.getAddress().isEmpty();
    }

    private void sendPage(SavedCopyRecord record, Transfer transfer, int pageIndex) {
        transfer.pageIndex = pageIndex;
        transfer.deadlineNanos = computeDeadlineNanos(RECEIPT_TIMEOUT_LEASES);
        SavedCopyPart.Builder part =
                SavedCopyPart.newBuilder().setRecord(record).setPageIndex(pageIndex);
        if (sender.memberId() != ShardRecords.NO_MEMBER) {
            part.getRecordBuilder().addHolderIds(sender.memberId());
        }
        copies.queryPage(record.getCopy().getCopyId(), pageIndex, Function.identity(), page -> {
            if (page.getEntriesCount() > 0 && !transfer.receiver.getAddress().isEmpty()) {
                sendPart(transfer, part.setPage(page));
            }
        });
    }

    private void sendPart(Transfer transfer, SavedCopyPart.Builder part) {
        sender.sendBulkHandshake(
                transfer.receiver.getAddress(),
                shardMap.get(),
                Handshake.newBuilder().setSavedCopyPart(part));
    }

    /** Handles a {@code saved_copy_part} or a {@code saved_copy_receipt}. */
    public void handleHandshake(Frame frame, Handshake handshake) {
        if (handshake.hasSavedCopyReceipt()) {
            handleReceipt(frame.getSenderAddress(), handshake.getSavedCopyReceipt());
        } else if (!runtime.isDiskFull()) {
            storePage(frame.getSenderAddress(), handshake.getSavedCopyPart());
        } else if (handshake.getSavedCopyPart().getRecord().getStage() == SavedCopyRecord.Stage.DISCARDED_TAIL) {
            // A full disk retains no tail, and the sender's rebuild must not wait for one.
            SavedCopy copy = handshake.getSavedCopyPart().getRecord().getCopy();
            sendReceipt(frame.getSenderAddress(), copy.getCopyId(), copy.getPageCount());
        }
    }

    private void handleReceipt(String address, SavedCopyReceipt receipt) {
        Transfer unstored = unstoredTransfersByCopyId.get(receipt.getCopyId());
        if (unstored != null && confirmsPage(address, receipt, unstored)) {
            // A duplicate of the receipt must not count again.
            unstored.pageIndex = Integer.MAX_VALUE;
            unstored.deadlineNanos = Long.MAX_VALUE;
            unstored.onReceipt.accept(true);
        }
        Transfer transfer = transfersByCopyId.get(receipt.getCopyId());
        if (transfer == null
                || !confirmsPage(address, receipt, transfer)
                || !copies.getUnreplicatedIds().contains(receipt.getCopyId())) {
            return;
        }
        SavedCopyRecord record = Objects.requireNonNull(copies.findRecord(receipt.getCopyId()));
        if (receipt.getPageCount() < record.getCopy().getPageCount()) {
            sendPage(record, transfer, receipt.getPageCount());
        } else {
            transfersByCopyId.remove(receipt.getCopyId());
            copies.saveRecord(record.toBuilder()
                    .addHolderIds(transfer.receiver.getMemberId())
                    .build());
            advanceTransfers();
        }
    }

    private static boolean confirmsPage(String address, SavedCopyReceipt receipt, Transfer transfer) {
        return transfer.receiver.getAddress().equals(address) && receipt.getPageCount() > transfer.pageIndex;
    }

    private void storePage(String address, SavedCopyPart part) {
        long copyId = part.getRecord().getCopy().getCopyId();
        int totalPageCount = part.getRecord().getCopy().getPageCount();
        SavedCopyRecord stored = copies.findRecord(copyId);
        int pageCount = stored == null ? 0 : stored.getCopy().getPageCount();
        if (stored == null
                ? copies.hasRowsOf(part.getRecord().getCopy())
                : stored.getStage() != SavedCopyRecord.Stage.INCOMPLETE) {
            pageCount = totalPageCount;
        } else if (part.getPageIndex() == pageCount) {
            boolean isLast = ++pageCount == totalPageCount;
            SavedCopyRecord.Builder record = part.getRecord().toBuilder()
                    .setStage(isLast ? part.getRecord().getStage() : SavedCopyRecord.Stage.INCOMPLETE)
                    .setByteCount(stored == null ? 0 : stored.getByteCount());
            record.getCopyBuilder().setPageCount(part.getPageIndex());
            copies.addPage(record, part.getPage());
            pageDeadlineNanosByCopyId.compute(
                    copyId, (_, _) -> isLast ? null : computeDeadlineNanos(PAGE_TIMEOUT_LEASES));
        }
        sendReceipt(address, copyId, pageCount);
    }

    private void sendReceipt(String address, long copyId, int pageCount) {
        Handshake.Builder receipt = Handshake.newBuilder()
                .setSavedCopyReceipt(
                        SavedCopyReceipt.newBuilder().setCopyId(copyId).setPageCount(pageCount));
        batches.runAfterSync(() -> sender.sendHandshake(address, shardMap.get(), receipt));
    }

    private long computeDeadlineNanos(int leaseCount) {
        return runtime.getNowNanos() + leaseCount * runtime.intervals().leaseNanos();
    }
}
