package io.kopra.testkit.simulation.cluster;

import com.google.protobuf.ByteString;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.LogPage;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.wire.Compression;
import java.util.List;
import java.util.function.BiPredicate;

/** A network fault, applied to every frame as it is sent. */
public interface LinkRule {
    void applyRule(Transmission transmission);

    /** Returns a rule that drops the frames for which {@code isCut} holds of the sender and the receiver. */
    static LinkRule cutLinks(BiPredicate<Machine, Machine> isCut) {
        return transmission -> {
            if (isCut.test(transmission.getSender(), transmission.getReceiver())) {
                transmission.dropFrame();
            }
        };
    }

    /** Returns a rule that empties each page of a log stream, so that a returning node must repair every group by itself. */
    static LinkRule emptyLogPages() {
        return replaceLogPages(LogPage.getDefaultInstance());
    }

    /** Returns a rule that puts {@code page} in the place of each page of a log stream. */
    static LinkRule replaceLogPages(LogPage page) {
        ByteString compressedPage = Compression.compressBytes(page.toByteString());
        return transmission -> {
            Frame.Builder frame = transmission.getFrame().toBuilder();
            for (NodeMessage.Builder message : frame.getNodeMessagesBuilderList()) {
                if (message.getCatchUp().hasPage()) {
                    message.getCatchUpBuilder().setPage(compressedPage);
                }
            }
            transmission.replaceFrame(frame.build());
        };
    }

    /** Returns a rule that separates {@code side} from all other machines, in both directions. */
    static LinkRule isolateMachines(List<Machine> side) {
        return cutLinks((sender, receiver) -> side.contains(sender) != side.contains(receiver));
    }
}
