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

func (s *Set) parseFilter(term string) (filter, error) {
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
		return func(output []byte, start int, _ *Record) ([]byte, error) {
			return append(output[:start], bytes.TrimSpace(output[start:])...), nil
		}, nil
	case name == "json" && len(numbers) == 0:
		return func(output []byte, start int, _ *Record) ([]byte, error) {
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

func keepDigits(output []byte, start int, _ *Record) ([]byte, error) {
	return output[:start+len(slices.DeleteFunc(output[start:], isNoDigit))], nil
}

func checkNumber(output []byte, start int, _ *Record) ([]byte, error) {
	output = append(output[:start], bytes.TrimSpace(output[start:])...)
	if field := jsontext.Value(output[start:]); field.Kind() != '0' || !field.IsValid() {
		return nil, fmt.Errorf("%.80q is not a JSON number", output[start:])
	}
	return output, nil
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
