package columnar

import (
	"encoding/binary"
	"math/bits"
)

const (
	// maxDigitCount digits fit in an int64. A longer number is several fields.
	maxDigitCount = 18
	// maxScale is the greatest number of fraction digits to which a column is scaled.
	maxScale = 9
)

var powersOfTen = func() (powers [maxDigitCount + 1]int64) {
	powers[0] = 1
	for i := range maxDigitCount {
		powers[i+1] = 10 * powers[i]
	}
	return powers
}()

// decimalFormat is 32 times the number of digits before the point, plus the number after it.
type decimalFormat int64

func (f decimalFormat) getDigitCounts() (integerDigits, fractionDigits int) {
	return int(f >> 5 & 31), int(f & 31)
}

func isDigit(character byte) bool { return character-'0' < 10 }

// parseDecimal returns the digits without the point as number. The length is -1 if data starts with no number or with a negative zero.
func parseDecimal(data []byte) (number int64, format decimalFormat, length int) {
	start := 0
	if len(data) > 0 && data[0] == '-' {
		start = 1
	}
	limit := min(len(data), start+maxDigitCount)
	for length = start; length < limit && isDigit(data[length]); length++ {
		number = number*10 + int64(data[length]-'0')
	}
	if length == start {
		return 0, 0, -1
	}
	format = decimalFormat(length-start) << 5
	if limit = min(len(data), limit+1); length+1 < limit && data[length] == '.' && isDigit(data[length+1]) {
		for length++; length < limit && isDigit(data[length]); length++ {
			number, format = number*10+int64(data[length]-'0'), format+1
		}
	}
	if start == 0 {
		return number, format, length
	} else if number == 0 {
		return 0, 0, -1
	}
	return -number, format, length
}

// decimalStyle formats an integer of 10^-scale units with the fewest digits that its minima allow.
type decimalStyle struct{ scale, minIntegerDigits, minFractionDigits int }

// normalizeDecimals scales each number that the returned style formats correctly, and sets its format to 0.
func normalizeDecimals(numbers, formats []int64) decimalStyle {
	style := decimalStyle{minIntegerDigits: maxDigitCount, minFractionDigits: maxScale}
	for _, format := range formats {
		if integerDigits, fractionDigits := decimalFormat(format).getDigitCounts(); fractionDigits <= maxScale {
			style = decimalStyle{max(style.scale, fractionDigits), min(style.minIntegerDigits, integerDigits), min(style.minFractionDigits, fractionDigits)}
		}
	}
	style.minFractionDigits = min(style.minFractionDigits, style.scale)
	for i, number := range numbers {
		integerDigits, fractionDigits := decimalFormat(formats[i]).getDigitCounts()
		if fractionDigits <= style.scale && integerDigits+style.scale <= maxDigitCount &&
			(integerDigits == style.minIntegerDigits || max(number, -number) >= powersOfTen[integerDigits+fractionDigits-1]) &&
			(fractionDigits == style.minFractionDigits || number%10 != 0) {
			numbers[i], formats[i] = number*powersOfTen[style.scale-fractionDigits], 0
		}
	}
	return style
}

const zeroCharacters = 0x3030303030303030

// splitDigits returns the eight decimal digits of number, which is below 10^8, the first in the lowest byte.
func splitDigits(number uint64) uint64 {
	halves := number/10000 | number%10000<<32
	hundreds := halves * 10486 >> 20 & 0x7f0000007f
	pairs := hundreds | (halves-100*hundreds)<<16
	tens := pairs * 103 >> 10 & 0x000f000f000f000f
	return tens | (pairs-10*tens)<<8
}

// putDecimal returns the length of the text. It needs maxFieldLength bytes of output.
func (s decimalStyle) putDecimal(output []byte, number int64) int {
	output[0] = '-'
	length, magnitude := int(uint64(number)>>63), uint64(max(number, -number))
	if magnitude < 1e8 && s.minIntegerDigits+s.scale <= 8 {
		digits := splitDigits(magnitude)
		skippedCount := min(bits.TrailingZeros64(digits)/8, 8-s.scale-s.minIntegerDigits)
		binary.LittleEndian.PutUint64(output[length:], (digits|zeroCharacters)>>(8*skippedCount&63))
		length += 8 - s.scale - skippedCount
		if fractionDigits := max(s.scale-bits.LeadingZeros64(digits)/8, s.minFractionDigits); fractionDigits > 0 {
			binary.LittleEndian.PutUint64(output[length:], (digits|zeroCharacters)>>(8*(8-s.scale)&63)<<8|'.')
			length += 1 + fractionDigits
		}
		return length
	}
	var text [24]byte
	binary.LittleEndian.PutUint64(text[:], splitDigits(magnitude/1e16)|zeroCharacters)
	binary.LittleEndian.PutUint64(text[8:], splitDigits(magnitude/1e8%1e8)|zeroCharacters)
	binary.LittleEndian.PutUint64(text[16:], splitDigits(magnitude%1e8)|zeroCharacters)
	start, point, end := 0, max(len(text)-s.scale, 0), len(text)
	for start < point-s.minIntegerDigits && text[start] == '0' {
		start++
	}
	for end > point+s.minFractionDigits && text[end-1] == '0' {
		end--
	}
	if length += copy(output[length:], text[start:point]); end > point {
		output[length] = '.'
		length += 1 + copy(output[length+1:], text[point:end])
	}
	return length
}
