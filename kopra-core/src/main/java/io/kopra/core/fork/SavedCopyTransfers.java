package io.kopra.core.fork;

import com.google.common.collect.Iterables;
import io.kopra.api.Shards;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MemberState;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.cluster.DirectSender;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.Handshake;
import io.kopra.core.proto.SavedCopyPart;
import io.kopra.core.proto.SavedCopyReceipt;
import io.kopra.core.proto.SavedCopyRecord;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.runtime.NodeRuntime;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Sends each reported copy to a second node, a page at a time, and stores the copies that other nodes send. */
public final class SavedCopyTransfers {
    /** Each has one page on the heap. */
    private static final int MAX_TRANSFERS = 8;

    /** After this time without a receipt, a transfer starts again with the next receiver. */
    private static final int RECEIPT_TIMEOUT_LEASES = 3;

    /** After this time without a page, a receiver deletes an incomplete copy. */
    private static final int PAGE_TIMEOUT_LEASES = 30;

    private static final class Transfer {
        String receiverAddress = "";
        int pageIndex;
        long deadlineNanos = Long.MIN_VALUE;
    }

    private final NodeRuntime runtime;
    private final BatchWriter batches;
    private final SavedCopies copies;
    private final Supplier<ShardMap> shardMap;
    private final DirectSender sender;
    private final Map<Long, Transfer> transfersByCopyId = new TreeMap<>();
    private final Map<Long, Long> pageDeadlineNanosByCopyId = new HashMap<>();

    /** When each receiver last let a transfer time out. Every later transfer tries those last. */
    private final Map<String, Long> timeoutNanosByAddress = new HashMap<>();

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
        if (runtime.clusterVersion().isAtLeast(ClusterVersions.RELEASE_0_7)) {
            advanceTransfers();
        }
    }

    private void advanceTransfers() {
        transfersByCopyId.keySet().retainAll(copies.getUnreplicatedIds());
        // The order of the ids is stable, so these include every running transfer.
        for (long copyId : Iterables.limit(copies.getUnreplicatedIds(), MAX_TRANSFERS)) {
            Transfer transfer = transfersByCopyId.computeIfAbsent(copyId, _ -> new Transfer());
            if (transfer.deadlineNanos <= runtime.getNowNanos()) {
                restartTransfer(Objects.requireNonNull(copies.findRecord(copyId)), transfer);
            }
        }
    }

    /** Prefers the voters of the group, which erase the copy after a deletion, and then another site. */
    private void restartTransfer(SavedCopyRecord record, Transfer transfer) {
        if (!transfer.receiverAddress.isEmpty()) {
            timeoutNanosByAddress.put(transfer.receiverAddress, runtime.getNowNanos());
        }
        ShardMap current = shardMap.get();
        int shard = Shards.computeShard(record.getCopy().getGroupId(), current.getShardsCount());
        Set<Integer> sourceIds =
                ShardRecords.streamSourceIds(current.getShards(shard)).boxed().collect(Collectors.toSet());
        Member self = ShardRecords.findMemberById(current, sender.memberId());
        List<Member> receivers = current.getMembersList().stream()
                .filter(member -> member.getState() != MemberState.INVITED
                        && !member.getAddress().equals(runtime.settings().address()))
                .sorted(Comparator.comparing((Member member) ->
                                timeoutNanosByAddress.getOrDefault(member.getAddress(), Long.MIN_VALUE))
                        .thenComparing(member -> !sourceIds.contains(member.getMemberId()))
                        .thenComparing(member -> self != null && member.getSite() == self.getSite()))
                .toList();
        if (!receivers.isEmpty()) {
            transfer.receiverAddress = receivers.getFirst().getAddress();
            sendPage(record, transfer, 0);
        }
    }

    private void sendPage(SavedCopyRecord record, Transfer transfer, int pageIndex) {
        transfer.pageIndex = pageIndex;
        transfer.deadlineNanos = computeDeadlineNanos(RECEIPT_TIMEOUT_LEASES);
        SavedCopyPart.Builder part = SavedCopyPart.newBuilder()
                .setRecord(record.toBuilder().setIsReplicated(sender.memberId() != ShardRecords.NO_MEMBER))
                .setPageIndex(pageIndex);
        copies.queryPage(record.getCopy().getCopyId(), pageIndex, Function.identity(), page -> {
            if (page.getEntriesCount() > 0) {
                sender.sendBulkHandshake(
                        transfer.receiverAddress,
                        shardMap.get(),
                        Handshake.newBuilder().setSavedCopyPart(part.setPage(page)));
            }
        });
    }

    /** Handles a {@code saved_copy_part} or a {@code saved_copy_receipt}. */
    public void handleHandshake(Frame frame, Handshake handshake) {
        if (handshake.hasSavedCopyReceipt()) {
            handleReceipt(frame.getSenderAddress(), handshake.getSavedCopyReceipt());
        } else if (!runtime.isDiskFull()) {
            storePage(frame.getSenderAddress(), handshake.getSavedCopyPart());
        }
    }

    private void handleReceipt(String address, SavedCopyReceipt receipt) {
        Transfer transfer = transfersByCopyId.get(receipt.getCopyId());
        if (transfer == null
                || !transfer.receiverAddress.equals(address)
                || receipt.getPageCount() <= transfer.pageIndex
                || !copies.getUnreplicatedIds().contains(receipt.getCopyId())) {
            return;
        }
        SavedCopyRecord record = Objects.requireNonNull(copies.findRecord(receipt.getCopyId()));
        if (receipt.getPageCount() < record.getCopy().getPageCount()) {
            sendPage(record, transfer, receipt.getPageCount());
        } else {
            copies.saveRecord(record.toBuilder().setIsReplicated(true).build());
            advanceTransfers();
        }
    }

    private void storePage(String address, SavedCopyPart part) {
        long copyId = part.getRecord().getCopy().getCopyId();
        int totalPageCount = part.getRecord().getCopy().getPageCount();
        SavedCopyRecord stored = copies.findRecord(copyId);
        int pageCount = stored == null ? 0 : stored.getCopy().getPageCount();
        if (stored == null
                ? copies.hasRowsOf(part.getRecord().getCopy())
                : stored.getStage() == SavedCopyRecord.Stage.REPORTED) {
            pageCount = totalPageCount;
        } else if (part.getPageIndex() == pageCount) {
            boolean isLast = ++pageCount == totalPageCount;
            SavedCopyRecord.Builder record = part.getRecord().toBuilder()
                    .setStage(isLast ? SavedCopyRecord.Stage.REPORTED : SavedCopyRecord.Stage.INCOMPLETE);
            record.getCopyBuilder().setPageCount(part.getPageIndex());
            copies.addPage(record, part.getPage());
            pageDeadlineNanosByCopyId.compute(
                    copyId, (_, _) -> isLast ? null : computeDeadlineNanos(PAGE_TIMEOUT_LEASES));
        }
        Handshake.Builder receipt = Handshake.newBuilder()
                .setSavedCopyReceipt(
                        SavedCopyReceipt.newBuilder().setCopyId(copyId).setPageCount(pageCount));
        batches.runAfterSync(() -> sender.sendHandshake(address, shardMap.get(), receipt));
    }

    private long computeDeadlineNanos(int leaseCount) {
        return runtime.getNowNanos() + leaseCount * runtime.intervals().leaseNanos();
    }
}
