package com.nivaro.velocity.testkit.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DetachedProcessTest {
    private DetachedProcess process;

    @BeforeEach
    void startProcess(@TempDir Path directory) {
        Path logFile = directory.resolve("process.log");
        long pid = DetachedProcess.startProcess(List.of("tail", "-f", logFile.toString()), logFile);
        process = new DetachedProcess(pid, logFile.toString());
    }

    @AfterEach
    void killProcess() {
        process.killProcess();
    }

    @Test
    void sendsNoSignalToAProcessThatReusesThePid() {
        DetachedProcess exitedProcess = new DetachedProcess(process.pid(), "/another/node.yaml");
        assertThat(exitedProcess.isRunning()).isFalse();
        exitedProcess.killProcess();
        assertThat(process.isRunning()).isTrue();
    }

    @Test
    void countsAsRunningWhileItReplacesItsProgram(@TempDir Path directory) {
        Path logFile = directory.resolve("exec.log");
        List<String> command = new ArrayList<>(Collections.nCopies(200, "env"));
        command.addAll(List.of("tail", "-f", logFile.toString()));
        DetachedProcess chain = new DetachedProcess(DetachedProcess.startProcess(command, logFile), logFile.toString());
        try {
            for (int attempt = 0; attempt < 200; attempt++) {
                assertThat(chain.isRunning()).isTrue();
            }
        } finally {
            ProcessHandle.of(chain.pid()).ifPresent(ProcessHandle::destroyForcibly);
        }
    }

    @Test
    void stopsAPausedProcess() {
        process.pauseProcess();
        assertThat(Polling.waitUntil(
                        Duration.ofSeconds(30),
                        () -> process.readStatusField("State").startsWith("T")))
                .isTrue();
        DetachedProcess.stopProcesses(List.of(process));
        assertThat(process.isRunning()).isFalse();
    }
}
