# Missing objects and damaged backups

## Problem

Three accidents destroyed a last copy while every command exited with 0:

- An object vanished while all replicas held its data. The collector listed the bucket every hour, but compared only in one direction, and eviction then dropped the copies.
- A backup reused an earlier backup's object by name and size, flipped bit included.
- Two clusters shared a backup location, and `restore` loaded the other cluster's backup because it was newer.

## Missing objects

| Option | Requests | Outcome |
|---|---|---|
| Mark each reference that the cycle's listing shows | None | Chosen. The index grew from 16 to 24 bytes a reference, for the object's size. |
| A HEAD before each eviction | About one per object and node | Chosen too, for losses between cycles. |
| Scrub every object that has a hot copy | A GET of all uploaded bytes | Not built, so a flipped bit still needs `verify`. |

Eviction under disk pressure is not held. A follower that is behind has an old manifest, whose objects are rightly gone, and if its disk is full it needs that eviction to catch up.

The existing repair stored one object per reference, which for an object of thousands of ranges is far above G6's 10 PUT/s. Repairs now share objects, as uploads do.

A wrong guess: the synthetic manifests of the scale tests claimed generation 1, so the collector "rebuilt" their 501 objects from an empty hot tier. A reference without hot copies must have `OldestGeneration` 0, as restored ones do.

## Backups

A stored checksum header does not show rot, so `backup create` reads what it reuses. That makes an incremental backup read as much as `backup verify`; `--trust-stored-objects` keeps the old cost.

Refusing a second cluster at `backup create` was rejected, since a restored cluster has a new ID and its scheduled backups would have started to fail. The reader refuses to guess instead.
