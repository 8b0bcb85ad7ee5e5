package importfile

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

var placeholderPattern = regexp.MustCompile(`\{\{([^{}]+)\}\}`)

// unclosedPattern matches the start of a placeholder, but no JSON syntax.
var unclosedPattern = regexp.MustCompile(`\{\{[\pL\d_][^{}]*`)

// filter replaces output[start:] by its result.
type filter func(output []byte, start int) ([]byte, error)

// templatePart is a literal, followed by a column unless columnIndex is negative.
type templatePart struct {
	literal     string
	columnIndex int
	filters     []filter
}

type template []templatePart

// parseTemplate adds the columns of text to columns.
func parseTemplate(text string, columns *[]string) (parsed template, _ error) {
	offset := 0
	for _, match := range placeholderPattern.FindAllStringSubmatchIndex(text, -1) {
		terms := strings.Split(text[match[2]:match[3]], "|")
		name := strings.TrimSpace(terms[0])
		if !slices.Contains(*columns, name) {
			*columns = append(*columns, name)
		}
		part := templatePart{literal: text[offset:match[0]], columnIndex: slices.Index(*columns, name)}
		for _, term := range terms[1:] {
			next, err := parseFilter(term)
			if err != nil {
				return nil, err
			}
			part.filters = append(part.filters, next)
		}
		parsed, offset = append(parsed, part), match[1]
	}
	if len(parsed) == 0 {
		return nil, fmt.Errorf("template %.200q names no column, expected placeholders such as {{meter}}", text)
	}
	if unclosed := unclosedPattern.FindString(placeholderPattern.ReplaceAllString(text, " ")); unclosed != "" {
		return nil, fmt.Errorf("template %.200q has the unclosed placeholder %.80q, expected }} at its end", text, unclosed)
	}
	return append(parsed, templatePart{literal: text[offset:], columnIndex: -1}), nil
}

func parseFilter(term string) (filter, error) {
	name, rest, _ := strings.Cut(strings.TrimSpace(term), " ")
	if order := strings.TrimSpace(rest); name == "time" && dateLayouts[order] != "" {
		return newTimeFilter(order), nil
	}
	var numbers []int
	for argument := range strings.FieldsSeq(rest) {
		number, err := strconv.Atoi(argument)
		if err != nil || number < 0 || number > kv.MaxKeySize {
			return nil, fmt.Errorf("filter %.80q has the argument %.40q, expected an integer from 0 to %d", term, argument, kv.MaxKeySize)
		}
		numbers = append(numbers, number)
	}
	switch {
	case name == "digits" && len(numbers) == 0:
		return keepDigits, nil
	case name == "trim" && len(numbers) == 0:
		return func(output []byte, start int) ([]byte, error) {
			return append(output[:start], bytes.TrimSpace(output[start:])...), nil
		}, nil
	case name == "json" && len(numbers) == 0:
		return func(output []byte, start int) ([]byte, error) {
			return jsontext.AppendQuote(output[:start], string(output[start:]))
		}, nil
	case name == "number" && len(numbers) == 0:
		return checkNumber, nil
	case name == "pad" && len(numbers) == 1:
		return newPadFilter(numbers[0]), nil
	case name == "slice" && len(numbers) == 2 && numbers[0] < numbers[1]:
		return newSliceFilter(numbers[0], numbers[1]), nil
	}
	return nil, fmt.Errorf("the filter is %.80q, expected time [dmy|mdy], trim, digits, json, number, pad WIDTH or slice START END", term)
}

func isNoDigit(character byte) bool { return character < '0' || character > '9' }

func keepDigits(output []byte, start int) ([]byte, error) {
	return output[:start+len(slices.DeleteFunc(output[start:], isNoDigit))], nil
}

func checkNumber(output []byte, start int) ([]byte, error) {
	output = append(output[:start], bytes.TrimSpace(output[start:])...)
	if field := jsontext.Value(output[start:]); field.Kind() != '0' || !field.IsValid() {
		return nil, fmt.Errorf("%.80q is not a JSON number", output[start:])
	}
	return output, nil
}

func newPadFilter(width int) filter {
	zeros := bytes.Repeat([]byte("0"), width)
	return func(output []byte, start int) ([]byte, error) {
		field := output[start:]
		if len(field) == 0 || len(field) > width || slices.ContainsFunc(field, isNoDigit) {
			return nil, fmt.Errorf("%.80q is not a number of 1 to %d digits", field, width)
		}
		return slices.Insert(output, start, zeros[len(field):]...), nil
	}
}

func newSliceFilter(first, end int) filter {
	return func(output []byte, start int) ([]byte, error) {
		if len(output)-start < end {
			return nil, fmt.Errorf("%.80q has fewer than %d bytes", output[start:], end)
		}
		return append(output[:start], output[start+first:start+end]...), nil
	}
}

// renderRow appends the template's text for fields, which are those of columns.
func (t template) renderRow(output []byte, columns []string, fields [][]byte) (_ []byte, err error) {
	for _, part := range t {
		if output = append(output, part.literal...); part.columnIndex < 0 {
			break
		}
		start := len(output)
		output = append(output, fields[part.columnIndex]...)
		for _, apply := range part.filters {
			if output, err = apply(output, start); err != nil {
				return nil, fmt.Errorf("column %q: %w", columns[part.columnIndex], err)
			}
		}
	}
	return output, nil
}
