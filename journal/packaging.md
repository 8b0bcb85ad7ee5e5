# Format versions, readiness and packaging

## An unknown version is not corruption

Every decoder reported an unknown version as `codec.ErrCorrupt`. A node answers corruption by setting its files aside and joining as a new node,
so a downgrade would have discarded one disk after the other. Unknown versions are now `version.UnsupportedError`, and the node exits.

Stored formats compare the version after a checksum has passed, so a flipped bit is still corruption. Two exceptions: the name of a log's bounds file,
and network frames, whose checksum another release may place elsewhere. Two existing tests expected `ErrCorrupt` for a wrong version and failed when this landed.

Options for the exchange between nodes: a handshake for each connection, or the version byte that each frame already has plus a field in the join request.
The second needs no new state and also covers a member that is upgraded in place. No release reads two versions yet, so nothing is negotiated.

The test builds real binaries with `go build -overlay`, one for each changed constant. It took 86 s on a shared machine, so it is behind `-full` and in CI.

## Readiness

`/readyz` was 200 as soon as the disk was confirmed. An orchestrator then stops the next node while the first still lacks entries, and the ranges have
no majority until it has caught up. Waiting for no lag at all does not end under load, since some range always has an append in flight.
The node asks each leader once for its applied indexes and is ready when it has reached those.

## Draining gRPC

`Drain` waited until no unary call had run for 50 ms, because `GracefulStop` never returns while a router's stream is open. The rolling restart test passed alone,
and failed in the whole suite on two cores: a starved client sent a call before it had read the `GOAWAY`, and the process ended under it.
`Drain` now ends the streams and waits for `GracefulStop`, which waits for each client's acknowledgement. A test with a 500 ms read delay fails on the old code.

## The fixture

A zip file of a killed three-node cluster with its expected contents inside, 176 KB. The expected values are stored and not recomputed, so that a change
to the test's generator cannot change an old fixture. It reopens on the ports on which it was written: on other ports, its nodes would first dial the old ones, which another test may own.

## Kubernetes

No container engine or kubelet was available. The manifest went through a real kube-apiserver and StatefulSet controller. The resulting pods' arguments and
variables were run with `chroot` in the image's files, as user 65532, in three network namespaces with a hosts file for DNS.
`init` with the node's certificate formed the cluster. Under `bench meters --rate 2000`, each pod was stopped and started on a new IP address:
0 errors, 0 wrong answers, longest put 1.9 s on an overloaded machine. Each took 5.5 s to become ready, probably because Go caches the hosts file for 5 s.

## What has been run

| Part | Run | Not run |
|---|---|---|
| Archive, `go install`, the client in another module | `.ci/install`, on amd64, with a local git URL | The arm64 binary; installation from the public URL |
| Rolling restart | `go test ./test -run RollingRestart`: the Go client, grpc-go and go-redis under load, with both ways of waiting | Other client libraries |
| systemd unit | `systemd-analyze verify` (252), and its command and `node.yaml` as a plain process | The unit under systemd, and so its sandbox options |
| Dockerfile | Built by Buildah 1.28, with a local Go 1.26 image in place of `golang:1.26` | Docker; that base image |
| StatefulSet | kube-apiserver 1.34 accepts it under the `restricted` pod security level, and its controller creates the pods. Their arguments and variables, run from the image's files in one network namespace each, formed a cluster and survived a restart on new IP addresses under load, without an error. | A kubelet, so probes, volumes, cluster DNS and the services' routing |
