package com.nivaro.velocity.testkit.lab;

/** This user or this machine cannot run a zone lab. */
public final class LabUnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    LabUnavailableException(String message) {
        super(message);
    }
}
