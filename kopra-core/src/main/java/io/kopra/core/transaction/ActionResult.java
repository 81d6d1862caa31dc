package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Writes;

/** The writes and the return value of a procedure or a conditional write. */
record ActionResult(Writes writes, ByteString result) {}
