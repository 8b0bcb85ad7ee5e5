# Incomplete backups, expiry and copies on the nodes

## Ranges without a quorum

One such range made `backup create` wait for ever. A timeout alone cannot tell it from a slow upload, so a range whose call times out is probed with a ReadIndex.
If it answers, the call is repeated with twice the timeout: each repeat seals a new generation, so a fixed timeout below the upload's duration would never succeed.

## Expiry

Backups share objects, and a running backup relies on objects that no summary names yet.

| Option | Result |
|---|---|
| A lock with a lease | Depends on clocks, and a paused process outlives its lease. |
| Delete only objects that an older backup names and the newest does not | Needs no lock while "unreferenced" is permanent, which `recover span` ends. Never frees what an interrupted backup copied. |
| Each side writes a file, then lists the other's (chosen) | No clock. Deleting a marker cancels its backup, which checks it after writing the summary. |

A first design had a cancelled backup delete its own summary. An expiry could have counted that backup and deleted all others, so it now only fails,
and expiry checks that every kept backup has its objects. `backup create` deletes nothing, so its credentials need no such right.

## Copies on the nodes

Sending the command's endpoint and keys to the nodes would reach any location, but it puts secrets on the wire and lets a request point a node's role at any server.
Nodes therefore get only a bucket and directory. A bucket of that name may exist on their server and not be the location, so they first look for the backup's marker, whose name is random.
Every failure falls back to the command's path, which already tells damage from an outage. With a reachable location the test counts no object through the command; the gain in time on separate machines is not measured.
