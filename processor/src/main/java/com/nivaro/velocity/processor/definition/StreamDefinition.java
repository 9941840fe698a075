package com.nivaro.velocity.processor.definition;

import com.nivaro.velocity.processor.expression.Member;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.hashing.HashAlgorithm;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stream of events. The index of a field, key or decision is its id, and the first key is the primary key.
 *
 * @param stateFields the values that decisions keep for each value of the primary key or of a local key
 * @param requiredDecisionIndex the decision that every append must name, or {@link #NO_DECISION}
 * @param retentionMillis how long after its time an event is stored, or {@link #NO_RETENTION}
 * @param hashAlgorithm of its sensitive values; it never changes
 */
public record StreamDefinition(
        int id,
        String name,
        List<FieldDefinition> fields,
        List<KeyDefinition> keys,
        List<FieldDefinition> stateFields,
        List<DecisionDefinition> decisions,
        int requiredDecisionIndex,
        long retentionMillis,
        HashAlgorithm hashAlgorithm,
        List<FeatureSetDefinition> featureSets) {
    public static final int NO_DECISION = -1;

    /** Events are stored for ever. */
    public static final long NO_RETENTION = 0;

    public KeyDefinition getPrimaryKey() {
        return keys.getFirst();
    }

    public boolean hasState(int keyIndex) {
        return stateFields.stream().anyMatch(field -> field.keyIndex() == keyIndex);
    }

    /** Returns the local keys whose state {@code decision} loads: those that it reads or updates, and its own key. */
    public List<KeyDefinition> listLocalStateKeys(DecisionDefinition decision) {
        List<Member> readFields = decision.listMembers(Member.Variable.STATE);
        return stateFields.stream()
                .filter(field -> field.keyIndex() == decision.keyIndex()
                        || decision.stateUpdates().containsKey(field.id())
                        || readFields.stream().anyMatch(member -> member.id() == field.id()))
                .map(field -> keys.get(field.keyIndex()))
                .filter(KeyDefinition::isLocal)
                .distinct()
                .toList();
    }

    /** Returns whether the key at {@code keyIndex} has neither aggregates nor state any more. */
    public boolean hasDroppedKey(int keyIndex) {
        return keys.get(keyIndex).isDropped() && !hasState(keyIndex);
    }

    public @Nullable FeatureSetDefinition findFeatureSet(String setName) {
        for (FeatureSetDefinition set : featureSets) {
            if (set.name().equals(setName)) {
                return set;
            }
        }
        return null;
    }

    public boolean hasRetention() {
        return retentionMillis != NO_RETENTION;
    }

    public StreamDefinition withoutFingerprints() {
        List<DecisionDefinition> newDecisions =
                decisions.stream().map(DecisionDefinition::withoutFingerprint).toList();
        return new StreamDefinition(
                id,
                name,
                fields,
                keys,
                stateFields,
                newDecisions,
                requiredDecisionIndex,
                retentionMillis,
                hashAlgorithm,
                featureSets);
    }

    public StreamDefinition withKeys(List<KeyDefinition> newKeys) {
        return new StreamDefinition(
                id,
                name,
                fields,
                newKeys,
                stateFields,
                decisions,
                requiredDecisionIndex,
                retentionMillis,
                hashAlgorithm,
                featureSets);
    }

    public SchemaDescriptor.Stream toDescriptor() {
        return new SchemaDescriptor.Stream(
                name,
                fields.stream().map(FieldDefinition::toDescriptor).toList(),
                keys.stream().map(KeyDefinition::toDescriptor).toList(),
                stateFields.stream().map(FieldDefinition::toDescriptor).toList(),
                decisions.stream().map(DecisionDefinition::toDescriptor).toList(),
                isFromFirstRelease());
    }

    /** Exactly the streams that release 0.1.0 created have SipHash, and keep it through schema changes and restores. */
    public boolean isFromFirstRelease() {
        return hashAlgorithm == HashAlgorithm.SIPHASH;
    }

    /** Returns the index of the primary key's field among the fields of {@code key}, or -1. */
    public int findPrimaryFieldIndex(KeyDefinition key) {
        for (int index = 0; index < key.fields().size(); index++) {
            if (key.fields().get(index).id() == getPrimaryKey().field().id()) {
                return index;
            }
        }
        return -1;
    }

    /** Returns whether the values of {@code aggregate} are primary keys of this stream. */
    public boolean returnsPrimaryKey(AggregateDefinition aggregate) {
        FieldDefinition field = aggregate.field();
        return aggregate.getValueClass() == String.class
                && field != null
                && field.id() == getPrimaryKey().field().id();
    }

    /** Returns whether other partitions than that of a primary key can answer with it, as part of a key or as a value. */
    public boolean exposesPrimaryKeyElsewhere() {
        return keys.stream()
                .filter(KeyDefinition::isSecondary)
                .anyMatch(key -> findPrimaryFieldIndex(key) >= 0
                        || key.aggregates().stream().anyMatch(this::returnsPrimaryKey));
    }
}
