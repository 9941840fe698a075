package com.nivaro.velocity.testkit.faults;

import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The expected result of a rollback among the suite's schemas: the earlier one, with the latest fields and streams. */
final class RollbackModel {
    private RollbackModel() {}

    /** Returns whether {@code text} is the result of a rollback from {@code latestText} to {@code earlierText}. */
    static boolean isRollbackResult(String text, String earlierText, String latestText) {
        JsonNode expected = parseSchema(earlierText);
        parseSchema(latestText).get("streams").forEachEntry((name, latestStream) -> {
            if (expected.get("streams").has(name)) {
                expected.get("streams").withObjectProperty(name).set("fields", latestStream.get("fields"));
            } else {
                expected.withObjectProperty("streams").set(name, latestStream);
            }
        });
        // A rollback rewrites the text only if it must keep something.
        return expected.equals(parseSchema(earlierText))
                ? text.equals(earlierText)
                : parseSchema(text).equals(expected);
    }

    /** Resolves aliases, whose names a rollback changes. Jackson's own parser would return the names. */
    private static JsonNode parseSchema(String text) {
        return JsonMapper.shared().valueToTree(new Load(LoadSettings.builder().build()).loadFromString(text));
    }
}
