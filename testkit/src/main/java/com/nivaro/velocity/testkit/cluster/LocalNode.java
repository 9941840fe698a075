package com.nivaro.velocity.testkit.cluster;

import com.nivaro.velocity.testkit.os.DetachedProcess;
import com.nivaro.velocity.testkit.os.Directories;
import java.nio.file.Path;

/**
 * One node of {@code cluster.json}.
 *
 * @param pid of the node's latest process, or 0 if it was never started
 * @param cpus the CPUs that the node is pinned to; empty if none
 */
public record LocalNode(
        int id, String zone, long pid, String address, String httpUrl, String dataDirectory, String cpus) {
    public DetachedProcess getProcess() {
        return new DetachedProcess(pid, getConfigFile().toString());
    }

    public Path getConfigFile() {
        return Path.of(dataDirectory).resolveSibling("node.yaml");
    }

    public Path getLogFile() {
        return Path.of(dataDirectory).resolveSibling("node.log");
    }

    /** The node must not be running. */
    public void deleteData() {
        Directories.deleteTree(Path.of(dataDirectory));
    }

    LocalNode withPid(long newPid) {
        return new LocalNode(id, zone, newPid, address, httpUrl, dataDirectory, cpus);
    }
}
