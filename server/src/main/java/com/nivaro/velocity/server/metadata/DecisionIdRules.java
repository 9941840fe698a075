package com.nivaro.velocity.server.metadata;

import com.nivaro.velocity.processor.change.StreamOrder;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.schema.SuccessorRules;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.RestoreOrigin;
import com.nivaro.velocity.protocol.SchemaRisk;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the decision ids of a stream that was lost with a restore and is added again. A cluster never changes between
 * numbered and named ids, so each of its backups gives the same ones.
 */
final class DecisionIdRules {
    private DecisionIdRules() {}

    static SuccessorRules selectRules(MetadataState state) {
        return new SuccessorRules(
                !getOrigin(state).hasNumberedDecisionIds(),
                getOrigin(state).lostSinceMillis() == 0 && state.getLossCount() == 0);
    }

    /** Returns why {@code next} could give a lost guarded append another decision id, or null. */
    static @Nullable String findRefusal(MetadataState state, Schema latest, Schema next, Set<SchemaRisk> allowedRisks) {
        if (getOrigin(state).hasNumberedDecisionIds() && changesStreamNumbers(state, latest, next)) {
            return ("list the streams %s in this order, and new ones below them. This cluster derives decision ids from the"
                            + " order in which streams were added, which a restore takes from the file")
                    .formatted(StreamOrder.listAddedStreamNames(latest));
        }
        List<StreamDefinition> addedStreams = next.getDeclaredStreams().stream()
                .skip(latest.getStreams().size())
                .toList();
        String idChange = describeIdChange(state, latest, addedStreams);
        return idChange == null || allowedRisks.contains(SchemaRisk.NEW_DECISION_IDS)
                ? null
                : "%s, or give %s if no such appends were lost"
                        .formatted(idChange, SchemaRisk.NEW_DECISION_IDS.getOptionName());
    }

    /** Returns why {@code state} does not determine the decision ids of {@code addedStreams}, with the remedy, or null. */
    private static @Nullable String describeIdChange(
            MetadataState state, Schema latest, List<StreamDefinition> addedStreams) {
        String hashChange = describeHashChange(state, latest);
        for (StreamDefinition stream : addedStreams) {
            if (hashChange != null && stream.getPrimaryKey().fields().stream().anyMatch(FieldDefinition::sensitive)) {
                return "stream %s has a sensitive primary key, and this cluster was %s"
                        .formatted(stream.name(), hashChange);
            }
        }
        String orderLoss = describeOrderLoss(state);
        return orderLoss != null && addedStreams.size() > 1
                ? ("this cluster %s, so the decision ids of"
                                + " repeated guarded appends follow the order in which streams are added. Add the streams %s one at a time,"
                                + " in their original order")
                        .formatted(
                                orderLoss,
                                addedStreams.stream()
                                        .map(StreamDefinition::name)
                                        .toList())
                : null;
    }

    /** Returns why streams may have been lost that a file of the first feature level listed in any order, or null. */
    private static @Nullable String describeOrderLoss(MetadataState state) {
        if (getOrigin(state).isOfFirstLevel()) {
            return "was restored from a backup that precedes `velocity upgrade finalize` or follows accepted data loss";
        }
        return getOrigin(state).hasNumberedDecisionIds() && state.getLossCount() > 0
                ? "began before release 0.3.0 and has accepted data loss"
                : null;
    }

    /** Returns why a stream that is added again may hash its keys differently, with the remedy, or null. */
    private static @Nullable String describeHashChange(MetadataState state, Schema latest) {
        RestoreOrigin origin = getOrigin(state);
        if (origin.hasOtherSecret()) {
            return "restored with another secret_file, so its repeated guarded appends would get other decision ids. Restore"
                    + " with the old secret_file";
        }
        if (origin.isOfFirstRelease()) {
            return "restored from a backup of release 0.1.0. Repeated guarded appends to a stream that 0.1.0 added would get"
                    + " other decision ids. Restore and add the stream with 0.1.0 and then upgrade";
        }
        // A backup of the first feature level does not record whether data loss was accepted before it.
        return latest.getStreams().getFirst().isFromFirstRelease() && describeOrderLoss(state) != null
                ? "created by release 0.1.0 and may have lost streams of that release. Repeated guarded appends to a stream"
                        + " that 0.1.0 added would get other decision ids. Restore a backup that has the stream"
                : null;
    }

    /** A file that the first feature level accepted in another order stays valid until it gets a new stream. */
    private static boolean changesStreamNumbers(MetadataState state, Schema latest, Schema next) {
        return StreamOrder.isOutOfOrder(next, next.getSource().text())
                && (next.getStreams().size() > latest.getStreams().size()
                        || !StreamOrder.isOutOfOrder(
                                latest, state.schemas().getLast().text()));
    }

    private static RestoreOrigin getOrigin(MetadataState state) {
        return state.serviceHistory().restoreOrigin();
    }
}
