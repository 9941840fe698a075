package com.nivaro.velocity.kafka;

/** Receives a connector's messages, none of which contains a record's data. */
@FunctionalInterface
public interface ConnectorLog {
    void writeLine(String message);
}
