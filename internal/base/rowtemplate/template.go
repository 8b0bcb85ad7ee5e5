// Package rowtemplate builds keys and values from the columns of a record, with templates such as m/{{meter|pad 8}}.
// docs/import.md describes their syntax.
package rowtemplate

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

var placeholderPattern = regexp.MustCompile(`\{\{([^{}]+)\}\}`)

// unclosedPattern matches the start of a placeholder, but no JSON syntax.
var unclosedPattern = regexp.MustCompile(`\{\{[\pL\d_#][^{}]*`)

// Options apply to all templates of a Set.
type Options struct {
	// ExternalColumns are set only by Record.SetField, never by Record.ReadJSON.
	ExternalColumns []string
	// RequiresStrings makes Record.ReadJSON refuse a column that is not a JSON string.
	RequiresStrings bool
	// TimeZone is that of the times that have no offset. If it is nil, they are not converted.
	TimeZone *time.Location
}

// Set holds the templates that are applied to one kind of record. It is thread-safe after its last ParseTemplate.
type Set struct {
	options Options
	columns []string
}

// NewSet returns a set without templates.
func NewSet(options Options) *Set { return &Set{options: options} }

// GetColumns returns the columns that the templates name, in the order of their indexes.
func (s *Set) GetColumns() []string { return s.columns }

// FindColumn returns the index of a column, or -1 if no template names it.
func (s *Set) FindColumn(name string) int { return slices.Index(s.columns, name) }

func (s *Set) addColumn(name string) (columnIndex int) {
	if !slices.Contains(s.columns, name) {
		s.columns = append(s.columns, name)
	}
	return s.FindColumn(name)
}

// placeholder is a column with its filters, and the literal text before it.
type placeholder struct {
	prefix      string
	columnIndex int
	filters     []filter
}

// Template is immutable.
type Template struct {
	placeholders []placeholder
	suffix       string
	columns      []string
}

// ParseTemplate adds the columns of text to the set. It must precede NewRecord.
func (s *Set) ParseTemplate(text string) (*Template, error) {
	template := &Template{}
	offset := 0
	for _, match := range placeholderPattern.FindAllStringSubmatchIndex(text, -1) {
		terms := strings.Split(text[match[2]:match[3]], "|")
		next := placeholder{prefix: text[offset:match[0]], columnIndex: s.addColumn(strings.TrimSpace(terms[0]))}
		for _, term := range terms[1:] {
			parsed, err := s.parseFilter(term)
			if err != nil {
				return nil, err
			}
			next.filters = append(next.filters, parsed)
		}
		template.placeholders = append(template.placeholders, next)
		template.columns = append(template.columns, s.columns[next.columnIndex])
		offset = match[1]
	}
	if unclosed := unclosedPattern.FindString(placeholderPattern.ReplaceAllString(text, " ")); unclosed != "" {
		return nil, fmt.Errorf("template %.200q has the unclosed placeholder %.80q, expected }} at its end", text, unclosed)
	}
	template.suffix = text[offset:]
	return template, nil
}

// GetColumns returns the columns that the template names. It is empty for a constant text.
func (t *Template) GetColumns() []string { return t.columns }

// AppendText appends the template's text for record to output. An error names the column and the cause.
func (t *Template) AppendText(output []byte, record *Record) (_ []byte, err error) {
	for index := range t.placeholders {
		next := &t.placeholders[index]
		output = append(output, next.prefix...)
		start := len(output)
		output, err = record.appendField(output, next.columnIndex)
		if err != nil {
			return nil, err
		}
		for _, applyFilter := range next.filters {
			output, err = applyFilter(output, start, record)
			if err != nil {
				return nil, fmt.Errorf("column %q: %w", record.set.columns[next.columnIndex], err)
			}
		}
	}
	return append(output, t.suffix...), nil
}
