package com.nivaro.velocity.processor.compiler;

import java.util.ArrayList;
import java.util.List;

/** The schema text that is being compiled, and the rules under which it is. */
public final class SchemaDocument {
    private final String sourceName;
    private final boolean isLegacy;
    private final List<String> defects = new ArrayList<>();

    public SchemaDocument(String sourceName, boolean isLegacy) {
        this.sourceName = sourceName;
        this.isLegacy = isLegacy;
    }

    String getSourceName() {
        return sourceName;
    }

    /** Returns whether release 0.1.0 stored the text, which therefore keeps the meaning that it had there. */
    boolean isLegacy() {
        return isLegacy;
    }

    /** Reports a mistake that 0.1.0 accepted. It is recorded for a legacy text, and thrown for any other. */
    void reportDefect(int line, String cause) {
        if (!isLegacy) {
            throw new SchemaException(sourceName, line, cause);
        }
        defects.add("line %s: %s".formatted(line, cause));
    }

    List<String> listDefects() {
        return List.copyOf(defects);
    }
}
