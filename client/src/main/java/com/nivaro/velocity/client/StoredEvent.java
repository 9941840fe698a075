package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.Position;
import java.util.Map;

/**
 * An event with the current values of its mutable fields.
 *
 * @param fields strings, longs and booleans by name
 */
public record StoredEvent(long time, Map<String, Object> fields, Position appendPosition) {}
