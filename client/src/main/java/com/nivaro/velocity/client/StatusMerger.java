package com.nivaro.velocity.client;

import com.nivaro.velocity.client.admin.BackupProblems;
import com.nivaro.velocity.client.admin.ClockProblems;
import com.nivaro.velocity.client.admin.MoveProblems;
import com.nivaro.velocity.client.admin.NodeConditions;
import com.nivaro.velocity.client.admin.OperatorCalls;
import com.nivaro.velocity.client.admin.SchemaProblems;
import com.nivaro.velocity.client.admin.SecurityProblems;
import com.nivaro.velocity.client.internal.call.Call;
import com.nivaro.velocity.client.internal.call.FutureResults;
import com.nivaro.velocity.client.internal.codec.ClusterMetadata;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.ShardStatus;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Merges the answers of all shards into a {@link ClusterStatus}. */
final class StatusMerger {
    private static final String OWNER_ROLE = "owner";

    private final ClusterMetadata cluster;
    private final ClusterLayout layout;
    private final List<ClusterStatus.Node> nodes = new ArrayList<>();
    private final Map<Integer, List<ClusterStatus.Replica>> replicasByPartition = new HashMap<>();
    private final List<String> problems = new ArrayList<>();

    StatusMerger(ClusterMetadata cluster, ClusterLayout layout) {
        this.layout = layout;
        this.cluster = cluster;
    }

    static CompletableFuture<ClusterStatus> requestStatus(Call call) {
        Map<NodeAddress, CompletableFuture<List<ShardStatus>>> answers = new LinkedHashMap<>();
        ClusterLayout layout = call.cluster().getLayout();
        layout.getNodes().forEach(node -> answers.put(node, OperatorCalls.getShardStatuses(call, node.id())));
        return FutureResults.whenAllDone(answers.values(), () -> {
            StatusMerger merger = new StatusMerger(call.cluster(), layout);
            List<VelocityException> denials = new ArrayList<>();
            answers.forEach((node, answer) -> {
                try {
                    merger.addNode(node, FutureResults.getResult(answer));
                } catch (VelocityException exception) {
                    merger.addUnreachableNode(node, String.valueOf(exception.getMessage()));
                    if (exception.getCode() == ErrorCode.FORBIDDEN
                            || exception.getCode() == ErrorCode.UNAUTHENTICATED) {
                        denials.add(exception);
                    }
                }
            });
            // A caller that was denied access has learnt nothing, so the nodes must not be shown as down.
            if (!denials.isEmpty() && merger.nodes.stream().noneMatch(ClusterStatus.Node::reachable)) {
                throw denials.get(0);
            }
            return merger.createStatus();
        });
    }

    void addNode(NodeAddress node, List<ShardStatus> shards) {
        Map<String, Long> counters = new TreeMap<>();
        Map<String, Set<Integer>> partitionsByProblem = new TreeMap<>();
        for (ShardStatus shard : shards) {
            shard.counters().forEach((name, value) -> counters.merge(name, value, Long::sum));
            for (ShardStatus.Replica replica : shard.replicas()) {
                replicasByPartition
                        .computeIfAbsent(replica.partition(), partition -> new ArrayList<>())
                        .add(new ClusterStatus.Replica(
                                node.id(),
                                replica.role(),
                                replica.epoch(),
                                replica.offset(),
                                replica.stalenessMillis(),
                                replica.problem()));
                if (replica.problem().isEmpty()) {
                    continue;
                }
                if (replica.partition() == ClusterLayout.METADATA_PARTITION) {
                    problems.add("node %s, metadata group: %s".formatted(node.id(), replica.problem()));
                } else {
                    partitionsByProblem
                            .computeIfAbsent(replica.problem(), problem -> new TreeSet<>())
                            .add(replica.partition());
                }
            }
        }
        partitionsByProblem.forEach((problem, partitions) ->
                problems.add("node %s, partitions %s: %s".formatted(node.id(), partitions, problem)));
        problems.addAll(SecurityProblems.listProblems(node.id(), counters));
        problems.addAll(MoveProblems.listProblems(counters));
        nodes.add(describeNode(node, true, Collections.unmodifiableMap(counters)));
    }

    void addUnreachableNode(NodeAddress node, String problem) {
        nodes.add(describeNode(node, false, Map.of()));
        problems.add(problem);
    }

    ClusterStatus createStatus() {
        List<ClusterStatus.Partition> partitions = IntStream.range(0, layout.getPartitionCount())
                .mapToObj(this::describePartition)
                .toList();
        List<Integer> unowned = partitions.stream()
                .filter(partition -> partition.ownerNodeId() == NodeAddress.NO_NODE)
                .map(ClusterStatus.Partition::partition)
                .toList();
        if (!unowned.isEmpty()) {
            problems.add("partitions %s have no reachable owner".formatted(unowned));
        }
        if (problems.stream().allMatch(problem -> problem.contains(": " + ShardStatus.MOVE_PROGRESS_PREFIX))) {
            nodes.forEach(this::addReadinessProblem);
        }
        List<Map<String, Long>> nodeCounters =
                nodes.stream().map(ClusterStatus.Node::counters).toList();
        problems.addAll(SchemaProblems.listProblems(nodeCounters));
        problems.addAll(ClockProblems.listProblems(nodeCounters));
        problems.addAll(BackupProblems.listProblems(nodeCounters));
        Map<Integer, Map<String, Long>> countersByNodeId = new TreeMap<>();
        nodes.forEach(node -> countersByNodeId.put(node.id(), node.counters()));
        nodes.forEach(node -> problems.addAll(new NodeConditions(node.id(), node.counters()).listGivenUpProblems()));
        problems.addAll(SecurityProblems.compareCredentials(countersByNodeId));
        problems.addAll(new StopSafety(layout, describeCluster(partitions)).listNodeProblems());
        return describeCluster(partitions);
    }

    private ClusterStatus describeCluster(List<ClusterStatus.Partition> partitions) {
        return new ClusterStatus(
                cluster.getClusterId(),
                cluster.getSchema().version(),
                layout.getVersion(),
                List.copyOf(nodes),
                partitions,
                describePartition(ClusterLayout.METADATA_PARTITION),
                listMoves(),
                nodes.stream()
                        .mapToLong(node -> node.counters().getOrDefault("planned_move_count", 0L))
                        .max()
                        .orElse(0),
                List.copyOf(problems));
    }

    /** Names what would turn the stop of another zone into an outage. Any other problem can cause these too. */
    private void addReadinessProblem(ClusterStatus.Node node) {
        List<String> laggingGroups = layout.streamGroups()
                .filter(group -> layout.hasReplica(group, node.id())
                        && !describePartition(group).canRelyOnReplica(node.id()))
                .mapToObj(StopSafety::formatGroup)
                .toList();
        if (!laggingGroups.isEmpty()) {
            problems.add("node %s, partitions %s: the replica is not current yet".formatted(node.id(), laggingGroups));
        } else if (node.counters().getOrDefault("is_unready", 0L) > 0) {
            problems.add("node %s is not ready yet".formatted(node.id()));
        }
    }

    /** A replica that calls itself the owner in an earlier epoch than another's has been deposed. */
    private ClusterStatus.Partition describePartition(int partition) {
        List<ClusterStatus.Replica> replicas = List.copyOf(replicasByPartition.getOrDefault(partition, List.of()));
        long epoch =
                replicas.stream().mapToLong(ClusterStatus.Replica::epoch).max().orElse(0);
        int ownerNodeId = replicas.stream()
                .filter(replica -> replica.epoch() == epoch && replica.role().equals(OWNER_ROLE))
                .mapToInt(ClusterStatus.Replica::nodeId)
                .findFirst()
                .orElse(NodeAddress.NO_NODE);
        return new ClusterStatus.Partition(partition, ownerNodeId, epoch, replicas);
    }

    private List<ClusterStatus.Move> listMoves() {
        List<ClusterStatus.Move> moves = new ArrayList<>();
        layout.streamGroups().forEach(partition -> {
            for (int zoneIndex = 0; zoneIndex < ClusterLayout.ZONE_COUNT; zoneIndex++) {
                int fromNodeId = layout.getReplicas(partition).get(zoneIndex).id();
                int toNodeId =
                        layout.getTargetReplicas(partition).get(zoneIndex).id();
                if (fromNodeId != toNodeId) {
                    moves.add(new ClusterStatus.Move(partition, fromNodeId, toNodeId));
                }
            }
        });
        return List.copyOf(moves);
    }

    private ClusterStatus.Node describeNode(NodeAddress node, boolean reachable, Map<String, Long> counters) {
        return new ClusterStatus.Node(
                node.id(),
                node.zone(),
                node.host() + ":" + node.port(),
                layout.getNodeState(node.id()),
                reachable,
                counters);
    }
}
