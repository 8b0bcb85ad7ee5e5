# Import took a first row for the header

**Found by** a model-run check, from reading. Release 0.5 has no columns by position.

**How it showed.** With templates that use only positions, a file that starts with `MAC003,Jan 31 2025 00:30,` lost that row, which no count included.

**Cause.** The first line was the header if none of its fields starts with a digit. A meter's name, a month's name and a blank value do not.

**Fix.** A first line that has a digit anywhere and makes a valid row is in doubt, and the command asks for `--no-header`. Validity alone cannot decide, since templates without filters accept any header.

**Tests.** `TestTablesOfAnyShapeGiveTheirRows` in internal/operations/importfile.
