package resp

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
)

const (
	maxInlineSize = 16 << 10
	// As in Redis, an unquoted argument ends at a separator, and all white space is skipped before an argument.
	inlineSeparators = " \t\r"
	inlineWhiteSpace = inlineSeparators + "\v\f"
)

var (
	errUnbalancedQuotes  = errors.New("protocol error: unbalanced quotes in request")
	errUnsupportedEscape = errors.New(`protocol error: inline commands have only the escapes \n \r \t \\ \" in double quotes`)
)

// parseInlineCommand appends the arguments of the first line of input, which it unquotes in place.
// redcon splits only at spaces, and allocates the rest of the line for each argument.
func parseInlineCommand(input []byte, arguments [][]byte) (isComplete bool, _ [][]byte, unparsed []byte, err error) {
	line, unparsed, isComplete := bytes.Cut(input, []byte("\n"))
	if len(line) > maxInlineSize {
		return false, nil, input, fmt.Errorf("protocol error: inline command has more than %d bytes", maxInlineSize)
	} else if !isComplete {
		return false, nil, input, nil
	}
	for {
		if line = bytes.TrimLeft(line, inlineWhiteSpace); len(line) == 0 {
			return true, arguments, unparsed, nil
		}
		var argument []byte
		switch size := bytes.IndexAny(line, inlineSeparators+`"'`); {
		case size < 0:
			argument, line = line, nil
		case size > 0:
			argument, line = line[:size], line[size:]
		default:
			argument, line, err = unquoteArgument(line)
		}
		if err == nil && len(line) > 0 && strings.IndexByte(inlineWhiteSpace, line[0]) < 0 {
			err = errUnbalancedQuotes
		}
		if err != nil {
			return false, nil, input, err
		}
		arguments = append(arguments, argument)
	}
}

// unquoteArgument decodes the argument at the start of line, whose first byte is its quote.
func unquoteArgument(line []byte) (argument, remainder []byte, _ error) {
	quote, argument := line[0], line[:0]
	for index := 1; index < len(line); index++ {
		character := line[index]
		if character == quote {
			return argument, line[index+1:], nil
		}
		if character == '\\' && index+1 < len(line) {
			index++
			switch character = line[index]; {
			case quote == '\'' && character != quote, character == 'x', character == 'a', character == 'b':
				return nil, nil, errUnsupportedEscape
			case character == 'n':
				character = '\n'
			case character == 'r':
				character = '\r'
			case character == 't':
				character = '\t'
			}
		}
		argument = append(argument, character)
	}
	return nil, nil, errUnbalancedQuotes
}
