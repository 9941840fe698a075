package com.nivaro.velocity.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

class AuditLogTest {
    @TempDir
    Path directory;

    @Test
    void escapesAndTruncatesTextOfCallers() throws IOException {
        Path file = directory.resolve("audit.jsonl");
        AuditLog audit = new AuditLog(file, 1, AuditLog.DEFAULT_MAX_FILE_BYTES);
        String detail = "\"}\n{\"event\":\"forged\"}\r\u001b[2J\u2028\ud800" + "x".repeat(1000);
        audit.recordRefusal(AuditRecord.forNode("forbidden", detail));
        audit.flushRecords();

        assertThat(Files.readString(file)).matches("[ -~]+\n");
        assertThat(JsonMapper.shared().readTree(file).get("detail").asString())
                .isEqualTo(detail.substring(0, AuditLog.MAX_DETAIL_LENGTH));
    }

    @Test
    void countsRefusalsAboveTheRateAndKeepsActions() throws IOException {
        Path file = directory.resolve("audit.jsonl");
        AuditLog audit = new AuditLog(file, 1, AuditLog.DEFAULT_MAX_FILE_BYTES);
        for (int index = 0; index < AuditLog.MAX_REFUSALS_PER_FLUSH + 500; index++) {
            audit.recordRefusal(AuditRecord.forNode("forbidden", ""));
        }
        audit.recordAction(AuditRecord.forNode("admin_action", ""));
        audit.flushRecords();

        List<String> lines = Files.readAllLines(file);
        assertThat(lines).hasSize(AuditLog.MAX_REFUSALS_PER_FLUSH + 2).anyMatch(line -> line.contains("admin_action"));
        assertThat(lines.getLast()).contains("refusals_dropped", "count=500");
    }

    @Test
    void namesEveryCredentialWhoseRefusalsAreAboveTheRate() throws IOException {
        Path file = directory.resolve("audit.jsonl");
        AuditLog audit = new AuditLog(file, 1, AuditLog.DEFAULT_MAX_FILE_BYTES);
        for (int index = 0; index < AuditLog.MAX_REFUSALS_PER_FLUSH + 500; index++) {
            audit.recordRefusal(new AuditRecord(Instant.now(), "forbidden", "noisy", null, null, ""));
        }
        audit.recordRefusal(new AuditRecord(Instant.now(), "forbidden", "quiet", null, "http:DECIDE", ""));
        audit.flushRecords();

        assertThat(Files.readAllLines(file))
                .anySatisfy(line -> assertThat(line).contains("quiet", "forbidden", "http:DECIDE"))
                .anySatisfy(line -> assertThat(line).contains("noisy", "refusals_dropped", "count=500"));
    }

    @Test
    void keepsTheActionsOfOthersAndBoundsThoseOfAFlood() throws IOException {
        Path file = directory.resolve("audit.jsonl");
        AuditLog audit = new AuditLog(file, 1, AuditLog.DEFAULT_MAX_FILE_BYTES);

        for (int flushCount = 0; flushCount < 3; flushCount++) {
            for (int index = 0; index < 20_000; index++) {
                audit.recordAction(new AuditRecord(Instant.now(), "admin_action", "noisy", null, "binary:ERASE", ""));
            }
            audit.recordAction(new AuditRecord(Instant.now(), "admin_action", "quiet", null, "binary:ERASE", ""));
            audit.recordAction(new AuditRecord(Instant.now(), "admin_action", "noisy", null, "binary:CHECKPOINT", ""));
            audit.flushRecords();
        }

        List<String> lines = Files.readAllLines(file);
        assertThat(lines).filteredOn(line -> line.contains("quiet")).hasSize(3);
        assertThat(lines).filteredOn(line -> line.contains("CHECKPOINT")).hasSize(3);
        assertThat(lines).hasSize(AuditLog.MAX_ACTION_BURST + 2 * AuditLog.SUSTAINED_ACTIONS_PER_FLUSH + 9);
        assertThat(lines.getLast()).contains("actions_dropped", "noisy", "binary:ERASE", "count=19990");
    }

    @Test
    void startsANewLineAfterAPartialWrite() throws IOException {
        Path file = directory.resolve("audit.jsonl");
        AuditLog audit = new AuditLog(file, 1, AuditLog.DEFAULT_MAX_FILE_BYTES);
        Files.writeString(file, "{\"time\":");
        audit.recordAction(AuditRecord.forNode("admin_action", ""));
        audit.flushRecords();

        List<String> lines = Files.readAllLines(file);
        assertThat(lines).hasSize(2);
        assertThat(JsonMapper.shared().readTree(lines.getLast()).get("event").asString())
                .isEqualTo("admin_action");
    }

    @Test
    void rotatesAndDeletesTheOldestFile() throws IOException {
        AuditLog audit = new AuditLog(directory.resolve("audit.jsonl"), 1, 1);
        for (int index = 0; index < 12; index++) {
            audit.recordAction(AuditRecord.forNode("admin_action", "index=" + index));
            audit.flushRecords();
        }
        assertThat(directory.toFile().list()).hasSize(AuditLog.ROTATED_FILE_COUNT + 1);
        assertThat(directory.resolve("audit.jsonl")).content().contains("index=11");
        assertThat(directory.resolve("audit.jsonl.9")).content().contains("index=2");
    }

    @Test
    void deletesNoFurtherFileWhenAFailedRotationIsRepeated() throws IOException {
        // The rotation has renamed every file but the current one.
        Path file = Files.writeString(directory.resolve("audit.jsonl"), "1\n");
        for (int index = 2; index <= AuditLog.ROTATED_FILE_COUNT; index++) {
            Files.writeString(Path.of(file + "." + index), index + "\n");
        }

        var _ = new AuditLog(file, 1, 1);

        for (int index = 1; index <= AuditLog.ROTATED_FILE_COUNT; index++) {
            assertThat(Path.of(file + "." + index)).hasContent(String.valueOf(index));
        }
    }

    @Test
    void reportsRecordsThatCouldNotBeWritten() throws IOException {
        Path file = directory.resolve("audit.jsonl");
        AuditLog audit = new AuditLog(file, 1, AuditLog.DEFAULT_MAX_FILE_BYTES);
        Files.delete(file);
        Files.createDirectory(file);
        audit.recordAction(AuditRecord.forNode("admin_action", ""));
        audit.flushRecords();
        Files.delete(file);
        audit.flushRecords();

        assertThat(file).content().contains("records_lost", "count=1");
    }
}
