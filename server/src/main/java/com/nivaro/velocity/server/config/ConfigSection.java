package com.nivaro.velocity.server.config;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Typed access to one YAML mapping. Every error names the file, the key and the expected form. */
final class ConfigSection {
    private static final int MAX_PORT = 65_535;
    private static final Pattern ADDRESS = Pattern.compile("(?:\\[(.+)]|([^:\\s]+)):([0-9]{1,5})");
    private static final Pattern UUID_TEXT = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
    private static final Pattern SIZE = Pattern.compile("([1-9][0-9]{0,5})(MiB|GiB|TiB)");
    private static final Pattern DURATION = Pattern.compile("([0-9]{1,9})(ms|s|m|h|d)");
    private static final Map<String, Long> UNIT_FACTORS = Map.of(
            "MiB",
            1L << 20,
            "GiB",
            1L << 30,
            "TiB",
            1L << 40,
            "ms",
            1L,
            "s",
            1000L,
            "m",
            60_000L,
            "h",
            3_600_000L,
            "d",
            86_400_000L);

    private final String location;
    private final Map<?, ?> values;

    ConfigSection(String location, @Nullable Object document, List<String> knownKeys) {
        this.location = location;
        if (!(document instanceof Map<?, ?> mapping)) {
            throw createError("expected a mapping with the keys " + knownKeys);
        }
        values = mapping;
        for (Object key : values.keySet()) {
            if (!knownKeys.contains(String.valueOf(key))) {
                throw createError("unknown key %s; the keys are %s".formatted(key, knownKeys));
            }
        }
    }

    ConfigException createError(String message) {
        return new ConfigException(location + ": " + message);
    }

    boolean hasKey(String key) {
        return values.containsKey(key);
    }

    String getString(String key) {
        Object value = getValue(key);
        if (!(value instanceof String || value instanceof Integer)
                || value.toString().isBlank()) {
            throw createValueError(key, "a non-empty string");
        }
        return value.toString();
    }

    /** A relative path starts in the directory of {@code configFile}. */
    Path getPath(String key, Path configFile) {
        String text = getString(key);
        try {
            return configFile.toAbsolutePath().resolveSibling(LocalPaths.parsePath(text));
        } catch (IllegalArgumentException invalid) {
            throw createError(key + ": " + invalid.getMessage());
        }
    }

    List<String> getStrings(String key) {
        if (getValue(key) instanceof List<?> elements && elements.stream().allMatch(String.class::isInstance)) {
            return elements.stream().map(String::valueOf).toList();
        }
        throw createValueError(key, "a list of strings");
    }

    int getInt(String key, int minimum, int maximum) {
        if (getValue(key) instanceof Integer value && value >= minimum && value <= maximum) {
            return value;
        }
        throw createValueError(
                key, "an integer from %s to %s, without quotes or leading zeros".formatted(minimum, maximum));
    }

    boolean getBoolean(String key) {
        if (getValue(key) instanceof Boolean value) {
            return value;
        }
        throw createValueError(key, "true or false, without quotes");
    }

    UUID getUuid(String key) {
        return UUID.fromString(matchValue(key, UUID_TEXT, "a UUID").group());
    }

    long getSizeBytes(String key) {
        return parseQuantity(matchValue(key, SIZE, "a size such as 512MiB or 12GiB"));
    }

    long getDurationMillis(String key) {
        return parseQuantity(matchValue(key, DURATION, "a duration such as 500ms or 24h"));
    }

    /** Returns an address whose host name is not resolved. */
    InetSocketAddress getAddress(String key) {
        String expectedForm = "host:port with a port from 1 to " + MAX_PORT;
        Matcher matcher = matchValue(key, ADDRESS, expectedForm);
        int port = Integer.parseInt(matcher.group(3));
        if (port < 1 || port > MAX_PORT) {
            throw createValueError(key, expectedForm);
        }
        return InetSocketAddress.createUnresolved(matcher.group(1) != null ? matcher.group(1) : matcher.group(2), port);
    }

    ConfigSection getSection(String key, List<String> knownKeys) {
        return new ConfigSection(location + ": " + key, values.get(key), knownKeys);
    }

    List<ConfigSection> getSections(String key, List<String> knownKeys) {
        if (!(getValue(key) instanceof List<?> elements)) {
            throw createValueError(key, "a list");
        }
        List<ConfigSection> sections = new ArrayList<>();
        for (Object element : elements) {
            sections.add(new ConfigSection("%s: %s[%s]".formatted(location, key, sections.size()), element, knownKeys));
        }
        return sections;
    }

    private Object getValue(String key) {
        Object value = values.get(key);
        if (value == null) {
            throw createError(key + " needs a value");
        }
        return value;
    }

    private Matcher matchValue(String key, Pattern pattern, String expectedForm) {
        Matcher matcher = pattern.matcher(getValue(key).toString());
        if (!matcher.matches()) {
            throw createValueError(key, expectedForm);
        }
        return matcher;
    }

    private ConfigException createValueError(String key, String expectedForm) {
        return createError("%s=%s must be %s".formatted(key, values.get(key), expectedForm));
    }

    private static long parseQuantity(Matcher matcher) {
        return Long.parseLong(matcher.group(1)) * UNIT_FACTORS.getOrDefault(matcher.group(2), 1L);
    }
}
