package io.kopra.testkit.history.record;

import io.kopra.api.KopraException;
import io.kopra.api.proto.Change;
import io.kopra.api.proto.ErrorCode;
import io.kopra.client.Watch;
import io.kopra.client.WatchListener;
import io.kopra.testkit.history.Call;
import io.kopra.testkit.history.Event.Failure;
import io.kopra.testkit.history.Event.WatchedChange;
import io.kopra.testkit.history.GroupState;
import io.kopra.testkit.history.Guarantee;
import io.kopra.testkit.history.ListEntry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;

/** Records the changes of one group at one site. When its position is too old, it starts again from a new read. */
final class GroupWatcher implements WatchListener {
    private final Clients clients;
    private final ReadCalls reads;
    private final int group;
    private final String site;
    private volatile long lastIndex;

    GroupWatcher(Clients clients, ReadCalls reads, int group, String site) {
        this.clients = clients;
        this.reads = reads;
        this.group = group;
        this.site = site;
    }

    /** Returns only by an exception. */
    void watchUntilInterrupted() throws InterruptedException {
        while (true) {
            GroupState state = reads.getNewestState(group);
            lastIndex = state.length();
            try (Watch watch = clients.getClient(site)
                    .watchGroup(clients.getGroupId(group), state.position(), state.historyId(), this)) {
                watch.getCompletion().get();
            } catch (ExecutionException e) {
                if (!(e.getCause() instanceof KopraException failure
                        && failure.getCode() == ErrorCode.POSITION_TOO_OLD)) {
                    clients.getHistory().appendEvent(new Failure(Guarantee.WATCH, this + " failed: " + e.getCause()));
                }
            }
            Thread.sleep(Duration.ofSeconds(1));
        }
    }

    int getGroup() {
        return group;
    }

    long getLastIndex() {
        return lastIndex;
    }

    @Override
    public void onChange(Change change) {
        List<ListEntry> entries = GroupRows.parseAppendedEntries(change);
        Call call = clients.endCall(group, site, clients.getHistory().getNowNanos());
        clients.getHistory()
                .appendEvent(new WatchedChange(call, change.getPosition(), change.getHistoryId(), lastIndex, entries));
        if (!entries.isEmpty()) {
            lastIndex = entries.getLast().index();
        }
    }

    @Override
    public String toString() {
        return "The watch of group %d at site %s".formatted(group, site);
    }
}
