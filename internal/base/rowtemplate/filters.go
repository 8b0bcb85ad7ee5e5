package rowtemplate

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// filter replaces output[start:] by its result.
type filter func(output []byte, start int, record *Record) ([]byte, error)

const filterSyntax = "time, period MINUTES COLUMN, number, scale FACTOR, round [DIGITS], join COLUMN, default TEXT, " +
	"trim, remove TEXT, digits, json, pad WIDTH or slice START END"

// cutWord splits text at its first space.
func cutWord(text string) (word, rest string) {
	word, rest, _ = strings.Cut(strings.TrimSpace(text), " ")
	return word, strings.TrimSpace(rest)
}

// parseFilter adds the columns that the filter reads to template.
func (s *Set) parseFilter(term string, template *Template) (filter, error) {
	switch name, argument := cutWord(term); {
	case name == "time":
		template.hasTimeFilter = true
		return s.parseTimeFilter(strings.Fields(argument))
	case name == "number":
		return parseNumberFilter(strings.Fields(argument))
	case name == "scale":
		return parseScaleFilter(argument)
	case name == "join" && argument != "":
		return newJoinFilter(s.addColumn(argument, template)), nil
	case name == "remove" && argument != "":
		return newRemoveFilter([]byte(argument)), nil
	case name == "period":
		minutesText, column := cutWord(argument)
		minutes, err := strconv.Atoi(minutesText)
		if err != nil || minutes < 1 || minutes > 24*60 || column == "" {
			return nil, fmt.Errorf("the filter is %.80q, expected period MINUTES COLUMN, as in period 60 Hour", term)
		}
		return s.newPeriodFilter(minutes, s.addColumn(column, template)), nil
	default:
		return parseCountFilter(term)
	}
}

// parseCountFilter takes the filters whose arguments, if any, are integers.
func parseCountFilter(term string) (filter, error) {
	name, rest := cutWord(term)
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
		return trimSpace, nil
	case name == "json" && len(numbers) == 0:
		return quoteJSON, nil
	case name == "round" && len(numbers) <= 1:
		fractionDigitCount := append(numbers, 0)[0]
		return newDecimalFilter(func(number decimal) decimal { return number.roundTo(fractionDigitCount) }), nil
	case name == "pad" && len(numbers) == 1:
		return newPadFilter(numbers[0]), nil
	case name == "slice" && len(numbers) == 2 && numbers[0] < numbers[1]:
		return newSliceFilter(numbers[0], numbers[1]), nil
	}
	return nil, fmt.Errorf("the filter is %.80q, expected %s", term, filterSyntax)
}

func isNoDigit(character byte) bool { return character < '0' || character > '9' }

func keepDigits(output []byte, start int, _ *Record) ([]byte, error) {
	return output[:start+len(slices.DeleteFunc(output[start:], isNoDigit))], nil
}

func trimSpace(output []byte, start int, _ *Record) ([]byte, error) {
	return append(output[:start], bytes.TrimSpace(output[start:])...), nil
}

func quoteJSON(output []byte, start int, _ *Record) ([]byte, error) {
	end := len(output)
	output, err := jsontext.AppendQuote(output, output[start:end])
	if err != nil {
		return nil, fmt.Errorf("%.80q is not UTF-8; name the encoding of the file", output[start:end])
	}
	return append(output[:start], output[end:]...), nil
}

func newJoinFilter(columnIndex int) filter {
	return func(output []byte, _ int, record *Record) ([]byte, error) {
		return record.appendField(append(output, ' '), columnIndex)
	}
}

func newRemoveFilter(text []byte) filter {
	return func(output []byte, start int, _ *Record) ([]byte, error) {
		end := start
		for part := range bytes.SplitSeq(output[start:], text) {
			end += copy(output[end:], part)
		}
		return output[:end], nil
	}
}

func newPadFilter(width int) filter {
	zeros := bytes.Repeat([]byte("0"), width)
	return func(output []byte, start int, _ *Record) ([]byte, error) {
		field := output[start:]
		if len(field) == 0 || len(field) > width || slices.ContainsFunc(field, isNoDigit) {
			return nil, fmt.Errorf("%.80q is not a number of 1 to %d digits", field, width)
		}
		return slices.Insert(output, start, zeros[len(field):]...), nil
	}
}

func newSliceFilter(first, end int) filter {
	return func(output []byte, start int, _ *Record) ([]byte, error) {
		if len(output)-start < end {
			return nil, fmt.Errorf("%.80q has fewer than %d bytes", output[start:], end)
		}
		return append(output[:start], output[start+first:start+end]...), nil
	}
}
