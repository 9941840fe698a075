package com.nivaro.velocity.storage.wal;

import com.nivaro.velocity.protocol.codec.Hashes;
import com.nivaro.velocity.raft.log.MachineIdentity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.regex.Pattern;

/** The files that identify a machine. In a container either can be missing or empty, and usually only root reads the second. */
record MachineFiles(Path machineIdFile, Path productUuidFile) {
    static final MachineFiles LINUX =
            new MachineFiles(Path.of("/etc/machine-id"), Path.of("/sys/class/dmi/id/product_uuid"));

    /** Excludes texts such as {@code uninitialized}, and the all-zero and all-one values of firmware without a UUID. */
    private static final Pattern VALID_ID = Pattern.compile("(?!0+$|f+$)[0-9a-f]{32}");

    MachineIdentity readIdentity() {
        return new MachineIdentity(readHash(machineIdFile), readHash(productUuidFile));
    }

    /** The machine id is confidential, so only a hash is stored. */
    private static long readHash(Path file) {
        String id;
        try {
            id = Files.readString(file).strip().replace("-", "").toLowerCase(Locale.ROOT);
        } catch (IOException _) {
            return 0;
        }
        return VALID_ID.matcher(id).matches()
                ? ByteBuffer.wrap(Hashes.computeSha256(id.getBytes(StandardCharsets.US_ASCII)))
                        .getLong()
                : 0;
    }
}
