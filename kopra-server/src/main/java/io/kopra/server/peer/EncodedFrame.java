package io.kopra.server.peer;

import io.grpc.Drainable;
import io.kopra.core.proto.Frame;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;

/** The bytes of a frame, in the form that gRPC sends without another copy. */
final class EncodedFrame extends ByteArrayInputStream implements Drainable {
    EncodedFrame(Frame frame) {
        super(frame.toByteArray());
    }

    @Override
    public int drainTo(OutputStream target) throws IOException {
        // The inherited transferTo copies the bytes first.
        int byteCount = available();
        target.write(buf, pos, byteCount);
        pos = count;
        return byteCount;
    }
}
