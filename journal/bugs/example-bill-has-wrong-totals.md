# bill.py omitted imported history, and rounded each reading

**Found by** a model-run test of a utility's billing.

**How it showed.** A month of imported and live readings billed 100 of 3,100 Wh. 30 readings of 17.4 Wh billed 510.

**Cause.** The manual's import wrote `h/20270109...`, and the examples used `h/2027-01-09T...`. The tutorial's values were bare numbers, and the examples' JSON. The sum cast each reading to BIGINT.

**Fix.** The tutorial, the manual and both examples use `h/20270131130000` and `{"wh":17.2}`. The sum is decimal. A key or value of another format, and a month without readings, are errors.

**Cost.** Readings that the earlier ingest.py stored are reported, and must be stored again, and their old keys deleted.

**Test.** `test_tutorial_and_examples_bill_imported_and_live_readings_exactly` in python/tests/test_examples.py runs the tutorial's own commands.
