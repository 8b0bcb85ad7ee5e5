// Package rowtemplate builds keys and values from the columns of a record, with templates such as m/{{meter|pad 8}}.
// docs/import.md describes their syntax.
package rowtemplate

import (
	"bytes"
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
	// ReportsRepeatedTimes leaves a local time that has two instants to the caller, who must check
	// Record.GetRepeatedTimes for each record. Otherwise such a time is an error.
	ReportsRepeatedTimes bool
}

// Set holds the templates that are applied to one kind of record. It is thread-safe after its last ParseTemplate.
type Set struct {
	options Options
	columns []string
	// zoneUserCount filters have a state in each Record.
	zoneUserCount int
}

// NewSet returns a set without templates.
func NewSet(options Options) *Set { return &Set{options: options} }

// GetColumns returns the columns that the templates name, in the order of their indexes.
func (s *Set) GetColumns() []string { return s.columns }

// FindColumn returns the index of a column, or -1 if no template names it.
func (s *Set) FindColumn(name string) int { return slices.Index(s.columns, name) }

func (s *Set) addColumn(name string, template *Template) (columnIndex int) {
	template.columns = append(template.columns, name)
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
	// With hasDefault, a blank, null or missing field gives defaultText, which passes only defaultFilters.
	hasDefault     bool
	defaultText    string
	defaultFilters []filter
}

// Template builds one text from a record.
type Template struct {
	placeholders                 []placeholder
	suffix                       string
	columns                      []string
	hasTimeFilter, refusesBlanks bool
}

// ParseTemplate adds the columns of text to the set. It must precede NewRecord.
func (s *Set) ParseTemplate(text string) (*Template, error) {
	template := &Template{}
	offset := 0
	for _, match := range placeholderPattern.FindAllStringSubmatchIndex(text, -1) {
		next, err := s.parsePlaceholder(text[match[2]:match[3]], template)
		if err != nil {
			return nil, err
		}
		next.prefix = text[offset:match[0]]
		template.placeholders = append(template.placeholders, next)
		offset = match[1]
	}
	if unclosed := unclosedPattern.FindString(placeholderPattern.ReplaceAllString(text, " ")); unclosed != "" {
		return nil, fmt.Errorf("template %.200q has the unclosed placeholder %.80q, expected }} at its end", text, unclosed)
	}
	template.suffix = text[offset:]
	return template, nil
}

func (s *Set) parsePlaceholder(text string, template *Template) (placeholder, error) {
	terms := strings.Split(text, "|")
	parsed := placeholder{columnIndex: s.addColumn(strings.TrimSpace(terms[0]), template)}
	for _, term := range terms[1:] {
		if name, argument := cutWord(term); name == "default" && !parsed.hasDefault {
			parsed.hasDefault = true
			parsed.defaultText = argument
			continue
		}
		next, err := s.parseFilter(term, template)
		if err != nil {
			return parsed, err
		}
		parsed.filters = append(parsed.filters, next)
		if parsed.hasDefault {
			parsed.defaultFilters = append(parsed.defaultFilters, next)
		}
	}
	return parsed, nil
}

// GetColumns returns the columns that the template names. It is empty for a constant text.
func (t *Template) GetColumns() []string { return t.columns }

// RefuseBlanks makes a placeholder with a blank result an error, unless it has a default. It suits a key, which would
// otherwise join the readings of all meters that lack their number. It must precede AppendText.
func (t *Template) RefuseBlanks() { t.refusesBlanks = true }

// HasTimeFilter reports whether the template converts a time.
func (t *Template) HasTimeFilter() bool { return t.hasTimeFilter }

// AppendText appends the template's text for record to output. An error names the column and the cause.
func (t *Template) AppendText(output []byte, record *Record) (_ []byte, err error) {
	for index := range t.placeholders {
		next := &t.placeholders[index]
		output = append(output, next.prefix...)
		start := len(output)
		filters := next.filters
		if next.hasDefault && record.isBlank(next.columnIndex) {
			output = append(output, next.defaultText...)
			filters = next.defaultFilters
		} else {
			output, err = record.appendField(output, next.columnIndex)
		}
		if err != nil {
			return nil, err
		}
		for _, applyFilter := range filters {
			output, err = applyFilter(output, start, record)
			if err != nil {
				return nil, fmt.Errorf("column %q: %w", record.set.columns[next.columnIndex], err)
			}
		}
		if t.refusesBlanks && !next.hasDefault && len(bytes.TrimSpace(output[start:])) == 0 {
			return nil, fmt.Errorf("column %q gives a blank part of the key; the filter `default` accepts that", record.set.columns[next.columnIndex])
		}
	}
	return append(output, t.suffix...), nil
}
