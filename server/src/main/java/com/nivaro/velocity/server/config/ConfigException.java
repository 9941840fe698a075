package com.nivaro.velocity.server.config;

/** A node cannot start with its configuration. The message tells the operator what to change. */
public final class ConfigException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ConfigException(String message) {
        super(message);
    }

    public ConfigException(String message, Throwable cause) {
        super(message, cause);
    }
}
