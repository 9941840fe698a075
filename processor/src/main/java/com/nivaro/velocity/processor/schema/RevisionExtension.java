package com.nivaro.velocity.processor.schema;

import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The members that only the second format of a {@link SchemaRevision} stores.
 *
 * @param isAllowed whether a revision with an empty extension may have that format too; it is not stored
 * @param earlierRollbackVersion while a version is pending, the rollback version of the one that serves; or 0
 * @param namedStreamIds the streams whose guarded appends get decision ids from the stream's name, not its id
 * @param isRollback whether the version is a rollback that named no target, which a retry must not repeat
 * @param shortestRetentionMillis by stream id, the shortest retention of any version; empty until a text is to be compacted
 */
record RevisionExtension(
        boolean isAllowed,
        long earlierRollbackVersion,
        List<Integer> namedStreamIds,
        boolean isRollback,
        List<Long> shortestRetentionMillis) {
    static final RevisionExtension NONE = new RevisionExtension(false, 0, List.of(), false, List.of());

    static RevisionExtension read(ByteReader reader) {
        return new RevisionExtension(
                true,
                reader.readVarLong(),
                reader.readList(ByteReader::readVarInt),
                reader.readBoolean(),
                reader.readList(ByteReader::readVarLong));
    }

    void write(ByteWriter writer) {
        writer.writeVarLong(earlierRollbackVersion).writeList(namedStreamIds, (id, out) -> out.writeVarLong(id));
        writer.writeBoolean(isRollback).writeList(shortestRetentionMillis, (millis, out) -> out.writeVarLong(millis));
    }

    boolean isEmpty() {
        return earlierRollbackVersion == 0
                && namedStreamIds.isEmpty()
                && !isRollback
                && shortestRetentionMillis.isEmpty();
    }

    /** Returns the extension of a version that adds the streams from {@code previousCount} to {@code streamCount}. */
    RevisionExtension addVersion(SuccessorRules rules, int previousCount, int streamCount) {
        Stream<Integer> addedIds = rules.namesDecisionIds()
                ? IntStream.range(previousCount, streamCount).boxed()
                : Stream.empty();
        return new RevisionExtension(
                true,
                earlierRollbackVersion,
                Stream.concat(namedStreamIds.stream(), addedIds).toList(),
                false,
                shortestRetentionMillis);
    }

    RevisionExtension withEarlierRollbackVersion(long version) {
        return new RevisionExtension(isAllowed, version, namedStreamIds, isRollback, shortestRetentionMillis);
    }

    RevisionExtension withRollbackMark() {
        return new RevisionExtension(true, earlierRollbackVersion, namedStreamIds, true, shortestRetentionMillis);
    }

    /** Records the shorter of {@code formerMillis} and the retention of each of {@code streams}, unless the former is empty. */
    RevisionExtension withRetentions(List<Long> formerMillis, List<StreamDefinition> streams) {
        if (formerMillis.isEmpty()) {
            return this;
        }
        List<Long> shortestMillis = streams.stream()
                .map(stream -> Stream.concat(
                                formerMillis.stream().skip(stream.id()).limit(1), Stream.of(stream.retentionMillis()))
                        .filter(millis -> millis != StreamDefinition.NO_RETENTION)
                        .min(Long::compare)
                        .orElse(StreamDefinition.NO_RETENTION))
                .toList();
        return new RevisionExtension(true, earlierRollbackVersion, namedStreamIds, isRollback, shortestMillis);
    }
}
