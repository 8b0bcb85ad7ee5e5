# The sink accepted a version that no record could change

**Found by** a model-run check that followed the manual with mistaken settings. No release had it.

**Cause.** With `if_newer: 9` and a value that starts with `{"time":"`, all versions are equal. The sink lets the later of two equal versions win, so late reports replaced newer states in silence.

**Fix.** The sink refuses such a setting at its start. A version that ends inside the time cannot be told from an intended one, such as a day.

**Test.** `TestInvalidConfigNamesTheSetting`.
