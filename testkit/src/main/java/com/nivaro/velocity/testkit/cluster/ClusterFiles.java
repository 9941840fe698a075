package com.nivaro.velocity.testkit.cluster;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.nivaro.velocity.testkit.os.Directories;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Reads and writes the files of a cluster directory, apart from the nodes' data. */
record ClusterFiles(Path directory) {
    private static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
            .enable(SerializationFeature.INDENT_OUTPUT)
            .build();
    static final String SCHEMA_FILE_NAME = "schema.yaml";

    boolean hasState() {
        return Files.exists(getStateFile());
    }

    /** Returns whether the directory is new, so that its nodes still need {@code velocity cluster init}. */
    boolean needsInitialization() {
        return Files.exists(getInitializationFile());
    }

    void setNeedsInitialization(boolean isNeeded) {
        if (isNeeded) {
            replaceFile(getInitializationFile(), "");
        } else {
            Directories.deleteTree(getInitializationFile());
        }
    }

    LocalAuthority getAuthority() {
        return new LocalAuthority(directory.resolve("tls"));
    }

    LocalSecrets getSecrets() {
        return new LocalSecrets(directory);
    }

    void checkExists() {
        if (!hasState()) {
            throw new IllegalArgumentException(
                    "%s does not exist; create the cluster with `velocity cluster start`".formatted(getStateFile()));
        }
    }

    ClusterState readState() {
        checkExists();
        try {
            return JSON.readValue(getStateFile(), ClusterState.class);
        } catch (JacksonException exception) {
            throw new IllegalArgumentException(
                    "%s is not valid: %s".formatted(getStateFile(), exception.getOriginalMessage()), exception);
        }
    }

    void writeState(ClusterState state) {
        replaceFile(getStateFile(), JSON.writeValueAsString(state) + "\n");
    }

    /** Copies the schema into a new cluster's directory, or checks it against an existing cluster's. */
    void installSchema(@Nullable Path requestedFile, Path defaultFile) {
        Path installedFile = directory.resolve(SCHEMA_FILE_NAME);
        try {
            if (!hasState()) {
                Path sourceFile = requestedFile == null ? defaultFile : requestedFile;
                requireNoForeignFile(sourceFile);
                replaceFile(installedFile, Files.readString(sourceFile));
            } else if (requestedFile != null && Files.mismatch(requestedFile, installedFile) != -1) {
                throw new IllegalArgumentException(
                        "schema %s differs from the existing cluster's %s".formatted(requestedFile, installedFile));
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** A node refuses a boolean in quotes, so {@code true} and {@code false} are not written as text. */
    void addSettings(LocalNode node, Map<String, String> settings) {
        editNodeConfig(
                node,
                config -> settings.forEach((name, value) -> {
                    switch (value) {
                        case "true", "false" -> config.put(name, Boolean.parseBoolean(value));
                        default -> config.put(name, value);
                    }
                }));
    }

    /** Writes the settings that follow from {@code state}, and keeps any others that the file has. */
    void writeNodeConfig(ClusterState state, LocalNode node) {
        editNodeConfig(node, config -> {
            config.put("cluster_id", state.plan().clusterId().toString())
                    .put("node_id", node.id())
                    .put("data_directory", "data")
                    .put("schema", "../" + SCHEMA_FILE_NAME)
                    .put("partition_count", state.plan().partitionCount())
                    .put("shard_count", state.plan().shardCount())
                    .put("http_address", URI.create(node.httpUrl()).getAuthority());
            if (!config.has("pin_threads")) {
                config.put("pin_threads", state.plan().pinsThreads());
            }
            if (!config.has("memory_budget")) {
                // A node's own default is most of the machine, which these nodes share.
                long totalBytes = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                        .getTotalMemorySize();
                config.put("memory_budget", ((totalBytes / 2 / state.nodes().size()) >> 20) + "MiB");
            }
            Path base = Objects.requireNonNull(node.getConfigFile().getParent());
            config.put(
                    "secret_file", base.relativize(getSecrets().getSecretFile()).toString());
            config.remove("credentials_file");
            if (state.plan().usesAuthentication()) {
                getSecrets().createCredentialsIfAbsent();
                config.put(
                                "credentials_file",
                                base.relativize(getSecrets().getCredentialsFile())
                                        .toString())
                        .put("audit_log", "audit.jsonl");
            }
            config.remove("tls");
            if (state.plan().usesTls()) {
                // A restarted zone lab has other addresses, so certificates are named after their host.
                String host = URI.create(node.httpUrl()).getHost();
                LocalAuthority authority = getAuthority();
                authority.issueCertificate(host, host);
                config.putObject("tls")
                        .put(
                                "certificate",
                                base.relativize(authority.getCertificateFile(host))
                                        .toString())
                        .put("key", base.relativize(authority.getKeyFile(host)).toString())
                        .put("ca", base.relativize(authority.getCaFile()).toString());
            }
            ArrayNode members = config.putArray("nodes");
            for (LocalNode member : state.nodes()) {
                members.addObject()
                        .put("id", member.id())
                        .put("zone", member.zone())
                        .put("address", member.address());
            }
        });
    }

    /** Gives {@code target} the settings that were added to the file of {@code source}. */
    void copyNodeConfig(LocalNode source, LocalNode target) {
        editNodeConfig(
                target,
                config -> config.setAll(YAMLMapper.shared().readValue(source.getConfigFile(), ObjectNode.class)));
    }

    void editNodeConfig(LocalNode node, Consumer<ObjectNode> edit) {
        YAMLMapper yaml = YAMLMapper.shared();
        Path file = node.getConfigFile();
        ObjectNode config = Files.exists(file) ? yaml.readValue(file, ObjectNode.class) : yaml.createObjectNode();
        edit.accept(config);
        replaceFile(file, yaml.writeValueAsString(config));
    }

    /** Runs {@code task} while no other process or thread starts or stops nodes of this cluster. */
    void runLocked(Runnable task) {
        // A JVM can hold a file lock only once.
        synchronized (ClusterFiles.class) {
            try (FileChannel lockChannel = FileChannel.open(directory.resolve("cluster.lock"), CREATE, WRITE)) {
                lockChannel.lock();
                task.run();
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
    }

    /** Throws if a new cluster would replace a file, unless an earlier attempt to create it has left that file. */
    private void requireNoForeignFile(Path schemaFile) throws IOException {
        Path installedFile = directory.resolve(SCHEMA_FILE_NAME);
        List<Path> replacedPaths =
                new ArrayList<>(List.of(getAuthority().directory(), getSecrets().getAdminCredentialFile()));
        if (Files.exists(installedFile) && Files.mismatch(schemaFile, installedFile) != -1) {
            replacedPaths.add(installedFile);
        }
        try (DirectoryStream<Path> nodeDirectories = Files.newDirectoryStream(directory, "node-{[0-9],[0-9][0-9]}")) {
            nodeDirectories.forEach(replacedPaths::add);
        }
        for (Path path : replacedPaths) {
            if (Files.exists(path) && !needsInitialization()) {
                throw new IllegalArgumentException(
                        "%s is not part of a cluster, and a new one would replace it; move it, or give another --directory"
                                .formatted(path));
            }
        }
    }

    private Path getInitializationFile() {
        return directory.resolve("needs-init");
    }

    private Path getStateFile() {
        return directory.resolve("cluster.json");
    }

    private static void replaceFile(Path file, String contents) {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        try {
            Files.createDirectories(file.getParent());
            Files.writeString(temporaryFile, contents);
            Files.move(temporaryFile, file, ATOMIC_MOVE);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
