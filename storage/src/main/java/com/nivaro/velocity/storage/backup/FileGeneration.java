package com.nivaro.velocity.storage.backup;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives each file one current name, the only one that a backup writes or reuses. A name that is no longer current never
 * becomes current again, so its deletion may take effect at any later time.
 *
 * @param number the generation of every file that is not inherited
 * @param inheritedNumbers the earlier generation of each file that the last prune retained, by its name in generation 0
 */
record FileGeneration(long number, Map<String, Long> inheritedNumbers) {
    static FileGeneration decode(long number, ByteReader in) {
        Map<String, Long> inheritedNumbers = new HashMap<>();
        in.readList(_ -> Map.entry(in.readString(), in.readVarLong()))
                .forEach(entry -> inheritedNumbers.put(entry.getKey(), entry.getValue()));
        in.requireEnd();
        return new FileGeneration(number, inheritedNumbers);
    }

    byte[] encode() {
        return new ByteWriter()
                .writeList(
                        List.copyOf(inheritedNumbers.entrySet()),
                        (entry, out) -> out.writeString(entry.getKey()).writeVarLong(entry.getValue()))
                .toByteArray();
    }

    BackupFile applyCurrentName(int partition, BackupFile file) {
        return file.withGeneration(inheritedNumbers.getOrDefault(formatKey(partition, file), number));
    }

    boolean hasCurrentName(int partition, BackupFile file) {
        return applyCurrentName(partition, file).equals(file);
    }

    /** Returns the next generation, in which only the current names in {@code retainedCatalogs} stay current. */
    FileGeneration createSuccessor(List<BackupCatalog> retainedCatalogs) {
        Map<String, Long> retainedNumbers = new HashMap<>();
        for (BackupCatalog catalog : retainedCatalogs) {
            for (int partition = 0; partition < catalog.getPartitionCount(); partition++) {
                for (BackupFile file : catalog.filesByPartition().get(partition)) {
                    if (hasCurrentName(partition, file)) {
                        retainedNumbers.put(formatKey(partition, file), file.generation());
                    }
                }
            }
        }
        return new FileGeneration(number + 1, retainedNumbers);
    }

    private static String formatKey(int partition, BackupFile file) {
        return BackupTarget.formatObjectName(partition, file.withGeneration(0).getStoredName());
    }
}
