package columnar

import (
	"encoding/binary"
	"strings"
	"time"
)

// A timestamp is the text YYYY-MM-DDThh:mm:ss, and its number is that time in Unix seconds. Its separators are three bytes:
// the one within the date (lowest), the one after the date, and the one within the time. The byte 0 stands for none.
const (
	firstYear     = 1970
	yearCount     = 130
	secondsPerDay = 24 * 60 * 60
)

// monthStartDays holds the number of days between the start of firstYear and each month.
var monthStartDays = func() (days [12*yearCount + 1]int32) {
	for i := range days {
		days[i] = int32(time.Date(firstYear, time.Month(i+1), 1, 0, 0, 0, 0, time.UTC).Unix() / secondsPerDay)
	}
	return days
}()

// detectSeparators returns the separators that a timestamp at the start of data would have.
func detectSeparators(data []byte) (separators uint32) {
	offset := 4
	for i, distances := range [...][2]int{{4, 6}, {2, 3}, {}} {
		if offset < len(data) && strings.IndexByte("-/:T _", data[offset]) >= 0 {
			separators, offset = separators|uint32(data[offset])<<(8*i), offset+distances[1]
		} else {
			offset += distances[0]
		}
	}
	return separators
}

// parseDigitPair reads a separator and two digits at offset. If they are not there, the number exceeds every part of a timestamp.
func parseDigitPair(data []byte, offset int, separator byte) (number uint, end int) {
	end = offset + 2 + int(min(separator, 1))
	if end > len(data) || separator != 0 && data[offset] != separator || data[end-2]-'0' > 9 || data[end-1]-'0' > 9 {
		return 1 << 16, end
	}
	return uint((data[end-2]-'0')*10 + data[end-1] - '0'), end
}

// parseTimestamp returns the length -1 unless data starts with a valid time that no digit follows.
func parseTimestamp(data []byte, separators uint32) (seconds int64, length int) {
	century, length := parseDigitPair(data, 0, 0)
	year, length := parseDigitPair(data, length, 0)
	month, length := parseDigitPair(data, length, byte(separators))
	day, length := parseDigitPair(data, length, byte(separators))
	hour, length := parseDigitPair(data, length, byte(separators>>8))
	minute, length := parseDigitPair(data, length, byte(separators>>16))
	second, length := parseDigitPair(data, length, byte(separators>>16))
	if year += 100*century - firstYear; year >= yearCount || month-1 >= 12 || hour >= 24 || minute >= 60 || second >= 60 {
		return 0, -1
	}
	startDays := monthStartDays[12*year+month-1:]
	if day-1 >= uint(startDays[1]-startDays[0]) || length < len(data) && isDigit(data[length]) {
		return 0, -1
	}
	return (int64(startDays[0])+int64(day-1))*secondsPerDay + int64(hour*3600+minute*60+second), length
}

// dateCache holds the text of the last formatted date, with the separator after it.
type dateCache struct {
	day    uint64
	text   [16]byte
	length int
}

// putTimestamp returns the length of the text. It needs maxFieldLength bytes of output.
func (c *dateCache) putTimestamp(output []byte, seconds uint64, separators uint32) int {
	if day := seconds / secondsPerDay; day != c.day || c.length == 0 {
		c.formatDate(day, separators)
	}
	*(*[16]byte)(output) = c.text
	seconds %= secondsPerDay
	hour, minute, second, separator := seconds/3600, seconds/60%60, seconds%60, uint64(byte(separators>>16))
	if separator == 0 {
		binary.LittleEndian.PutUint64(output[c.length:], splitDigits(hour*1e6+minute*1e4+second*100)|zeroCharacters)
		return c.length + 6
	}
	text := splitDigits(hour*1e6+minute*1e3+second) | zeroCharacters
	binary.LittleEndian.PutUint64(output[c.length:], text^(separator^'0')*(1<<16|1<<40))
	return c.length + 8
}

func (c *dateCache) formatDate(day uint64, separators uint32) {
	year, month, dayOfMonth := time.Unix(int64(day*secondsPerDay), 0).UTC().Date()
	digits, text := splitDigits(uint64(year*1e4+int(month)*100+dayOfMonth))|zeroCharacters, c.text[:0]
	for i, separator := range [8]byte{3: byte(separators), 5: byte(separators), 7: byte(separators >> 8)} {
		if text = append(text, byte(digits>>(8*i))); separator != 0 {
			text = append(text, separator)
		}
	}
	c.day, c.length = day, len(text)
}
