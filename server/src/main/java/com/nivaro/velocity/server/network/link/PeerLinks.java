package com.nivaro.velocity.server.network.link;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.server.network.NetworkContext;
import com.nivaro.velocity.transport.PacedEventLoop;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One thread's outgoing links to the other nodes of the cluster map. Confined to that thread. */
public final class PeerLinks {
    private final int shardIndex;
    private final NetworkContext context;
    private final PacedEventLoop loop;
    private final IntConsumer disconnectionListener;
    private final ByteWriter discardedOutput = new ByteWriter();
    private int[] nodeIds = {};
    private PeerLink[] links = {};

    /** By link: whether its node and this one hold replicas of the same partition. */
    private boolean[] sharesPartition = {};

    /** The nodes, possibly including this one, that hold a replica of any group. */
    private int[] holderIds = {};

    public PeerLinks(int shardIndex, NetworkContext context, PacedEventLoop loop, IntConsumer disconnectionListener) {
        this.shardIndex = shardIndex;
        this.context = context;
        this.loop = loop;
        this.disconnectionListener = disconnectionListener;
        updateNodes(context.getLayout());
    }

    /** Opens links to new nodes and closes those to removed ones. A node that has been removed keeps none. */
    public void updateNodes(ClusterLayout layout) {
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
        holderIds = layout.streamGroups()
                .mapToObj(layout::getHolders)
                .flatMap(List::stream)
                .mapToInt(NodeAddress::id)
                .distinct()
                .toArray();
        sharesPartition = new boolean[links.length];
        IntStream.range(0, layout.getPartitionCount())
                .filter(partition -> layout.hasReplica(partition, ownId))
                .mapToObj(layout::getHolders)
                .flatMap(List::stream)
                .mapToInt(node -> Arrays.binarySearch(newIds, node.id()))
                .filter(index -> index >= 0)
                .forEach(index -> sharesPartition[index] = true);
    }

    /** What is written for a node outside the map is dropped. */
    public ByteWriter getBuffer(int nodeId) {
        PeerLink link = findLink(nodeId);
        return link == null ? discardedOutput : link.getBuffer();
    }

    public boolean isWritable(int nodeId) {
        PeerLink link = findLink(nodeId);
        return link != null && link.isWritable();
    }

    /** Returns whether this node holds a replica, or a node that holds one has accepted a link that is still open. */
    public boolean reachesReplica() {
        return Arrays.stream(holderIds)
                .anyMatch(nodeId -> nodeId == context.config().nodeId() || isWritable(nodeId));
    }

    /** Sends the buffers of the nodes that share a partition with this one, ahead of {@link #flushLinks}. */
    public void flushReplicationLinks(long nowNanos) {
        for (int index = 0; index < links.length; index++) {
            if (sharesPartition[index] && !links[index].getBuffer().isEmpty()) {
                loop.recordWrites(1);
                links[index].flushLink(nowNanos);
            }
        }
    }

    /** Sends or drops every buffer, and returns the next deadline. */
    public long flushLinks(long nowNanos) {
        return flushLinks(nowNanos, null);
    }

    /** As {@link #flushLinks(long)}, but {@code batcher} decides for the nodes that share no partition with this one. */
    public long flushLinks(long nowNanos, @Nullable PeerBatcher batcher) {
        discardedOutput.clear();
        long deadlineNanos = Long.MAX_VALUE;
        for (int index = 0; index < links.length; index++) {
            PeerLink link = links[index];
            if (batcher == null || sharesPartition[index]) {
                loop.recordWrites(link.getBuffer().isEmpty() ? 0 : 1);
            } else if (batcher.holdFrames(nodeIds[index], link.getBuffer(), nowNanos)) {
                continue;
            }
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
