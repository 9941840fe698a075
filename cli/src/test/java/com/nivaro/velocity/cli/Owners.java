package com.nivaro.velocity.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.testkit.os.Polling;
import java.time.Duration;
import java.util.function.IntPredicate;

/** A status names no owner during an election or a handover, which a busy machine can cause at any time. */
final class Owners {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private Owners() {}

    static int waitForOwner(VelocityClient client, int partition) {
        return waitForOwner(client, partition, _ -> true);
    }

    /** Returns the id of the first owner of {@code partition} that satisfies {@code condition}. */
    static int waitForOwner(VelocityClient client, int partition, IntPredicate condition) {
        int[] ownerId = {NodeAddress.NO_NODE};
        boolean isFound = Polling.waitUntil(TIMEOUT, () -> {
            ownerId[0] = client.getStatus().partitions().get(partition).ownerNodeId();
            return ownerId[0] != NodeAddress.NO_NODE && condition.test(ownerId[0]);
        });
        assertThat(isFound).as("the last owner was node %s", ownerId[0]).isTrue();
        return ownerId[0];
    }
}
