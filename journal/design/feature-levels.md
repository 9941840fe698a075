# Feature levels

## Problem

In 0.1.0 every protocol and format demanded an equal version, so each change to one needed a stop of all nodes. A card network cannot stop.
A rolling upgrade must also be reversible, because a defect of the new release often shows only under real traffic.

## Options

The first two were rejected by reasoning. They were not built, and nothing here was measured.

| Option | Result |
|---|---|
| Each pair of nodes negotiates a version | It covers messages, but not log entries and files, which outlive a connection and reach nodes that the writer never spoke to. |
| One commit raises the level, once every node reports support | Nodes learn of the commit at different times. A follower can store a log entry of the new level while its own metadata still permits a rollback. A node can also be rolled back between its last report and the commit. |
| **Two commits: the level is first required, and then active** | Chosen. The second commit waits until every node reports that it has stored the first, and a node that has stored it starts no older build. |

`MetadataServiceTest` checks on every committed state, under crashes and lost messages, that no node's disk requires less than the active level.
It also rolls a node back inside the window of the second row.

## Decisions

- The operator's command is repeated until the level is active, and the leader keeps no timer for it. An interrupted finalization leaves a
  state in which everything works at the old level.
- Finalization needs every node, because a node that is down may come back with any build.
- The handshake compares only the required level with each node's range, also [at its lower end](minimum-feature-level.md). A node with outdated metadata must be able to connect to a newer one to learn the level.
- The supported range is a parameter of the node (`NodeEnvironment`) and not a setting, so that tests mix ranges and operators cannot.

## Adding a level

Raise `FeatureRange.CURRENT_BUILD`, add a constant of `Feature` per behaviour, make the readers accept both forms, and let each writer ask `FeatureGate.isActive`. Apply never asks it: replicas
learn of a level at different offsets, so the owner chooses the command and the log records that choice.
