package keyspace

import (
	"strconv"
	"strings"
	"unicode/utf8"
)

// FormatText returns text unchanged if it is printable, and otherwise quoted with escapes, so that it cannot disturb a terminal or a column.
func FormatText(text string) string {
	if text == "" || text[0] == '"' || !utf8.ValidString(text) || strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}

// AbbreviateText is FormatText for the first maxLength characters of text. An ellipsis marks a cut.
func AbbreviateText(text string, maxLength int) string {
	for offset := range text {
		if maxLength--; maxLength < 0 {
			return FormatText(text[:offset]) + "…"
		}
	}
	return FormatText(text)
}
