package com.nivaro.velocity.processor.compiler;

/** A mistake in a schema. The message has the form {@code source:line: cause}. */
public final class SchemaException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    private final int line;

    public SchemaException(String sourceName, int line, String cause) {
        super("%s:%s: %s".formatted(sourceName, line, cause));
        this.line = line;
    }

    public int getLine() {
        return line;
    }
}
