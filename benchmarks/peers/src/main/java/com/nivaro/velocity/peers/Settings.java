package com.nivaro.velocity.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nivaro.velocity.testkit.Durations;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One system's entries of {@code compare.properties}, with the overrides from the command line. */
public final class Settings {
    private final Properties properties = new Properties();
    private final String system;

    Settings(String system, Map<String, String> overrides) {
        this.system = system;
        try {
            properties.load(new StringReader(readResource("compare.properties")));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        overrides.forEach((name, value) -> {
            if (properties.replace(name, value) == null) {
                throw new IllegalArgumentException("setting '%s' is not one of %s"
                        .formatted(name, new TreeSet<>(properties.stringPropertyNames())));
            }
        });
    }

    public static String readResource(String name) {
        try (InputStream input = Objects.requireNonNull(Settings.class.getResourceAsStream("/" + name), name)) {
            return new String(input.readAllBytes(), UTF_8);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public String getText(String name) {
        return Objects.requireNonNull(properties.getProperty(system + "." + name), name);
    }

    /** Returns all entries of this system, by their names without its prefix. */
    public Map<String, String> getValues() {
        String prefix = system + ".";
        return properties.stringPropertyNames().stream()
                .filter(name -> name.startsWith(prefix))
                .collect(Collectors.toMap(name -> name.substring(prefix.length()), properties::getProperty));
    }

    /** Splits the value at spaces and commas. */
    public List<String> getList(String name) {
        return Stream.of(getText(name).split("[ ,]+"))
                .filter(element -> !element.isEmpty())
                .toList();
    }

    public int getInt(String name) {
        return Integer.parseInt(getText(name));
    }

    public boolean getBoolean(String name) {
        return Boolean.parseBoolean(getText(name));
    }

    public Duration getDuration(String name) {
        return Durations.parseDuration(getText(name));
    }
}
