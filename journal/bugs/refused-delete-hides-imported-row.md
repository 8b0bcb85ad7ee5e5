# A refused delete hid an imported row

Found by a model-run test, on real processes.

**Symptom.** Under an open import, `delete --if-present` of an absent key failed its condition. The key's imported row was never readable, and the feed had a delete.

**Cause.** A Redis `DEL` is a delete if present, and an import must honour it even if it counts 0. The leader could not tell it from a conditional delete, and logged a tombstone for both. The simulator's feed check had been relaxed to allow that.

**Fix.** The Redis server marks its delete, and only that leaves a tombstone. Until finalization both still do, since a node of 0.4 marks nothing, and a revived key is worse. The feed check now allows the tombstone only for a marked delete.

**Test.** `TestRefusedDeleteHidesNoImportedRow` and `TestImportHonoursDeletionsSinceItBegan` in internal/tiering.

**Cost.** A new condition in the client protocol, which is sent only to nodes that offer it.
