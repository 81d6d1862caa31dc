package io.kopra.core.model;

/** This build is too old or too new for the cluster. The host must stop the node, and leave its data as it is. */
public final class UnsupportedVersionException extends IllegalStateException {
    UnsupportedVersionException(String message) {
        super(message);
    }
}
