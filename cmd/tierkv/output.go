package main

import (
	"encoding/hex"
	"encoding/json"
	"io"
	"unicode/utf8"

	"github.com/dustin/go-humanize"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// printJSON writes value as one line of JSON.
func printJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// encodeJSONBytes returns data as text if it is valid UTF-8 and otherwise in hexadecimal, for a pair of omitempty fields such as "key" and "key_hex".
func encodeJSONBytes[T ~string | ~[]byte](data T) (text *string, hexadecimal string) {
	if utf8.ValidString(string(data)) {
		return new(string(data)), ""
	}
	return nil, hex.EncodeToString([]byte(data))
}

// formatBytes is keyspace.FormatText for a key or value of any type.
func formatBytes[T ~string | ~[]byte](data T) string { return keyspace.FormatText(string(data)) }

// entryJSON is the JSON form of a key and its value.
type entryJSON struct {
	Key      *string `json:"key,omitempty"`
	KeyHex   string  `json:"key_hex,omitempty"`
	Value    *string `json:"value,omitempty"`
	ValueHex string  `json:"value_hex,omitempty"`
}

func newEntryJSON(key, value []byte) (entry entryJSON) {
	entry.Key, entry.KeyHex = encodeJSONBytes(key)
	entry.Value, entry.ValueHex = encodeJSONBytes(value)
	return entry
}

// formatSize returns a rounded size for people to read.
func formatSize(size int64) string { return humanize.IBytes(uint64(max(0, size))) }
