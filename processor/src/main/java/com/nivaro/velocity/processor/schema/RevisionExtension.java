package com.nivaro.velocity.processor.schema;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The members that only the second format of a {@link SchemaRevision} stores.
 *
 * @param isAllowed whether the cluster is known to read that format; it is not stored
 * @param earlierRollbackVersion while a version is pending, the rollback version of the one that serves; or 0
 * @param namedStreamIds the streams whose guarded appends get decision ids from the stream's name, not its id
 */
record RevisionExtension(boolean isAllowed, long earlierRollbackVersion, List<Integer> namedStreamIds) {
    static final RevisionExtension NONE = new RevisionExtension(false, 0, List.of());

    static RevisionExtension read(ByteReader reader) {
        return new RevisionExtension(true, reader.readVarLong(), reader.readList(ByteReader::readVarInt));
    }

    void write(ByteWriter writer) {
        writer.writeVarLong(earlierRollbackVersion).writeList(namedStreamIds, (id, out) -> out.writeVarLong(id));
    }

    boolean isEmpty() {
        return earlierRollbackVersion == 0 && namedStreamIds.isEmpty();
    }

    /** Returns the extension of a version that adds the streams from {@code previousCount} to {@code streamCount}. */
    RevisionExtension addVersion(SuccessorRules rules, int previousCount, int streamCount) {
        Stream<Integer> addedIds = rules.namesDecisionIds()
                ? IntStream.range(previousCount, streamCount).boxed()
                : Stream.empty();
        return new RevisionExtension(
                isAllowed || rules.isSecondLevel(),
                earlierRollbackVersion,
                Stream.concat(namedStreamIds.stream(), addedIds).toList());
    }

    RevisionExtension withEarlierRollbackVersion(long version) {
        return new RevisionExtension(isAllowed, isAllowed ? version : 0, namedStreamIds);
    }
}
