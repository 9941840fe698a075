package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** The last backup of each target that has a schedule, so that a backup to one target does not hide an overdue one of another. */
public record BackupSchedules(List<Schedule> schedules) {
    /** Is written from feature level 4. */
    public static final MetadataSection<BackupSchedules> SECTION =
            new MetadataSection<>(10, new BackupSchedules(List.of()), BackupSchedules::read, BackupSchedules::write);

    /** Followed by the target, it names the counter of a node whose {@link LastBackup#AGE_SECONDS} is overdue. */
    public static final String TARGET_COUNTER_PREFIX = "backup_overdue_target:";

    public static final int MAX_TARGET_LENGTH = 1024;

    /** A backup with at least this limit ends schedules. */
    private static final long FINAL_MAX_AGE_MILLIS = Duration.ofDays(36_500).toMillis();

    private static final int MAX_SCHEDULE_COUNT = 32;

    /** {@code target} is an absolute path or a URL. */
    public record Schedule(String target, LastBackup backup) {
        long computeDueMillis() {
            return backup.cutTimeMillis() + backup.maxAgeMillis();
        }
    }

    /**
     * Returns the schedules after the backup of {@code command}. One that ends its schedule also ends those that are overdue,
     * because their targets may no longer exist. Beyond the limit, the schedule that is due last is dropped.
     */
    public BackupSchedules recordBackup(MetadataCommand.RecordBackup command, long nowMillis) {
        List<Schedule> result = new ArrayList<>(schedules);
        LastBackup recorded = schedules.stream()
                .filter(schedule -> schedule.target.equals(command.target()))
                .map(Schedule::backup)
                .findFirst()
                .orElse(null);
        LastBackup merged = command.backup().mergeRecord(recorded, nowMillis);
        result.removeIf(schedule -> schedule.target.equals(command.target()));
        if (merged.maxAgeMillis() >= FINAL_MAX_AGE_MILLIS) {
            result.removeIf(schedule -> schedule.computeDueMillis() < nowMillis);
        } else if (merged.maxAgeMillis() > 0 && (recorded != null || command.startsSchedule())) {
            result.add(new Schedule(command.target(), merged));
        }
        return new BackupSchedules(result.stream()
                .sorted(Comparator.comparingLong(Schedule::computeDueMillis).thenComparing(Schedule::target))
                .limit(MAX_SCHEDULE_COUNT)
                .toList());
    }

    /** Adds the counters of the schedule that is due first, or else those of {@code newest}, the last backup to any target. */
    public void addCounters(LastBackup newest, long nowMillis, Map<String, Long> counters) {
        if (schedules.isEmpty()) {
            newest.addCounters(nowMillis, counters);
            return;
        }
        Schedule first = schedules.get(0);
        boolean isNewestDueFirst =
                newest.maxAgeMillis() > 0 && newest.maxAgeMillis() < first.computeDueMillis() - newest.cutTimeMillis();
        (isNewestDueFirst ? newest : first.backup).addCounters(nowMillis, counters);
        if (!isNewestDueFirst && first.computeDueMillis() < nowMillis) {
            counters.put(TARGET_COUNTER_PREFIX + first.target, 1L);
        }
    }

    private static BackupSchedules read(ByteReader reader) {
        return new BackupSchedules(reader.readList(
                in -> new Schedule(in.readString(), LastBackup.read(in).withMaxAgeCutTime(in.readVarLong()))));
    }

    private void write(ByteWriter writer) {
        writer.writeList(schedules, (schedule, out) -> {
            schedule.backup.write(out.writeString(schedule.target));
            out.writeVarLong(schedule.backup.maxAgeCutTimeMillis());
        });
    }
}
