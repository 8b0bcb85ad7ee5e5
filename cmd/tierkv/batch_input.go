package main

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/curlew-grid/tierkv/internal/kv"
)

// writeJSON is one input line of `batch write`.
type writeJSON struct {
	Key        *string `json:"key"`
	KeyHex     *string `json:"key_hex"`
	Value      *string `json:"value"`
	ValueHex   *string `json:"value_hex"`
	IsDelete   bool    `json:"delete"`
	IfAbsent   bool    `json:"if_absent"`
	IfPresent  bool    `json:"if_present"`
	IfValue    *string `json:"if_value"`
	IfValueHex *string `json:"if_value_hex"`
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

func parseWriteLine(line []byte) (request kv.Request, err error) {
	// encoding/json would replace the invalid bytes, and so store other data.
	if !utf8.Valid(line) {
		return request, errors.New("the line is not UTF-8; use key_hex or value_hex for binary data")
	}
	var write writeJSON
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(&write)
	if mismatch, isMismatch := errors.AsType[*json.UnmarshalTypeError](err); isMismatch && mismatch.Field != "" {
		return request, fmt.Errorf("%q is a JSON %s, expected a %s", mismatch.Field, mismatch.Value, mismatch.Type)
	} else if err != nil {
		return request, fmt.Errorf(`expected a JSON object such as {"key": "a", "value": "1"}: %w`, err)
	}
	if len(bytes.TrimSpace(line[decoder.InputOffset():])) > 0 {
		return request, errors.New("text follows the JSON object")
	}
	var keyErr, valueErr, expectedErr error
	request.Key, keyErr = decodeJSONBytes("key", write.Key, write.KeyHex)
	request.Value, valueErr = decodeJSONBytes("value", write.Value, write.ValueHex)
	request.Expected, expectedErr = decodeJSONBytes("if_value", write.IfValue, write.IfValueHex)
	if err := errors.Join(keyErr, valueErr, expectedErr); err != nil {
		return request, err
	}
	if write.IsDelete == (request.Value != nil) {
		return request, errors.New(`expected either "value" or "delete": true`)
	}
	if request.Kind = kv.KindPut; write.IsDelete {
		request.Kind = kv.KindDelete
	}
	for condition, isSet := range [...]bool{kv.ConditionAbsent: write.IfAbsent, kv.ConditionPresent: write.IfPresent, kv.ConditionEquals: request.Expected != nil} {
		if isSet && request.Condition != kv.ConditionNone {
			return request, errors.New("expected at most one of if_absent, if_present and if_value")
		} else if isSet {
			request.Condition = kv.Condition(condition)
		}
	}
	return request, nil
}
