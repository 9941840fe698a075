package com.nivaro.velocity.storage.checkpoint;

import java.util.ServiceLoader;

/** Loads the one {@link V010Migration} of the process when a checkpoint first needs it. */
final class V010MigrationLoader {
    static final V010Migration MIGRATION = ServiceLoader.load(V010Migration.class)
            .findFirst()
            .orElseThrow(() ->
                    new IllegalStateException("data of release 0.1.0 needs velocity-migration on the class path"));

    private V010MigrationLoader() {}
}
