# Bucket label

## Problem

The start-up check refused only a bucket that does not exist. In a first-use test, one of three nodes was restarted with the endpoint of a second `s3sim`.
`status` said `ok`. That node's uploads passed verification and committed, all hot copies were evicted, and after a change of leader the keys failed with
`object not found`. One wrong flag had moved the only copy of acknowledged data out of the cluster's bucket.

## Options

They were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Compare the nodes' `--s3-*` flags | One bucket can have several URLs, and a rolling restart that changes all nodes ends with equal flags. |
| Require a boot object of another node | Two nodes with the same wrong bucket confirm each other. |
| Only the first node writes a marker with a fixed name | If the bucket is down at `init` and that node is lost, nothing is ever uploaded. |
| Any node stores a label with a random name, and the first one committed to the system range counts | Chosen. It costs one HEAD per process. |

## Details

- A node with a wrong bucket keeps running, as in an outage. Exiting would let one deleted object stop every node that restarts, hot data included.
- Uploads are allowed while the cluster has no label, so they never wait for the system range. That leaves the cluster's first moments with a reachable bucket unprotected.
- A read that finds no object checks the label first, so a wrong bucket is not taken for damage.
- The [confirmation of a restarted disk](../docs/failure-detection.md#restored-disks) does not check the label. A wrong bucket there equals a bucket that has lost its records.

The new task changed the simulated schedule, and `TestInterruptedRestoreBlocksClientsAndCollection` failed. It closed its router from another task, which now ran only after the last
manifest was loaded, so the restore completed. The test now closes the router at once, and requires that a manifest's load was the step that failed.
