package rowtemplate

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"time"
)

const (
	secondsPerHour = 3600
	secondsPerDay  = 24 * secondsPerHour
)

var (
	errTimeSyntax = errors.New("the text is not a time")
	errInterval   = errors.New("may be an interval, or has an offset that no zone has; select an interval's start " +
		"with `slice`, or write a zone as in 2025-01-31T23:30:00-05:00")
)

// dateOrder holds the indexes of the year, month and day among the three parts of a date.
type dateOrder struct {
	year, month, day int
	example          string
}

var (
	yearFirst  = dateOrder{year: 0, month: 1, day: 2, example: "2025-1-31"}
	dayFirst   = dateOrder{year: 2, month: 1, day: 0, example: "31-1-2025"}
	monthFirst = dateOrder{year: 2, month: 0, day: 1, example: "1-31-2025"}
)

// westernHalfHourOffsets are the only offsets west of UTC, in minutes, that zones have between whole hours.
var westernHalfHourOffsets = []int{-570, -270, -210, -150}

// parsedTime is a time as a file spells it.
type parsedTime struct {
	// seconds counts from 1970: in UTC if hasOffset is set, and otherwise on the local clock.
	seconds                         int64
	milliseconds                    int
	hasOffset, hasClock, isTooExact bool
	// zoneName is an abbreviation other than those of UTC.
	zoneName []byte
}

// timeScanner consumes the text of a time. A failure is permanent.
type timeScanner struct {
	rest      []byte
	hasFailed bool
}

func (s *timeScanner) require(condition bool) { s.hasFailed = s.hasFailed || !condition }

func (s *timeScanner) skipByte(character byte) (isSkipped bool) {
	if len(s.rest) == 0 || s.rest[0] != character {
		return false
	}
	s.rest = s.rest[1:]
	return true
}

// skipSpaces also skips the no-break spaces that some systems put before AM and PM.
func (s *timeScanner) skipSpaces() {
	if len(s.rest) > 0 && (s.rest[0] == ' ' || s.rest[0] >= 0x80) {
		s.rest = bytes.TrimLeft(s.rest, " \u00a0\u202f")
	}
}

func countDigits(text []byte) (digitCount int) {
	for digitCount < len(text) && !isNoDigit(text[digitCount]) {
		digitCount++
	}
	return digitCount
}

// readNumber takes as many digits as it may.
func (s *timeScanner) readNumber(minDigitCount, maxDigitCount int) (number, digitCount int) {
	for digitCount < min(maxDigitCount, len(s.rest)) && !isNoDigit(s.rest[digitCount]) {
		number = number*10 + int(s.rest[digitCount]-'0')
		digitCount++
	}
	s.require(digitCount >= minDigitCount)
	s.rest = s.rest[digitCount:]
	return number, digitCount
}

func (s *timeScanner) readTwoDigits() int {
	number, _ := s.readNumber(2, 2)
	return number
}

func (s *timeScanner) readWord() (word []byte) {
	length := 0
	for length < len(s.rest) && s.rest[length]|0x20 >= 'a' && s.rest[length]|0x20 <= 'z' {
		length++
	}
	word = s.rest[:length]
	s.rest = s.rest[length:]
	return word
}

// readMonthName takes at least three letters of an English name.
func (s *timeScanner) readMonthName() int {
	word := s.readWord()
	for month := time.January; month <= time.December && len(word) >= 3; month++ {
		if name := month.String(); len(word) <= len(name) && strings.EqualFold(string(word), name[:len(word)]) {
			return int(month)
		}
	}
	return 0
}

// readDate returns the start of the day. isCompact is set for yyyymmdd.
func (s *timeScanner) readDate(order dateOrder) (seconds int64, isCompact bool) {
	var parts [3]int
	isCompact = order == yearFirst && countDigits(s.rest) >= len("yyyymmdd")
	for index := range parts {
		if index > 0 && !isCompact {
			hasSeparator := s.skipByte('-') || s.skipByte('/') || s.skipByte('.') || s.skipByte(',')
			s.require(s.skipByte(' ') || hasSeparator)
		}
		switch {
		case index == order.year:
			parts[index] = s.readYear(order != yearFirst)
		case index == order.month && countDigits(s.rest) == 0:
			parts[index] = s.readMonthName()
		default:
			parts[index], _ = s.readNumber(1, 2)
		}
	}
	year := parts[order.year]
	// Other numbers of that length, such as yymmddhhmmss, must not pass for a date.
	s.require(!isCompact || (year >= 1900 && year < 2100))
	date := time.Date(year, time.Month(parts[order.month]), parts[order.day], 0, 0, 0, 0, time.UTC)
	s.require(parts[order.month] >= 1 && parts[order.month] <= 12 && parts[order.day] >= 1)
	s.require(parts[order.day] <= 28 || date.Day() == parts[order.day])
	return date.Unix(), isCompact
}

func (s *timeScanner) readYear(allowsTwoDigits bool) int {
	const firstShortYear = 1969
	year, digitCount := s.readNumber(2, 4)
	s.require(digitCount == 4 || (digitCount == 2 && allowsTwoDigits))
	if digitCount == 2 {
		return firstShortYear + (year+2000-firstShortYear)%100
	}
	return year
}

// readFraction follows a decimal separator.
func (s *timeScanner) readFraction(parsed *parsedTime) {
	digits := s.rest[:countDigits(s.rest)]
	s.require(len(digits) > 0)
	s.rest = s.rest[len(digits):]
	for index := range 3 {
		parsed.milliseconds *= 10
		if index < len(digits) {
			parsed.milliseconds += int(digits[index] - '0')
		}
	}
	parsed.isTooExact = len(bytes.TrimRight(digits, "0")) > 3
}

// readClock adds the time of day to parsed.
func (s *timeScanner) readClock(parsed *parsedTime) (hasSeconds bool) {
	var minute, second int
	digitCount := countDigits(s.rest)
	hour, _ := s.readNumber(1, 2)
	hasMinutes := digitCount == 4 || digitCount == 6 || s.skipByte(':')
	if hasMinutes {
		minute = s.readTwoDigits()
		hasSeconds = digitCount == 6 || s.skipByte(':')
	}
	if hasSeconds {
		second = s.readTwoDigits()
	}
	if hasSeconds && (s.skipByte('.') || s.skipByte(',')) {
		s.readFraction(parsed)
	}
	s.skipSpaces()
	isAfternoon, hasMeridiem := s.readMeridiem()
	s.require(hasMinutes || hasMeridiem)
	if hasMeridiem {
		s.require(hour >= 1 && hour <= 12)
		hour %= 12
	}
	if isAfternoon {
		hour += 12
	}
	clock := hour*secondsPerHour + minute*60 + second
	s.require(minute < 60 && second < 60 && clock*1000+parsed.milliseconds <= secondsPerDay*1000)
	parsed.seconds += int64(clock)
	parsed.hasClock = true
	return hasSeconds
}

func (s *timeScanner) readMeridiem() (isAfternoon, isFound bool) {
	if len(s.rest) < len("am") {
		return false, false
	}
	for _, spelling := range [...]string{"am", "pm", "a.m.", "p.m."} {
		if len(s.rest) >= len(spelling) && strings.EqualFold(string(s.rest[:len(spelling)]), spelling) {
			s.rest = s.rest[len(spelling):]
			s.skipSpaces()
			return spelling[0] == 'p', true
		}
	}
	return false, false
}

// readZone converts parsed to UTC if the rest is an offset.
func (s *timeScanner) readZone(parsed *parsedTime) (offsetMinutes int) {
	name := s.readWord()
	if len(name) > 0 && string(name) != "Z" && string(name) != "UTC" && string(name) != "GMT" {
		parsed.zoneName = name
		return 0
	}
	parsed.hasOffset = true
	isWestern := s.skipByte('-')
	if !isWestern && !s.skipByte('+') {
		s.require(len(name) > 0)
		return 0
	}
	hours, digitCount := s.readNumber(1, 2)
	s.require(string(name) != "Z" && (digitCount == 2 || len(name) > 0))
	offsetMinutes = hours * 60
	if s.skipByte(':') || len(s.rest) > 0 {
		minutes := s.readTwoDigits()
		s.require(minutes < 60)
		offsetMinutes += minutes
	}
	if isWestern {
		offsetMinutes = -offsetMinutes
	}
	parsed.seconds -= int64(offsetMinutes) * 60
	return offsetMinutes
}

// parseCalendarTime takes a date with an optional time of day and zone. It guesses no order.
func parseCalendarTime(text []byte, order dateOrder) (parsed parsedTime, _ error) {
	s := timeScanner{rest: text}
	var isCompact, isISO, hasSeconds, followsHyphen bool
	var offsetMinutes int
	parsed.seconds, isCompact = s.readDate(order)
	if len(s.rest) > 0 {
		isISO = s.skipByte('T')
		hasComma := s.skipByte(',')
		s.require(isISO || s.skipByte(' ') || hasComma || isCompact)
		s.skipSpaces()
		hasSeconds = s.readClock(&parsed)
	}
	if len(s.rest) > 0 {
		followsHyphen = s.rest[0] == '-'
		offsetMinutes = s.readZone(&parsed)
	}
	// Only ISO 8601 defines 08:00-09:00 as a time with an offset.
	isUsualOffset := offsetMinutes%60 == 0 || slices.Contains(westernHalfHourOffsets, offsetMinutes)
	switch {
	case s.hasFailed || len(s.rest) > 0:
		return parsed, errTimeSyntax
	case offsetMinutes < -12*60 || offsetMinutes > 14*60:
		return parsed, errInterval
	case followsHyphen && !hasSeconds && (!isISO || !isUsualOffset):
		return parsed, errInterval
	}
	return parsed, nil
}

// parseUnixTime takes a count of seconds or milliseconds since 1970. Its limits refuse a count in the other unit.
func parseUnixTime(text []byte, isMilliseconds bool) (parsedTime, error) {
	s := timeScanner{rest: text}
	parsed := parsedTime{hasOffset: true, hasClock: true}
	minDigitCount, maxDigitCount := 1, 10
	if isMilliseconds {
		minDigitCount, maxDigitCount = 11, 13
	}
	count, _ := s.readNumber(minDigitCount, maxDigitCount)
	parsed.seconds = int64(count)
	if s.skipByte('.') {
		s.readFraction(&parsed)
	}
	if isMilliseconds {
		parsed.isTooExact = parsed.isTooExact || parsed.milliseconds > 0
		parsed.seconds = int64(count / 1000)
		parsed.milliseconds = count % 1000
	}
	if s.hasFailed || len(s.rest) > 0 {
		return parsed, errTimeSyntax
	}
	return parsed, nil
}

// isUnixTime reports whether text can only be Unix seconds or milliseconds, of the years 2001 to 2033.
func isUnixTime(text []byte) bool {
	digitCount := countDigits(text)
	switch {
	case digitCount != 10 && digitCount != 13, text[0] != '1':
		return false
	case digitCount == 13:
		return true
	}
	_, shortYearErr := time.Parse("0601021504", string(text))
	_, hourErr := time.Parse("2006010215", string(text))
	return shortYearErr != nil && (hourErr != nil || text[1] != '9')
}
