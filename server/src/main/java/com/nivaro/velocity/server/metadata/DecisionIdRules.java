package com.nivaro.velocity.server.metadata;

import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.schema.SuccessorRules;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.RestoreOrigin;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the decision ids of a stream that was lost with a restore and is added again. A restored cluster follows its
 * backup until it has a backup of its own.
 */
final class DecisionIdRules {
    private DecisionIdRules() {}

    static SuccessorRules selectRules(MetadataState state) {
        return state.featureLevels().activeLevel() < FeatureRange.SECOND_LEVEL
                ? SuccessorRules.FIRST_LEVEL
                : new SuccessorRules(true, !getOrigin(state).hasNumberedDecisionIds());
    }

    /** Returns why {@code next} could give a lost guarded append another decision id, or null. */
    static @Nullable String findRefusal(MetadataState state, Schema latest, Schema next) {
        if (!getOrigin(state).hasOtherSecret()) {
            return null;
        }
        return next.getDeclaredStreams().stream()
                .skip(latest.getStreams().size())
                .filter(stream -> stream.getPrimaryKey().fields().stream().anyMatch(FieldDefinition::sensitive))
                .map(stream -> ("stream %s has a sensitive primary key, and this cluster was restored with another"
                                + " secret_file, so its repeated guarded appends would get other decision ids. Restore"
                                + " with the old secret_file, or take a backup first if the old cluster had no such"
                                + " appends")
                        .formatted(stream.name()))
                .findFirst()
                .orElse(null);
    }

    private static RestoreOrigin getOrigin(MetadataState state) {
        return state.lastBackup() == null ? state.serviceHistory().restoreOrigin() : RestoreOrigin.NONE;
    }
}
