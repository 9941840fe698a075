package com.nivaro.velocity.server.config;

import java.nio.file.Path;
import java.util.List;

/** The PEM files that the {@code tls} section names. */
public record TlsFiles(Path certificateFile, Path keyFile, Path caFile) {
    static TlsFiles parseSection(ConfigSection root, Path configFile) {
        ConfigSection section = root.getSection("tls", List.of("certificate", "key", "ca"));
        return new TlsFiles(
                section.getPath("certificate", configFile),
                section.getPath("key", configFile),
                section.getPath("ca", configFile));
    }
}
