# Import trimmed CSV values, and refused a quote within a field

**Found by** model-run tests of ordinary files.

**How it showed.** Under the header `key,value,"energy, Wh"`, the value `   17` was stored as `17`. A field such as `3/4" inlet`, or JSON between tabs, was refused.

**Cause.** Any delimiter with a space after it in the raw header line turned on `TrimLeadingSpace` of `encoding/csv`, which also refuses such quotes.

**Fix.** A parser of import's own replaces that package and the filter that protected CRLF from it. Leading spaces, and no tabs, are padding only if every delimiter of the header has one after it.
A quote is data unless it starts a field. A space before an opening quote in a file without padding, and a CR without an LF outside quotes, are errors, since readers disagree on them.

**Rejected.** `LazyQuotes` joins rows after an unbalanced quote.

**Cost.** None measured: 5 million rows take 2.4 to 2.9 s with either parser.

**Tests.** `TestCSVKeepsTheBytesOfFields` and `TestBadInputNamesLineAndCause` in internal/operations/importfile.
