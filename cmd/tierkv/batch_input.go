package main

import (
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// writeJSON is one input line of `batch write`.
type writeJSON struct {
	Key, KeyHex, Value, ValueHex, IfValue, IfValueHex *string
	IsDelete, IsLost, IfAbsent, IfPresent             bool
	IfNewer                                           *int
}

// indexFields returns a pointer to each field by its JSON name.
func (w *writeJSON) indexFields() map[string]any {
	return map[string]any{
		"key": &w.Key, "key_hex": &w.KeyHex, "value": &w.Value, "value_hex": &w.ValueHex, "delete": &w.IsDelete,
		"if_value": &w.IfValue, "if_value_hex": &w.IfValueHex, "if_absent": &w.IfAbsent, "if_present": &w.IfPresent,
		"if_newer": &w.IfNewer, "lost": &w.IsLost,
	}
}

// decodeJSONBytes is the inverse of encodeJSONBytes. It returns nil only if neither field is set.
func decodeJSONBytes(name string, text, hexadecimal *string) ([]byte, error) {
	switch {
	case text != nil && hexadecimal != nil:
		return nil, fmt.Errorf("both %s and %s_hex are set", name, name)
	case text != nil:
		return append([]byte{}, *text...), nil
	case hexadecimal == nil:
		return nil, nil
	}
	data, err := hex.AppendDecode([]byte{}, []byte(*hexadecimal))
	if err != nil {
		return nil, fmt.Errorf("%s_hex: %w", name, err)
	}
	return data, nil
}

// decodeWriteJSON refuses what encoding/json would read as another write: null, repeated fields, names in another
// case, invalid UTF-8 and unpaired surrogates.
func decodeWriteJSON(line []byte) (write writeJSON, _ error) {
	var fields map[string]any
	if err := json.Unmarshal(line, &fields); err != nil {
		const expected = `one JSON object such as {"key": "a", "value": "1"}, with binary data in key_hex or value_hex`
		return write, fmt.Errorf("expected %s: %w", expected, err)
	}
	targets := write.indexFields()
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		switch target := targets[name].(type) {
		case **string:
			text, isString := fields[name].(string)
			if !isString {
				return write, fmt.Errorf("%q is %s, expected a string", name, formatJSON(fields[name]))
			}
			*target = &text
		case **int:
			number, isNumber := fields[name].(float64)
			if !isNumber || number != float64(int32(number)) {
				return write, fmt.Errorf("%q is %s, expected an integer", name, formatJSON(fields[name]))
			}
			*target = new(int(number))
		case *bool:
			var isBoolean bool
			if *target, isBoolean = fields[name].(bool); !isBoolean {
				return write, fmt.Errorf("%q is %s, expected true or false", name, formatJSON(fields[name]))
			}
		default:
			// `feed read` adds this field.
			if _, isNumber := fields[name].(float64); name != "sequence" || !isNumber {
				return write, fmt.Errorf("unknown field %.80q", name)
			}
		}
	}
	return write, nil
}

func formatJSON(value any) string {
	encoded, _ := json.Marshal(value) // A decoded value can be encoded.
	return fmt.Sprintf("%.40s", encoded)
}

// parseWriteLine sets isLost for a line of an export of lost writes.
func parseWriteLine(line []byte) (request kv.Request, isLost bool, _ error) {
	write, err := decodeWriteJSON(line)
	if err != nil {
		return request, false, err
	}
	request, err = write.newRequest()
	if err == nil && write.IsLost && request.Condition != kv.ConditionNone {
		err = errors.New(`expected either "lost": true or a condition`)
	}
	return request, write.IsLost, err
}

func (w *writeJSON) newRequest() (request kv.Request, err error) {
	var keyErr, valueErr, expectedErr error
	request.Key, keyErr = decodeJSONBytes("key", w.Key, w.KeyHex)
	request.Value, valueErr = decodeJSONBytes("value", w.Value, w.ValueHex)
	request.Expected, expectedErr = decodeJSONBytes("if_value", w.IfValue, w.IfValueHex)
	if err := errors.Join(keyErr, valueErr, expectedErr); err != nil {
		return request, err
	}
	if w.IsDelete == (request.Value != nil) {
		return request, errors.New(`expected either "value" or "delete": true`)
	}
	if request.Kind = kv.KindPut; w.IsDelete {
		request.Kind = kv.KindDelete
	}
	if w.IfNewer != nil {
		if request.Condition, err = kv.NewNewerCondition(*w.IfNewer); err != nil {
			return request, fmt.Errorf("if_newer: %w", err)
		}
	}
	for condition, isSet := range [...]bool{kv.ConditionAbsent: w.IfAbsent, kv.ConditionPresent: w.IfPresent, kv.ConditionEquals: request.Expected != nil} {
		if isSet && request.Condition != kv.ConditionNone {
			return request, errors.New("expected at most one of if_absent, if_present, if_value and if_newer")
		} else if isSet {
			request.Condition = kv.Condition(condition)
		}
	}
	return request, nil
}
