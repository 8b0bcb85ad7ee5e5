# Import read the end of an interval as a zone

**Found by** a model-run test of a utility's billing.

**How it showed.** With times such as `31.01.2027 23:30-24:00`, 24 of 48 readings of January 31 were stored in February, with exit code 0.

**Cause.** Go's `time.Parse` accepts any offset up to 24:00.

**Fix.** An offset must be from -12:00 to +14:00. A negative one after a time without seconds is refused, unless the text is in ISO 8601 form and some zone has that offset.

**Rejected.** Only the bounds: a file with the morning's intervals passes them. Refusing `2027-01-31T04:00-05:00` too: ISO 8601 defines it as a time with an offset, and Java writes it.

**Cost.** `2027-01-31 04:00-05:00` needs seconds or a `T`.

**Test.** `TestTimeFilterGuessesNoOrder` in internal/base/rowtemplate.
