package com.nivaro.velocity.storage.file;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.List;

/**
 * The one classification of I/O errors. Java and RocksDB expose {@code errno} only as the C library's message, which the
 * launcher keeps in English, so each kind lists the messages of glibc and of musl.
 */
public enum IoErrorKind {
    /** ENOSPC, EDQUOT or EFBIG. The files are intact, and the call succeeds once there is space. */
    NO_SPACE("No space left on device", "Disk quota exceeded", "Quota exceeded", "File too large"),
    /** EIO, EUCLEAN, EBADMSG, ENODATA or EISDIR: the device or the file system has lost the content of a file. */
    DEVICE_ERROR(
            "Input/output error",
            "I/O error",
            "Structure needs cleaning",
            "Bad message",
            "No data available",
            "Is a directory"),
    /** A file is missing, truncated or fails its checksum. */
    CORRUPTION,
    /** Says nothing about the stored bytes, like EMFILE, EACCES or EROFS. The call may be repeated. */
    OTHER;

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<String> messages;

    IoErrorKind(String... messages) {
        this.messages = List.of(messages);
    }

    /** Classifies {@code failure} by the messages of all its causes. */
    public static IoErrorKind classifyFailure(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            // The message ends with the reason, and a path before it may contain any text.
            String message = String.valueOf(cause.getMessage());
            for (IoErrorKind kind : values()) {
                if (kind.messages.stream().anyMatch(message::endsWith)) {
                    return kind;
                }
            }
        }
        return failure instanceof DamagedStoreException ? CORRUPTION : OTHER;
    }

    /** Returns an exception that names {@code path}, which is a {@link DamagedStoreException} for a device error. */
    public static IOException translateFailure(Path path, IOException failure) {
        if (failure instanceof DamagedStoreException) {
            return failure;
        }
        boolean namesPath = failure instanceof FileSystemException
                || String.valueOf(failure.getMessage()).contains(path.toString());
        String message = namesPath ? failure.getMessage() : path + ": " + failure.getMessage();
        return switch (classifyFailure(failure)) {
            case DEVICE_ERROR -> new DamagedStoreException(String.valueOf(message), failure);
            case NO_SPACE -> namesPath ? failure : new IOException(message, failure);
            case CORRUPTION, OTHER -> failure;
        };
    }

    /** Returns whether the remedy is a copy from another replica. */
    public boolean isDamage() {
        return this == DEVICE_ERROR || this == CORRUPTION;
    }
}
