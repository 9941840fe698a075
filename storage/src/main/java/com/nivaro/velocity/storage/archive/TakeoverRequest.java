package com.nivaro.velocity.storage.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nivaro.velocity.storage.backup.ObjectStore;
import java.io.IOException;
import java.util.UUID;

/**
 * Asks a running follower to leave its next number free for a few seconds. A claim takes more requests than an append, and
 * would otherwise lose every race. Safety does not depend on it.
 */
public record TakeoverRequest(ObjectStore store) {
    private static final String NAME = "follower/takeover-request";

    void sendRequest() throws IOException {
        store.writeObject(
                NAME, output -> output.write(UUID.randomUUID().toString().getBytes(UTF_8)));
    }

    /** The result changes with each request. */
    public String readVersion() throws IOException {
        return String.valueOf(store.findIdentity(NAME));
    }
}
