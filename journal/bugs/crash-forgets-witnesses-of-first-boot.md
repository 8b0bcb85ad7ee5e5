# A crash made a node forget the witnesses of its first boot

**Found by** simulator seed 424 at `e5fd982a`.

**How it showed.** Two of three voters elected no leader after the third had retired. One of them had only crashed, but abstained as if that third voter had never seen it.

**Cause.** That node had lost power after it joined and before it saved a boot. Its next start was boot 1 without being new, so it marked a possible move with the number 1, and all peers became witnesses.
The [upgrade](upgrade-assumes-witness-of-move.md) takes a mark of 1 for an assumption of release 0.3, and raises it to 2 at every start. So boot 2 needed new witnesses. The disk errors of the seed played no part.

**Fix.** Release 0.3 made its assumption in boot 2 or later, so a mark that boot 2 inherits is real. If boot 2 follows a crash, it raises the witnesses' numbers with the mark. After a power loss it needs new witnesses anyway.
A new field would have changed the format of 0.3, and a placeholder boot the meaning of the machine's record.

**Test.** `TestCrashKeepsWitnessesOfFirstBoot` in internal/replication/peer.
