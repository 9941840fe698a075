package com.nivaro.velocity.testkit.workload;

import com.nivaro.velocity.testkit.Durations;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.exc.ValueInstantiationException;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Merges the bundled defaults, a workload file and overrides into a {@link Workload}. */
final class WorkloadReader {
    private static final String DEFAULTS_RESOURCE = "/workloads/peak.yaml";
    private static final TypeReference<@Nullable Map<String, String>> PARAMETER_MAP = new TypeReference<>() {};
    private static final YAMLMapper MAPPER = YAMLMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .addModule(new SimpleModule().addDeserializer(Duration.class, new DurationDeserializer()))
            .build();

    private WorkloadReader() {}

    static Workload readWorkload(@Nullable Path file, Map<String, String> overrides) {
        Map<String, String> parameters;
        try (InputStream defaults = Objects.requireNonNull(Workload.class.getResourceAsStream(DEFAULTS_RESOURCE))) {
            parameters = Objects.requireNonNull(MAPPER.readValue(defaults, PARAMETER_MAP));
            if (file != null) {
                replaceParameters(parameters, readFile(file));
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        replaceParameters(parameters, overrides);
        try {
            return MAPPER.convertValue(parameters, Workload.class);
        } catch (ValueInstantiationException exception) {
            throw new IllegalArgumentException(
                    Objects.requireNonNull(exception.getCause()).getMessage(), exception);
        } catch (JacksonException exception) {
            String name = exception.getPath().getFirst().getPropertyName();
            throw new IllegalArgumentException(
                    "workload parameter %s is invalid: %s".formatted(name, exception.getOriginalMessage()), exception);
        }
    }

    private static Map<String, String> readFile(Path file) throws IOException {
        try {
            return Objects.requireNonNullElse(MAPPER.readValue(Files.readString(file), PARAMETER_MAP), Map.of());
        } catch (JacksonException exception) {
            throw new IllegalArgumentException(
                    "%s must consist of `name: value` lines: %s".formatted(file, exception.getOriginalMessage()),
                    exception);
        }
    }

    private static void replaceParameters(Map<String, String> parameters, Map<String, String> replacements) {
        replacements.forEach((name, value) -> {
            if (!parameters.containsKey(name)) {
                throw new IllegalArgumentException(
                        "unknown workload parameter '%s'; the parameters are %s".formatted(name, parameters.keySet()));
            }
            parameters.put(name, String.valueOf(value));
        });
    }

    private static final class DurationDeserializer extends ValueDeserializer<Duration> {
        @Override
        public Duration deserialize(JsonParser parser, DeserializationContext context) {
            return Durations.parseDuration(parser.getString());
        }
    }
}
