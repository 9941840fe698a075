package com.nivaro.velocity.server.metadata;

import com.nivaro.velocity.processor.aggregate.WindowShortenings;
import com.nivaro.velocity.processor.change.StreamOrder;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.schema.SuccessorRules;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.RestoreOrigin;
import com.nivaro.velocity.protocol.SchemaRisk;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.ServiceHistory;
import com.nivaro.velocity.protocol.upgrade.Feature;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the decision id of a request that was lost with a restore or accepted data loss, and is repeated. A cluster that
 * began at feature level 1 has the old rules, which depend on its history, until {@link #endOldRules}. See {@code
 * journal/bugs/idempotency/decision-ids-of-upgraded-clusters.md}.
 */
public final class DecisionIdRules {
    private DecisionIdRules() {}

    /** Returns whether new streams are numbered, and a cluster of release 0.1.0 hashes idempotency keys with their quotes. */
    public static boolean hasOldRules(MetadataState state) {
        return getOrigin(state).hasNumberedDecisionIds();
    }

    static SuccessorRules selectRules(MetadataState state) {
        return new SuccessorRules(
                !hasOldRules(state),
                getOrigin(state).lostSinceMillis() == 0 && state.getLossCount() == 0,
                state.featureLevels().isActive(Feature.SHORTENED_WINDOWS) ? WindowShortenings::new : null);
    }

    /**
     * Returns {@code state} with the rules that need no history, once its feature level has them. A cluster that has lost
     * requests keeps the old rules unless {@code allowsNewIds}, because a repetition needs the rules of its original.
     */
    static MetadataState endOldRules(MetadataState state, boolean allowsNewIds) {
        ServiceHistory history = state.serviceHistory();
        boolean mayLackQuotedKeys =
                history.highestTimeline() > 0 && SchemaSource.isFirstReleaseSuccessor(state.schemas());
        return hasOldRules(state)
                        && state.featureLevels().isActive(Feature.STABLE_DECISION_IDS)
                        && (allowsNewIds || !(mayLackStreams(state) || mayLackQuotedKeys))
                ? state.withServiceHistory(
                        history.withRestoreOrigin(getOrigin(state).withStableDecisionIds()))
                : state;
    }

    /** Returns why {@code next} could give a lost guarded append another decision id, or null. */
    static @Nullable String findRefusal(MetadataState state, Schema latest, Schema next, Set<SchemaRisk> allowedRisks) {
        if (hasOldRules(state) && changesStreamNumbers(state, latest, next)) {
            return ("list the streams %s in this order, and new ones below them. This cluster derives decision ids from the"
                            + " order in which streams were added, which a restore takes from the file")
                    .formatted(StreamOrder.listAddedStreamNames(latest));
        }
        List<StreamDefinition> addedStreams = next.getDeclaredStreams().stream()
                .skip(latest.getStreams().size())
                .toList();
        String idChange = describeIdChange(state, addedStreams);
        return idChange == null || allowedRisks.contains(SchemaRisk.NEW_DECISION_IDS)
                ? null
                : "%s, or give %s if no such appends were lost"
                        .formatted(idChange, SchemaRisk.NEW_DECISION_IDS.getOptionName());
    }

    /** Returns why {@code state} does not determine the decision ids of {@code addedStreams}, with the remedy, or null. */
    private static @Nullable String describeIdChange(MetadataState state, List<StreamDefinition> addedStreams) {
        String hashChange = describeHashChange(getOrigin(state));
        for (StreamDefinition stream : addedStreams) {
            if (hashChange != null && stream.getPrimaryKey().fields().stream().anyMatch(FieldDefinition::sensitive)) {
                return "stream %s has a sensitive primary key, and this cluster was %s"
                        .formatted(stream.name(), hashChange);
            }
        }
        return hasOldRules(state) && mayLackStreams(state) && !addedStreams.isEmpty()
                ? ("this cluster began before release 0.3.0, and may have lost streams with a restore or accepted data loss. Its decision ids follow"
                                + " the order in which streams were added, which it cannot check for %s. To keep the ids of repeated guarded appends, add the"
                                + " lost streams one at a time in their original order with --allow-new-decision-ids")
                        .formatted(addedStreams.stream()
                                .map(StreamDefinition::name)
                                .toList())
                : null;
    }

    /** A restore by release 0.2.0 recorded no origin, but only a restore of that release derived the checksum from the id. */
    private static boolean mayLackStreams(MetadataState state) {
        return getOrigin(state).lostSinceMillis() != 0
                || state.getLossCount() > 0
                || state.initialMembersChecksum()
                        == state.layout().getClusterId().hashCode();
    }

    /** Returns why a stream that is added again may hash its keys differently, with the remedy, or null. */
    private static @Nullable String describeHashChange(RestoreOrigin origin) {
        if (origin.hasOtherSecret()) {
            return "restored with another secret_file, so its repeated guarded appends would get other decision ids. Restore"
                    + " with the old secret_file";
        }
        if (origin.isOfFirstRelease()) {
            return "restored from a backup of release 0.1.0. Repeated guarded appends to a stream that 0.1.0 added would get"
                    + " other decision ids. Restore and add the stream with 0.1.0 and then upgrade";
        }
        return null;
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
