package rowtemplate

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
)

const (
	// maxDigitCount and maxExponent bound the numbers that are scaled or rounded, and so the length of the result.
	maxDigitCount = 100
	maxExponent   = 400
	// maxFactorDigitCount keeps the carry of a multiplication within 64 bits.
	maxFactorDigitCount = 17
)

func skipDigits(text []byte) (rest []byte, hasDigit bool) {
	digitCount := countDigits(text)
	return text[digitCount:], digitCount > 0
}

// isJSONNumber avoids the JSON library's decoder, which took 15% of the time to read a file of readings.
func isJSONNumber(text []byte) bool {
	text = bytes.TrimPrefix(text, []byte("-"))
	rest, isValid := skipDigits(text)
	if !isValid || (text[0] == '0' && len(text)-len(rest) > 1) {
		return false
	}
	if len(rest) > 0 && rest[0] == '.' {
		rest, isValid = skipDigits(rest[1:])
	}
	if isValid && len(rest) > 1 && rest[0]|0x20 == 'e' {
		rest = rest[1:]
		if rest[0] == '+' || rest[0] == '-' {
			rest = rest[1:]
		}
		rest, isValid = skipDigits(rest)
	}
	return isValid && len(rest) == 0
}

// numberFilter converts a number as people write it to a JSON number with the same digits.
type numberFilter struct {
	decimalSeparator byte
	// groupSeparators may stand between groups of three digits.
	groupSeparators []string
}

func parseNumberFilter(words []string) (filter, error) {
	f := numberFilter{decimalSeparator: '.'}
	otherSeparator := ","
	if slices.Contains(words, "comma") {
		f.decimalSeparator = ','
		otherSeparator = "."
	}
	if slices.Contains(words, "grouped") {
		f.groupSeparators = []string{otherSeparator, " ", "'", "\u00a0", "\u202f", "\u2019"}
	}
	if slices.ContainsFunc(words, func(word string) bool { return word != "comma" && word != "grouped" }) {
		return nil, fmt.Errorf("the number filter has the arguments %.40q, expected number [comma] [grouped]", words)
	}
	return f.convertNumber, nil
}

func (f numberFilter) convertNumber(output []byte, start int, _ *Record) ([]byte, error) {
	text := bytes.TrimSpace(output[start:])
	end := len(output)
	output, isValid := f.appendNumber(output, text)
	if number := output[end:]; isValid && isJSONNumber(number) {
		return append(output[:start], number...), nil
	}
	if f.decimalSeparator == ',' {
		return nil, fmt.Errorf("%.80q is not a number with a decimal comma; `number comma grouped` also takes 1.234,5", text)
	}
	return nil, fmt.Errorf("%.80q is not a JSON number; `number comma` takes 1,5, and `number grouped` takes 1,234.5", text)
}

// appendNumber leaves the check of the fraction and the exponent to its caller.
func (f numberFilter) appendNumber(output, text []byte) (_ []byte, isValid bool) {
	if len(text) > 0 && (text[0] == '-' || text[0] == '+') {
		if text[0] == '-' {
			output = append(output, '-')
		}
		text = text[1:]
	}
	firstCount := countDigits(text)
	mayHaveGroups := firstCount >= 1 && firstCount <= 3 && text[0] != '0'
	integer := bytes.TrimLeft(text[:firstCount], "0")
	if len(integer) == 0 {
		output = append(output, '0')
	}
	output = append(output, integer...)
	text = text[firstCount:]
	for _, separator := range f.groupSeparators {
		for mayHaveGroups && bytes.HasPrefix(text, []byte(separator)) && countDigits(text[len(separator):]) == 3 {
			output = append(output, text[len(separator):][:3]...)
			text = text[len(separator)+3:]
		}
	}
	if len(text) > 0 && text[0] == f.decimalSeparator {
		return append(append(output, '.'), text[1:]...), true
	}
	return append(output, text...), firstCount > 0 && (len(text) == 0 || text[0]|0x20 == 'e')
}

// decimal is digits times 10 to the exponent. digits has no leading zero, and is empty for zero.
type decimal struct {
	isNegative bool
	digits     []byte
	exponent   int
}

// parseDecimal takes a JSON number, and stores its digits in buffer.
func parseDecimal(buffer, text []byte) (parsed decimal, isValid bool) {
	if len(text) > maxDigitCount || !isJSONNumber(text) {
		return parsed, false
	}
	text, parsed.isNegative = bytes.CutPrefix(text, []byte("-"))
	if index := bytes.IndexAny(text, "eE"); index >= 0 {
		exponent, err := strconv.Atoi(string(text[index+1:]))
		if err != nil || exponent < -maxExponent || exponent > maxExponent {
			return parsed, false
		}
		parsed.exponent = exponent
		text = text[:index]
	}
	integer, fraction, _ := bytes.Cut(text, []byte("."))
	parsed.digits = bytes.TrimLeft(append(append(buffer, integer...), fraction...), "0")
	parsed.exponent -= len(fraction)
	return parsed, true
}

// multiplyAdd replaces the digits by digits*factor + carry.
func (d decimal) multiplyAdd(factor, carry uint64) decimal {
	for index := len(d.digits) - 1; index >= 0; index-- {
		carry += uint64(d.digits[index]-'0') * factor
		d.digits[index] = byte('0' + carry%10)
		carry /= 10
	}
	for ; carry > 0; carry /= 10 {
		d.digits = slices.Insert(d.digits, 0, byte('0'+carry%10))
	}
	return d
}

// roundTo rounds a half away from zero.
func (d decimal) roundTo(fractionDigitCount int) decimal {
	keptCount := len(d.digits) + d.exponent + fractionDigitCount
	if keptCount >= len(d.digits) {
		return d
	}
	roundsUp := keptCount >= 0 && d.digits[keptCount] >= '5'
	d.digits = d.digits[:max(keptCount, 0)]
	d.exponent = -fractionDigitCount
	if roundsUp {
		return d.multiplyAdd(1, 1)
	}
	return d
}

// appendText writes no exponent, and no zero at the end of a fraction.
func (d decimal) appendText(output []byte) []byte {
	digits := bytes.TrimRight(d.digits, "0")
	if len(digits) == 0 {
		return append(output, '0')
	}
	if d.isNegative {
		output = append(output, '-')
	}
	integerCount := len(d.digits) + d.exponent
	for index := min(integerCount-1, 0); index < max(integerCount, len(digits)); index++ {
		if index == integerCount {
			output = append(output, '.')
		}
		if index >= 0 && index < len(digits) {
			output = append(output, digits[index])
		} else {
			output = append(output, '0')
		}
	}
	return output
}

func newDecimalFilter(convert func(decimal) decimal) filter {
	return func(output []byte, start int, record *Record) ([]byte, error) {
		text := bytes.TrimSpace(output[start:])
		parsed, isValid := parseDecimal(record.digitBuffer[:0], text)
		if !isValid {
			return nil, fmt.Errorf("%.80q is not a JSON number of at most %d characters, with an exponent within %d; "+
				"for a decimal comma, put `number comma` first", text, maxDigitCount, maxExponent)
		}
		return convert(parsed).appendText(output[:start]), nil
	}
}

// parseScaleFilter multiplies in decimal, since 1.005 has no exact binary form.
func parseScaleFilter(text string) (filter, error) {
	factor, isValid := parseDecimal(nil, []byte(text))
	mantissa, err := strconv.ParseUint(string(factor.digits), 10, 64)
	if !isValid || err != nil || len(factor.digits) > maxFactorDigitCount {
		return nil, fmt.Errorf("the factor of scale is %.40q, expected a number other than 0 with at most %d digits, such as 1000",
			text, maxFactorDigitCount)
	}
	return newDecimalFilter(func(number decimal) decimal {
		number.exponent += factor.exponent
		number.isNegative = number.isNegative != factor.isNegative
		return number.multiplyAdd(mantissa, 0)
	}), nil
}
