# An import stored an unclosed placeholder as text

Found by a model-run test on real processes.

**Symptom.** With `--value-template '{"wh":{{wh|number},"m":{{meter}}}'`, every value held the text `{{wh|number}`, and the command exited with 0. A corrected import then changed nothing, since the keys existed.

**Cause.** Whatever did not match a placeholder was a literal.

**Fix.** `{{` before a letter, digit or underscore is refused unless it starts a placeholder. No JSON syntax has that.

**Test.** A case of the invalid inputs in `importfile/reader_test.go`.
