package com.nivaro.velocity.raft.log;

import com.nivaro.velocity.raft.quorum.Configuration;
import com.nivaro.velocity.raft.quorum.Membership;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/** The configurations in a log, by index. The latest one is in effect, whether or not it is committed. */
public final class ConfigurationHistory {
    private final TreeMap<Long, Configuration> configurationByIndex = new TreeMap<>();
    private final Configuration defaultConfiguration;
    private Configuration latest;
    private long latestIndex;

    /**
     * A log that names no configuration uses the last completed one of {@code membership}. If that is not the initial
     * one, the log lacks committed entries, so the replica can neither win an election nor be verified with it.
     */
    public ConfigurationHistory(Membership membership) {
        defaultConfiguration = new Configuration(membership.completedVersion(), membership.voters(), List.of());
        latest = defaultConfiguration;
    }

    public Configuration getLatest() {
        return latest;
    }

    /** Returns whether the log names no configuration, although a change had completed when it was opened. */
    public boolean lacksCompletedChange() {
        return latest.equals(defaultConfiguration) && latest.getVersion() > 0;
    }

    public long getLatestIndex() {
        return latestIndex;
    }

    /** Returns the configuration as of {@code index}, which is not before the applied index. */
    public Configuration getConfiguration(long index) {
        return Objects.requireNonNull(configurationByIndex.floorEntry(index)).getValue();
    }

    void startAt(RecoveryPoint point) {
        byte[] encoded = point.configuration();
        configurationByIndex.clear();
        configurationByIndex.put(
                point.index(), encoded.length == 0 ? defaultConfiguration : Configuration.decode(encoded));
        updateLatest();
    }

    void addEntry(LogEntry entry, long appliedIndex) {
        configurationByIndex.put(entry.index(), ConfigurationEntries.decodePayload(entry.payload()));
        configurationByIndex
                .headMap(configurationByIndex.floorKey(appliedIndex))
                .clear();
        updateLatest();
    }

    void truncateFrom(long index) {
        configurationByIndex.tailMap(index).clear();
        updateLatest();
    }

    private void updateLatest() {
        latestIndex = configurationByIndex.lastKey();
        latest = getConfiguration(latestIndex);
    }
}
