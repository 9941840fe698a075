# A production node: copy this file to /etc/velocity/node.yaml (docs/operate/installation.md).
# docs/reference/configuration.md lists every key. Paths are relative to this file.

# The same on every node, and fixed for the life of the cluster. Generate it with uuidgen.
cluster_id: REPLACE-WITH-A-UUID

# This node's id in `nodes`. It is the only line that differs between the nodes.
node_id: 1

# Every node of a new cluster, in exactly three zones. Clients and other nodes connect to `address`,
# so each node's certificate must name that host.
nodes:
  - {id: 1, zone: a, address: "10.0.1.5:7400"}
  - {id: 2, zone: b, address: "10.0.2.5:7400"}
  - {id: 3, zone: c, address: "10.0.3.5:7400"}

# Fixed for the life of the cluster. Choose it for the largest cluster that you expect: a multiple of
# 3 x shard_count x nodes per zone. With 48, a cluster of 4 shards per node grows to 12 nodes with an
# owner on every shard, and to 48 nodes with an owner on every node. A cluster that will not grow needs less CPU with
# 3 x shard_count (docs/operate/capacity.md#partitions).
partition_count: 48

# The streams, aggregates and decisions that the cluster starts with (docs/reference/schema.md).
schema: schema.yaml

# A local SSD. The systemd unit allows writes only under /var/lib/velocity and /var/log/velocity.
data_directory: /var/lib/velocity/data

# The HTTP API. Without this line it listens only on 127.0.0.1.
http_address: 0.0.0.0:7401

# TLS for both ports, and mutual TLS between nodes. Changed files are adopted without a restart.
tls:
  certificate: node.pem
  key: node-key.pem
  ca: ca.pem

# Hashes and roles of the callers' credentials; edit it with `velocity credential`. Adopted without a restart.
credentials_file: credentials

# Keys the hashes of sensitive fields. The same on every node, and it can never change.
# It is in no backup: store a copy separately.
secret_file: cluster-secret

# Admin actions and refused requests, as JSON Lines. The node rotates the file.
audit_log: /var/log/velocity/audit.jsonl

# Off-heap memory for windows, recent records, dictionaries and filters; the default is 5/8 of the memory that the JVM heap leaves.
# The JVM heap (3 GiB) comes on top. Give all nodes the same budget.
#memory_budget: 16GiB

# The part of it that the filters of stored records may take; the default is half. Less costs disk reads.
#filter_budget: 8GiB

# Threads that own partitions; the default is five eighths of the CPUs.
#shard_count: 4

# Shortens the latency tail. Turn it on when the node has the machine to itself, with more CPUs than shard_count.
#pin_threads: true

# How much log is kept for a node that lags. Beyond it, that node copies checkpoints.
#wal_size_limit: 8GiB
