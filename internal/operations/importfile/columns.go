package importfile

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"

	"github.com/curlew-grid/tierkv/internal/base/rowtemplate"
)

// errAmbiguous marks a header that is found, but has a column twice.
var errAmbiguous = errors.New("the columns are ambiguous")

// numberedColumnPattern matches #4, the fourth column, and Usage#2, the second one of that name.
var numberedColumnPattern = regexp.MustCompile(`^(.*?)\s*#([1-9]\d{0,5})$`)

// fileColumn is a column that the templates take from a file.
type fileColumn struct {
	name        string
	columnIndex int
	// number is zero unless name matches numberedColumnPattern.
	baseName string
	number   int
}

func parseFileColumn(name string, columnIndex int) fileColumn {
	column := fileColumn{name: name, columnIndex: columnIndex}
	if match := numberedColumnPattern.FindStringSubmatch(name); match != nil {
		column.baseName = match[1]
		column.number, _ = strconv.Atoi(match[2]) // The pattern has validated it.
	}
	return column
}

// String returns the name, for messages.
func (c fileColumn) String() string { return c.name }

func (c fileColumn) isPosition() bool { return c.number > 0 && c.baseName == "" }

// columnSource connects a field of a file's records with a column of the templates.
type columnSource struct {
	columnIndex, fieldIndex int
	isHex                   bool
}

func (s columnSource) setField(record *rowtemplate.Record, text []byte) error {
	return record.SetEncodedField(s.columnIndex, text, s.isHex)
}

func (c fileColumn) listMatches(names []string, name string) (sources []columnSource) {
	for fieldIndex, candidate := range names {
		if isMatch, isHex := rowtemplate.MatchColumn([]byte(candidate), name); isMatch {
			sources = append(sources, columnSource{columnIndex: c.columnIndex, fieldIndex: fieldIndex, isHex: isHex})
		}
	}
	return sources
}

// listSources prefers a field whose name is the whole text, such as "Meter #1", to a numbered one.
func (c fileColumn) listSources(names []string) []columnSource {
	if sources := c.listMatches(names, c.name); len(sources) > 0 || c.number == 0 {
		return sources
	}
	if c.isPosition() && c.number <= len(names) {
		return []columnSource{{columnIndex: c.columnIndex, fieldIndex: c.number - 1}}
	}
	if sources := c.listMatches(names, c.baseName); c.number <= len(sources) {
		return sources[c.number-1 : c.number]
	}
	return nil
}

// findColumns returns the source of each of columns, among the fields with the given names.
func findColumns(names []string, columns []fileColumn) (sources []columnSource, ambiguity error) {
	for _, column := range columns {
		found := column.listSources(names)
		if len(found) == 0 {
			return nil, fmt.Errorf("the columns %.60q lack %q", names[:min(len(names), 20)], column.name)
		}
		if len(found) > 1 {
			first, second := found[0].fieldIndex, found[1].fieldIndex
			ambiguity = fmt.Errorf("%w: both %q and %q supply %q; select one by its position, as {{#%d}} or {{#%d}}",
				errAmbiguous, names[first], names[second], column.name, first+1, second+1)
		}
		sources = append(sources, found[0])
	}
	return sources, ambiguity
}
