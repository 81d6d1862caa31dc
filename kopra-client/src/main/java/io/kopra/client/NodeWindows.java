package io.kopra.client;

import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The {@link RequestWindow}s of one node. Reads and commits have separate ones, because a leader that refuses commits
 * usually still serves reads. The third holds the retries of requests that a node behind this one has refused: that
 * node's overload must not limit the requests that this one serves itself. Used only on the event loop.
 */
final class NodeWindows {
    private final EventLoop eventLoop;
    private final RequestWindow readWindow;
    private final RequestWindow commitWindow;
    private final RequestWindow forwardedWindow;
    private final List<RequestWindow> windows;
    private boolean isTickScheduled;

    NodeWindows(EventLoop eventLoop, Consumer<Operation> onResume, Consumer<Operation> onFinish) {
        this.eventLoop = eventLoop;
        readWindow = new RequestWindow(0, onResume, onFinish);
        commitWindow = new RequestWindow(0, onResume, onFinish);
        // First attempts bypass this window, so fewer retries would not be refused less. It allows one refusal for each
        // answer.
        forwardedWindow = new RequestWindow(1, onResume, onFinish);
        windows = List.of(readWindow, commitWindow, forwardedWindow);
    }

    /** Returns whether {@code operation} may be sent now; otherwise a window has taken it. Watches need no slot. */
    boolean tryAcquireSlot(Operation operation) {
        if (operation.getRequest().hasWatch()) {
            return true;
        }
        RequestWindow window = operation.isRefusedRemotely
                ? forwardedWindow
                : operation.getRequest().hasCommit() ? commitWindow : readWindow;
        if (!window.tryAcquireSlot(operation)) {
            return false;
        }
        operation.window = window;
        return true;
    }

    /** Frees the slot of a copy that ended with {@code step}. */
    void releaseSlot(Operation operation, RetryState.Step step) {
        RequestWindow window = operation.window;
        if (window == null) {
            return;
        }
        operation.window = null;
        RetryState.Step refusalStep =
                operation.isRefusedRemotely ? RetryState.Step.THROTTLE_REMOTE_NODE : RetryState.Step.THROTTLE_NODE;
        operation.isRefusedRemotely = step == RetryState.Step.THROTTLE_REMOTE_NODE;
        window.releaseSlot(step, step == refusalStep, System.nanoTime());
        if (window.isLimited()) {
            scheduleTick();
        }
    }

    void releaseAllOperations() {
        windows.forEach(RequestWindow::removeLimit);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A tick is never cancelled.
    private void scheduleTick() {
        if (!isTickScheduled) {
            isTickScheduled = true;
            eventLoop.schedule(this::runTick, RequestWindow.TICK_NANOS, TimeUnit.NANOSECONDS);
        }
    }

    private void runTick() {
        isTickScheduled = false;
        windows.forEach(window -> window.runTick(System.nanoTime()));
        readWindow.getBacklog().adoptOverload(commitWindow.getBacklog());
        commitWindow.getBacklog().adoptOverload(readWindow.getBacklog());
        forwardedWindow.getBacklog().adoptOverload(commitWindow.getBacklog());
        if (windows.stream().anyMatch(RequestWindow::isLimited)) {
            scheduleTick();
        }
    }
}
