# An inline command of 16 KiB took 70 MiB

Found by a model-run check of the limits.

**Symptom.** 40 connections without credentials took a node with a limit of 512 MiB to 1,442 MiB.

**Cause.** redcon allocates the rest of the line for each argument, and the session kept the last arguments until it closed.

**Fix.** Arguments alias the read buffer, and the session drops them before it waits for input. The same load peaks at 64 MiB.

**Rejected.** A limit on inline arguments would refuse valid commands.

**Cost.** None known.

**Test.** `TestInlineCommandAllocatesInProportionToItsSize`.
