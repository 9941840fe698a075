package com.nivaro.velocity.processor.change;

import com.nivaro.velocity.processor.compiler.SchemaCompiler;
import com.nivaro.velocity.processor.compiler.SchemaException;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import java.util.List;

/** Compares the order of the streams in a schema file with the order in which they were added. */
public final class StreamOrder {
    private StreamOrder() {}

    public static boolean isOutOfOrder(Schema schema, String text) {
        List<String> addedNames = listAddedStreamNames(schema);
        try {
            return !SchemaCompiler.listStreamNames(text).stream()
                    .filter(addedNames::contains)
                    .toList()
                    .equals(addedNames);
        } catch (SchemaException _) {
            // Accepted data loss can have taken the text of the latest version.
            return false;
        }
    }

    /** Omits the streams of the first version, which every backup has. */
    public static List<String> listAddedStreamNames(Schema schema) {
        return schema.getDeclaredStreams().stream()
                .skip(schema.getFirstVersion().getStreams().size())
                .map(StreamDefinition::name)
                .toList();
    }
}
