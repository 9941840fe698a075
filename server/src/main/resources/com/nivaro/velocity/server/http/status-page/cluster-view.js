const CHART_POINT_COUNT = 60;
const MAX_CURRENT_STALENESS_MILLIS = 2000;
const REPLICA_COUNT = 3;
const USAGE_WARNING_FRACTION = 0.85;

const TRAFFIC_KINDS = [
  {title: "Appends", counterPrefix: "append", rates: []},
  {title: "Reads", counterPrefix: "read", rates: []},
  {title: "Decisions", counterPrefix: "decision", rates: []},
];

function renderCluster(status) {
  const zones = [...Map.groupBy(status.nodes, node => node.zone)].sort(([first], [second]) => first.localeCompare(second));
  getElement("identity").textContent =
    `Cluster ${status.cluster_id.slice(0, 8)} · ${status.nodes.length} nodes · ${status.partitions.length} partitions`
    + ` · schema version ${status.schema_version}${status.pending_schema_version > 0 ? " (pending)" : ""}`
    + ` · seen from ${location.host}`;
  renderList("problems", [...status.problems, ...describeRisk(status)]);
  renderList("moves", describeMoves(status));
  getElement("traffic").replaceChildren(...TRAFFIC_KINDS.map(kind => createTrafficPanel(kind, status.nodes)));
  getElement("zones").replaceChildren(...zones.map(([zone, nodes]) => createZonePanel(zone, nodes, status)));
  renderPartitions(status, zones);
}

function renderList(id, lines) {
  getElement(id).hidden = lines.length === 0;
  getElement(id).replaceChildren(...lines.map(line => createElement("li", "", line)));
}

function describeRisk(status) {
  const exposedCount = status.partitions.filter(partition => partition.owner !== null && partition.replicas.length < REPLICA_COUNT).length;
  return exposedCount === 0 ? [] : [`${exposedCount} of ${status.partitions.length} partitions serve without their third replica.`
    + " Nothing is lost, but they stop if another of their nodes fails or restarts."];
}

function describeMoves(status) {
  const lines = status.moves.map(move => {
    const subject = move.partition === status.metadata_group.partition ? "The metadata group" : `Partition ${move.partition}`;
    return `${subject} is moving from node ${move.from_node_id} to node ${move.to_node_id}`;
  });
  return status.planned_move_count > 0 ? [...lines, `Moves that have not started: ${status.planned_move_count}`] : lines;
}

function createTrafficPanel({title, counterPrefix, rates}, nodes) {
  const listCounters = suffix => nodes.map(node => node.counters[counterPrefix + suffix]).filter(Number.isFinite);
  const formatLatency = suffix => formatDuration(Math.max(...listCounters(suffix)) / 1e6);
  const rate = listCounters("s_per_second").reduce((sum, value) => sum + value, 0);
  rates.push(rate);
  rates.splice(0, rates.length - CHART_POINT_COUNT);
  return createElement("div", "panel",
    createElement("h2", "", title, createElement("span", "muted", "Latency inside the slowest node")),
    createElement("div", "headline",
      createElement("div", "rate", formatCount(rate), createElement("span", "muted", " /s")),
      createFigures({p50: formatLatency("_p50_nanos"), p99: formatLatency("_p99_nanos")})),
    createChart(rates));
}

/** The newest value is at the right edge, and the vertical axis starts at 0. */
function createChart(values) {
  const lastX = CHART_POINT_COUNT - 1;
  const firstX = CHART_POINT_COUNT - values.length;
  const scale = Math.max(1, ...values) * 1.15;
  const points = values.map((value, index) => `${firstX + index},${1 - value / scale}`).join(" ");
  return createSvgElement("svg",
    {class: "chart", viewBox: `0 0 ${lastX} 1`, preserveAspectRatio: "none", role: "img", "aria-label": "Rate of the last minute"},
    createSvgElement("polygon", {points: `${firstX},1 ${points} ${lastX},1`}),
    createSvgElement("polyline", {points}));
}

function createZonePanel(zone, nodes, status) {
  const upCount = nodes.filter(node => node.reachable).length;
  return createElement("div", "panel",
    createElement("h2", "", `Zone ${zone}`, createElement("span", "muted", `${upCount} of ${nodes.length} up`)),
    ...nodes.map(node => createNodeCard(node, status)));
}

function createNodeCard(node, status) {
  const replicas = status.partitions.flatMap(partition => partition.replicas).filter(replica => replica.node === node.id);
  const card = createElement("div", "node", createElement("div", "title",
    createElement("h3", "", `Node ${node.id}`), createElement("span", "muted", node.address), createNodeBadge(node, replicas)));
  card.id = `node-${node.id}`;
  if (!node.reachable) {
    card.append(createElement("p", "error", "This node does not answer. It is stopped or cut off."));
    return card;
  }
  const {counters} = node;
  const usedDiskBytes = counters.wal_disk_bytes + counters.state_disk_bytes;
  card.append(
    createFigures({
      Owns: `${status.partitions.filter(partition => partition.owner === node.id).length} of ${replicas.length}`,
      "Appends/s": formatCount(counters.appends_per_second ?? 0),
      "Append p99": formatDuration(counters.append_p99_nanos / 1e6),
      Lag: formatDuration(Math.max(...replicas.map(replica => replica.staleness_ms ?? Infinity))),
      Keys: formatCount(counters.key_count ?? 0),
    }),
    createUsageBar("Memory", counters.native_memory_bytes, counters.memory_budget_bytes),
    createUsageBar("Disk", usedDiskBytes, usedDiskBytes + counters.free_disk_bytes));
  return card;
}

function createNodeBadge(node, replicas) {
  if (!node.reachable) {
    return createBadge("bad", "Down");
  }
  if (!replicas.every(isReplicaHealthy)) {
    return createBadge("warning", "Degraded");
  }
  return node.state === "active" ? createBadge("good", "Up") : createBadge("info", node.state);
}

function isReplicaHealthy(replica) {
  return !replica.problem && (replica.staleness_ms ?? Infinity) <= MAX_CURRENT_STALENESS_MILLIS;
}

function createUsageBar(name, usedBytes, limitBytes) {
  const fraction = Math.min(1, usedBytes / limitBytes);
  const fill = createElement("div", fraction > USAGE_WARNING_FRACTION ? "bad" : "info");
  fill.style.width = `${100 * fraction}%`;
  return createElement("div", "usage", createElement("span", "", name), createElement("div", "bar", fill),
    createElement("span", "", `${formatBytes(usedBytes)} of ${formatBytes(limitBytes)}`));
}

function renderPartitions(status, zones) {
  const table = getElement("partitions");
  const headings = ["Partition", "Epoch", "Offset", ...zones.map(([zone]) => `Zone ${zone}: replica and lag`)];
  table.tHead.replaceChildren(createElement("tr", "", ...headings.map(text => createElement("th", "", text))));
  table.tBodies[0].replaceChildren(
    ...status.partitions.map(partition => createPartitionRow(String(partition.partition), partition, zones)),
    createPartitionRow("Metadata", status.metadata_group, zones));
}

function createPartitionRow(name, partition, zones) {
  const owner = partition.replicas.find(replica => replica.node === partition.owner);
  const replicaCells = zones.map(([, nodes]) => {
    const replicas = partition.replicas.filter(replica => nodes.some(node => node.id === replica.node));
    const labels = replicas.map(replica => createReplicaLabel(replica, replica === owner));
    return createElement("td", "", ...(labels.length > 0 ? labels : [createBadge("bad", "Unreachable")]));
  });
  return createElement("tr", "", createElement("th", "", name), createElement("td", "", formatCount(partition.epoch)),
    createElement("td", "", owner ? formatCount(owner.offset) : createBadge("bad", "No owner")), ...replicaCells);
}

function createReplicaLabel(replica, isOwner) {
  const healthyTone = isOwner ? "info" : "";
  return createElement("div", "replica",
    createBadge(isReplicaHealthy(replica) ? healthyTone : "warning", `Node ${replica.node} ${replica.role}`),
    createElement("span", "muted", formatDuration(replica.staleness_ms)));
}
