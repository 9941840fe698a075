package com.nivaro.velocity.server.network;

import com.nivaro.velocity.client.PacedEventLoop;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** One thread's outgoing links to the other nodes of the cluster map. Confined to that thread. */
final class PeerLinks {
    private final int shardIndex;
    private final NetworkContext context;
    private final PacedEventLoop loop;
    private final IntConsumer disconnectionListener;
    private final ByteWriter discardedOutput = new ByteWriter();
    private int[] nodeIds = {};
    private PeerLink[] links = {};

    PeerLinks(int shardIndex, NetworkContext context, PacedEventLoop loop, IntConsumer disconnectionListener) {
        this.shardIndex = shardIndex;
        this.context = context;
        this.loop = loop;
        this.disconnectionListener = disconnectionListener;
        updateNodes(context.getLayout());
    }

    /** Opens links to new nodes and closes those to removed ones. A node that has been removed keeps none. */
    void updateNodes(ClusterLayout layout) {
        int ownId = context.config().nodeId();
        int[] newIds = layout.getNodes().stream()
                .mapToInt(NodeAddress::id)
                .filter(nodeId -> nodeId != ownId && layout.findNode(ownId) != null)
                .toArray();
        for (int index = 0; index < links.length; index++) {
            if (Arrays.binarySearch(newIds, nodeIds[index]) < 0) {
                links[index].closeLink();
            }
        }
        links = Arrays.stream(newIds).mapToObj(this::findOrCreateLink).toArray(PeerLink[]::new);
        nodeIds = newIds;
    }

    /** What is written for a node outside the map is dropped. */
    ByteWriter getBuffer(int nodeId) {
        PeerLink link = findLink(nodeId);
        return link == null ? discardedOutput : link.getBuffer();
    }

    boolean isWritable(int nodeId) {
        PeerLink link = findLink(nodeId);
        return link != null && link.isWritable();
    }

    /** Sends or drops every buffer, and returns the next deadline. */
    long flushLinks(long nowNanos) {
        discardedOutput.clear();
        long deadlineNanos = Long.MAX_VALUE;
        for (PeerLink link : links) {
            loop.recordWrites(link.getBuffer().isEmpty() ? 0 : 1);
            deadlineNanos = Math.min(deadlineNanos, link.flushLink(nowNanos));
        }
        return deadlineNanos;
    }

    private PeerLink findOrCreateLink(int nodeId) {
        PeerLink link = findLink(nodeId);
        return link != null
                ? link
                : new PeerLink(nodeId, shardIndex, context, loop, () -> disconnectionListener.accept(nodeId));
    }

    private @Nullable PeerLink findLink(int nodeId) {
        int index = Arrays.binarySearch(nodeIds, nodeId);
        return index < 0 ? null : links[index];
    }
}
