package com.nivaro.velocity.protocol;

import java.util.List;

/**
 * An operator's statement that the cluster has the latest schema again. It is stored as a {@link SourceRegistration},
 * because the faults that can lose a schema version also erase those: a restore, and a loss of the metadata. Its value is
 * the {@link SchemaDescriptor#lossCount} of the accepted schema. See {@code journal/design/schema-acceptance.md}.
 */
public final class SchemaAcceptance {
    /** No Kafka topic has this prefix. A connector reads the acceptance by registering this name. */
    public static final String SOURCE_NAME = "#accepted-schema";

    /** The value of a cluster that has lost nothing, and so needs no acceptance. */
    public static final String INITIAL_VALUE = "0";

    /** The name of a node's counter, which is 1 while a connector that waits for an acceptance keeps asking it. */
    public static final String WAITING_COUNTER = "has_waiting_connector";

    private SchemaAcceptance() {}

    public static MetadataCommand createCommand(int streamId, long lossCount) {
        return new MetadataCommand.RegisterSource(
                new SourceRegistration(streamId, SOURCE_NAME, Long.toString(lossCount)), true, true);
    }

    public static boolean isAcceptance(SourceRegistration registration) {
        return registration.name().equals(SOURCE_NAME);
    }

    /** Returns whether a connector must wait, because no acceptance covers the last restore or loss of the metadata. */
    public static boolean isRequired(MetadataState state) {
        try {
            return Long.parseLong(getAcceptance(state).value()) < state.getLossCount();
        } catch (VelocityException | NumberFormatException notAccepted) {
            return true;
        }
    }

    /** Returns the latest one of any stream, or throws {@code NOT_FOUND} if {@code state} needs one and has none. */
    public static SourceRegistration getAcceptance(MetadataState state) {
        List<SourceRegistration> acceptances = state.registrations().stream()
                .filter(SchemaAcceptance::isAcceptance)
                .toList();
        if (!acceptances.isEmpty()) {
            return acceptances.get(acceptances.size() - 1);
        }
        if (state.serviceHistory().restoreOrigin().lostSinceMillis() != 0 || state.getLossCount() > 0) {
            throw new VelocityException(ErrorCode.NOT_FOUND, "no operator has accepted the schema");
        }
        return new SourceRegistration(0, SOURCE_NAME, INITIAL_VALUE);
    }
}
