package com.nivaro.velocity.processor.definition;

import java.util.List;

/**
 * The meaning of one schema text. {@link SchemaCodec} stores it.
 *
 * @param streams indexed by id
 * @param fingerprint a hash of the declarations and their order; comments, quoting and layout do not change it
 * @param defects the line and the cause of each mistake that release 0.1.0 accepted; empty for a newer text
 */
public record CompiledSchema(List<StreamDefinition> streams, long fingerprint, List<String> defects) {}
