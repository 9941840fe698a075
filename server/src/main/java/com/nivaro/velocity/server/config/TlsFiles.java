package com.nivaro.velocity.server.config;

import java.nio.file.Path;
import java.util.List;

/** The PEM files that the {@code tls} section names. */
public record TlsFiles(Path certificateFile, Path keyFile, Path caFile) {
    static TlsFiles parseSection(ConfigSection root, Path configFile) {
        ConfigSection section = root.getSection("tls", List.of("certificate", "key", "ca"));
        Path absoluteFile = configFile.toAbsolutePath();
        return new TlsFiles(
                absoluteFile.resolveSibling(section.getString("certificate")),
                absoluteFile.resolveSibling(section.getString("key")),
                absoluteFile.resolveSibling(section.getString("ca")));
    }
}
