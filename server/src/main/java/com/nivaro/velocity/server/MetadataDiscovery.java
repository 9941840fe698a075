package com.nivaro.velocity.server;

import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.server.creation.NodeCalls;
import com.nivaro.velocity.server.network.NetworkContext;
import com.nivaro.velocity.server.threads.NodeThreads;
import com.nivaro.velocity.server.threads.PeriodicTask;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Fetches newer metadata from the configured or connecting nodes whose addresses the map lacks. There are no links to
 * them, although they can be the only current members that run. See {@code journal/bugs/data-loss/outdated-map-without-a-new-node.md}.
 */
final class MetadataDiscovery implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private final NetworkContext context;
    private final Consumer<MetadataState> stateConsumer;
    private final NodeCalls calls;

    /** Not that of the other periodic tasks, because a fetch from a silent node blocks. */
    private final ScheduledExecutorService scheduler =
            Executors.newSingleThreadScheduledExecutor(NodeThreads.createFactory("discovery"));

    MetadataDiscovery(NetworkContext context, Consumer<MetadataState> stateConsumer) {
        this.context = context;
        this.stateConsumer = stateConsumer;
        calls = new NodeCalls(context.hello(), context.tls());
    }

    void startPolling() {
        PeriodicTask.scheduleTask(scheduler, this::fetchNewerStates, Duration.ZERO, POLL_INTERVAL);
    }

    @Override
    public void close() {
        scheduler.shutdownNow();
        scheduler.close();
    }

    private void fetchNewerStates() {
        MetadataState current = context.view().getState();
        List<NodeAddress> unknownNodes = Stream.concat(
                        context.config().layout().getNodes().stream()
                                .filter(node -> current.layout().findNode(node.id()) == null
                                        && !current.removedNodeIds().contains(node.id())),
                        context.hello().getUnlistedPeers().listAddresses().stream())
                .toList();
        NodeCalls.callNodes(unknownNodes, calls::fetchState).values().stream()
                .filter(answer -> !answer.isCompletedExceptionally())
                .map(CompletableFuture::resultNow)
                .filter(state -> state.initialMembersChecksum() == current.initialMembersChecksum()
                        && state.version() > current.version())
                .forEach(stateConsumer);
    }
}
