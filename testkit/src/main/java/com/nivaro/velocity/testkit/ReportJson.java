package com.nivaro.velocity.testkit;

import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The JSON form of reports: one line, with names in snake case. */
public final class ReportJson {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();

    private ReportJson() {}

    public static String toJson(Record report) {
        return MAPPER.writeValueAsString(report);
    }
}
