# A second restart by SIGTERM discarded the record of a clean shutdown

**Found by** a model-run check of disk faults.

**How it showed.** All nodes stopped cleanly and rebooted. Two started without the bucket and were restarted, as after correcting an endpoint. With the bucket back, they waited for the third node.

**Cause.** A stop object confirmed only the next boot number, and a boot that was never confirmed writes none.

**Fix.** A clean exit marks its boot as unused if no replica was confirmed, and forbids any later confirmation. A stop object confirms the first boot after any number of unused ones.

**Wrong guess.** That a boot is unused if no peer has confirmed it. The two nodes confirm each other, which suffices for no range. The mark cannot be set at the start either, since voters confirm single ranges while the node as a whole is unconfirmed.

**Cost.** One checkpoint write at such an exit.

**Test.** `TestUnconfirmedBootKeepsRecordOfCleanShutdown` in internal/server/node.
