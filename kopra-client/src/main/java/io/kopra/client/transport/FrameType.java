package io.kopra.client.transport;

import org.jspecify.annotations.Nullable;

/** The first byte of a frame. None is the first byte of an HTTP/2 or TLS connection. */
public enum FrameType {
    HELLO('K'),
    DATA('D'),
    SHARD_MAP('M'),
    KEEPALIVE('I'),
    ERROR('E');

    private static final FrameType[] TYPES = values();

    private final byte code;

    FrameType(char code) {
        this.code = (byte) code;
    }

    public byte getCode() {
        return code;
    }

    static @Nullable FrameType findType(byte code) {
        for (FrameType type : TYPES) {
            if (type.code == code) {
                return type;
            }
        }
        return null;
    }
}
