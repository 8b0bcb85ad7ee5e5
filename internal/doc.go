// Package internal documents the package groups. Except in test files, a package imports only from its own group
// and from the groups that precede it in this list.
//
//   - base: value types, encodings and buffer pools
//   - platform: scheduler, file system, network and object store
//   - routing: delivery of a request to the leader of its range
//   - storage: logs, tables, manifests, caches and the disk budget
//   - replication: Raft, the replicated state machines and the workers that run them
//   - tiering: upload, compaction, reads and garbage collection of cold data
//   - cluster: membership, ownership and placement
//   - operations: administration, backup, recovery and diagnostics
//   - server: node assembly, listeners and authentication
//   - devtools: simulator, checkers, benchmark and local clusters
package internal
