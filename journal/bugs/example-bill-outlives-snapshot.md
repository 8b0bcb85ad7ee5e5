# bill.py gave another bill after its snapshot had expired

**Found by** a model-run comparison of the documents.

**How it showed.** The script promised the same bill for every later run. After 90 days it created another snapshot of that name, with the corrections since. The export then refused the old directory, and a new directory gave the other bill.

**Fix.** If the snapshot is gone and the directory has its export, the script bills those files and creates nothing. Each key must be of the given region and month, since the export's manifest does not record its selection.

**Remainder.** With an empty directory, nothing distinguishes an expired snapshot from a first run. The script and the manual say that the export must be kept.

**Test.** The end of `test_tutorial_and_examples_bill_imported_and_live_readings_exactly` in python/tests/test_examples.py.
