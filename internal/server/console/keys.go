package console

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// maxTextLength bounds the characters of each key that the viewer has not opened, and so the size of a response.
const maxTextLength = 64

func isLongText(text string) bool { return utf8.RuneCountInString(text) > maxTextLength }

// abbreviateText omits the middle of a long text, because adjacent range bounds often differ only at the end.
func abbreviateText(text string) string {
	if !isLongText(text) {
		return keyspace.FormatText(text)
	}
	prefixEnd, suffixStart := 0, len(text)
	for range maxTextLength / 2 {
		_, firstSize := utf8.DecodeRuneInString(text[prefixEnd:])
		_, lastSize := utf8.DecodeLastRuneInString(text[:suffixStart])
		prefixEnd, suffixStart = prefixEnd+firstSize, suffixStart-lastSize
	}
	return keyspace.FormatText(text[:prefixEnd] + "…" + text[suffixStart:])
}

// parseKey is the inverse of keyspace.FormatText, so the search accepts every key as the page displays it.
func parseKey(text string) (keyspace.Key, error) {
	if strings.HasPrefix(text, `"`) {
		unquoted, err := strconv.Unquote(text)
		if err != nil {
			return "", errors.New(`key starts with a quote, expected a closing quote and valid escapes, as in "a\x00b"`)
		}
		text = unquoted
	}
	if len(text) > kv.MaxKeySize {
		return "", fmt.Errorf("key has %d bytes, expected at most %d", len(text), kv.MaxKeySize)
	}
	return keyspace.Key(text), nil
}
