package com.nivaro.velocity.server;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads classes before their first use. The JIT compiles a branch that names an unloaded class as a trap, so a node's
 * first election would otherwise send its shards back to the interpreter. Measurements: {@code journal/design/failover.md}.
 */
final class ClassPreloader {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClassPreloader.class);
    private static final String CLASS_SUFFIX = ".class";

    private ClassPreloader() {}

    /** Initializes every class in the package of {@code member}, and below it. A failure costs only latency, so it is logged. */
    static void loadPackage(Class<?> member) {
        try {
            Path source = Path.of(
                    member.getProtectionDomain().getCodeSource().getLocation().toURI());
            if (Files.isDirectory(source)) {
                loadClasses(source, member);
            } else {
                try (FileSystem jar = FileSystems.newFileSystem(source)) {
                    loadClasses(jar.getPath("/"), member);
                }
            }
        } catch (IOException | URISyntaxException | ClassNotFoundException exception) {
            LOGGER.warn("cannot preload the classes of package {}", member.getPackageName(), exception);
        }
    }

    private static void loadClasses(Path root, Class<?> member) throws IOException, ClassNotFoundException {
        try (Stream<Path> files =
                Files.walk(root.resolve(member.getPackageName().replace('.', '/')))) {
            for (Path file : files.toList()) {
                String name = root.relativize(file).toString();
                if (name.endsWith(CLASS_SUFFIX)) {
                    Class.forName(name.replace(CLASS_SUFFIX, "").replace('/', '.'));
                }
            }
        }
    }
}
