package com.nivaro.velocity.offline.table;

import com.nivaro.velocity.protocol.SchemaDescriptor;
import java.util.List;

/**
 * A column of a file. Every value is optional.
 *
 * @param isUnique whether its values seldom repeat, so that a dictionary would not pay
 */
public record Column(String name, Type type, boolean isUnique) {
    /** A {@link #TIMESTAMP} is in epoch milliseconds. */
    public enum Type {
        STRING,
        INT,
        DOUBLE,
        BOOL,
        TIMESTAMP;

        public static Type fromFieldType(SchemaDescriptor.FieldType type) {
            return switch (type) {
                case STRING -> STRING;
                case INT -> INT;
                case BOOL -> BOOL;
                case TIMESTAMP -> TIMESTAMP;
            };
        }
    }

    /** Returns whether {@code text}, which contains a printed list of columns, has one with {@code name}. */
    public static boolean isListed(String name, String text) {
        return text.contains("Column[name=%s,".formatted(name));
    }

    /** Adds a column to {@code columns}, and returns its index. */
    public static int addColumn(List<Column> columns, String name, Type type, boolean isUnique) {
        if (columns.stream().anyMatch(column -> column.name.equals(name))) {
            throw new IllegalArgumentException("the file would have two columns named '%s'".formatted(name));
        }
        columns.add(new Column(name, type, isUnique));
        return columns.size() - 1;
    }
}
