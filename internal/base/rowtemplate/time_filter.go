package rowtemplate

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"
)

// timeSource is the kind of text that a time filter takes.
type timeSource uint8

const (
	sourceCalendar timeSource = iota
	sourceUnixSeconds
	sourceUnixMilliseconds
	sourceSpreadsheet
)

var (
	dateOrders  = map[string]dateOrder{"ymd": yearFirst, "dmy": dayFirst, "mdy": monthFirst}
	timeSources = map[string]timeSource{"unix": sourceUnixSeconds, "unixms": sourceUnixMilliseconds, "excel": sourceSpreadsheet}
)

// timeFilter converts a time to yyyymmddhhmmss.
type timeFilter struct {
	// index selects the filter's state in a Record.
	index  int
	zone   *time.Location
	source timeSource
	order  dateOrder
	// isIntervalEnd reads a local time with the offset that applied just before it.
	isIntervalEnd                    bool
	dropsFraction, keepsMilliseconds bool
	reportsRepeatedTimes             bool
}

// addZoneUser returns the index of a filter's state in each Record.
func (s *Set) addZoneUser() int {
	s.zoneUserCount++
	return s.zoneUserCount - 1
}

func (s *Set) parseTimeFilter(words []string) (filter, error) {
	f := &timeFilter{index: s.addZoneUser(), zone: s.options.TimeZone, order: yearFirst}
	f.reportsRepeatedTimes = s.options.ReportsRepeatedTimes
	for index, word := range words {
		order, isOrder := dateOrders[word]
		source, isSource := timeSources[word]
		switch {
		case isOrder && index == 0:
			f.order = order
		case isSource && index == 0:
			f.source = source
		case word == "end":
			f.isIntervalEnd = true
		case word == "floor":
			f.dropsFraction = true
		case word == "ms":
			f.keepsMilliseconds = true
		default:
			return nil, fmt.Errorf("the time filter has the argument %.40q, expected "+
				"time [dmy|mdy|unix|unixms|excel] [end] [floor] [ms]", word)
		}
	}
	return f.convertTime, nil
}

func (f *timeFilter) parseTime(text []byte) (parsedTime, error) {
	switch {
	case f.source == sourceSpreadsheet:
		return parseSpreadsheetTime(text)
	case f.source != sourceCalendar:
		return parseUnixTime(text, f.source == sourceUnixMilliseconds)
	case f.order == yearFirst && isUnixTime(text):
		return parseUnixTime(text, countDigits(text) > 10)
	}
	return parseCalendarTime(text, f.order)
}

// parseSpreadsheetTime takes days since 30 December 1899, whose fraction is exact only to about a second.
func parseSpreadsheetTime(text []byte) (parsedTime, error) {
	const daysBefore1970, maxDayCount = 25569, 100_000
	dayCount, err := strconv.ParseFloat(string(bytes.ReplaceAll(text, []byte(","), []byte("."))), 64)
	if isInRange := dayCount >= daysBefore1970 && dayCount < maxDayCount; err != nil || !isInRange {
		return parsedTime{}, errTimeSyntax
	}
	return parsedTime{seconds: int64(math.Round((dayCount - daysBefore1970) * secondsPerDay)), hasClock: true}, nil
}

func (f *timeFilter) describeSyntax() string {
	switch f.source {
	case sourceUnixSeconds:
		return "Unix seconds such as 1738366200; `time unixms` takes milliseconds"
	case sourceUnixMilliseconds:
		return "Unix milliseconds such as 1738366200000; `time unix` takes seconds"
	case sourceSpreadsheet:
		return "a spreadsheet's count of days such as 45688.5"
	default:
		return "a time such as " + f.order.example + " 23:30:00; `time`, `time dmy` and `time mdy` select the order, " +
			"and `time unix`, `time unixms` and `time excel` take numbers"
	}
}

func (f *timeFilter) convertTime(output []byte, start int, record *Record) ([]byte, error) {
	text := bytes.TrimSpace(output[start:])
	parsed, err := f.parseTime(text)
	if errors.Is(err, errTimeSyntax) {
		return nil, fmt.Errorf("%.80q is not %s", text, f.describeSyntax())
	}
	if hasFraction := parsed.isTooExact || (parsed.milliseconds > 0 && !f.keepsMilliseconds); hasFraction && !f.dropsFraction {
		return nil, fmt.Errorf("%.80q has a fraction of a second; `time ms` keeps milliseconds, and `time floor` drops the rest", text)
	}
	if err == nil && !parsed.hasOffset {
		err = f.convertLocalTime(&parsed, record)
	}
	if err != nil {
		return nil, fmt.Errorf("%.80q %w", text, err)
	}
	output, err = appendTimeDigits(output[:start], parsed.seconds)
	if f.keepsMilliseconds {
		output = appendTwoDigits(append(output, byte('0'+parsed.milliseconds/100)), parsed.milliseconds%100)
	}
	return output, err
}

// convertLocalTime makes parsed.seconds a Unix time, if the filter has a zone.
func (f *timeFilter) convertLocalTime(parsed *parsedTime, record *Record) error {
	day := &record.zoneDays[f.index]
	switch {
	case f.zone == nil && parsed.zoneName != nil:
		return errors.New("has the abbreviation of a zone, which needs the name of the time zone, such as Europe/Berlin")
	case f.zone == nil:
		record.hasUnconvertedTime = true
		return nil
	case !parsed.hasClock:
		record.hasConvertedDate = true
		parsed.seconds = day.findDayStart(f.zone, parsed.seconds)
		return nil
	case record.omitsLocalTimes:
		*parsed = parsedTime{}
		return nil
	}
	day.moveTo(f.zone, parsed.seconds)
	occurrence, err := f.selectOccurrence(parsed, day, record)
	if occurrence == OccurrenceLater {
		parsed.seconds -= day.offsetAfter
	} else {
		parsed.seconds -= day.offsetBefore
	}
	return err
}

// selectOccurrence says which of the day's offsets applies.
func (f *timeFilter) selectOccurrence(parsed *parsedTime, day *zoneDay, record *Record) (Occurrence, error) {
	if parsed.zoneName != nil {
		return f.matchZoneName(parsed, day)
	}
	local := parsed.seconds
	if f.isIntervalEnd && parsed.milliseconds == 0 {
		local--
	}
	occurrence := OccurrenceUnknown
	switch isBefore, isAfter := day.classifyTime(local); {
	case !isBefore && !isAfter:
		return occurrence, fmt.Errorf("does not exist in %s, whose clocks skip it; check the time zone, "+
			"and use `time end` only for the ends of intervals that are written on the clock before the change", f.zone)
	case !isAfter:
		occurrence = OccurrenceEarlier
	case !isBefore:
		occurrence = OccurrenceLater
	}
	shift := (day.offsetBefore - day.offsetAfter) * 1000
	elapsed := (parsed.seconds-day.changeTime-day.offsetAfter)*1000 + int64(parsed.milliseconds)
	// Some files have the newest day first, and its times ascending, so another day says nothing about the direction.
	isSameDay := parsed.seconds/secondsPerDay == (day.changeTime+day.offsetAfter)/secondsPerDay
	margin := int64(0)
	if isSameDay {
		margin = neighbourMargin
	}
	if f.reportsRepeatedTimes && shift > 0 && elapsed >= -margin && elapsed <= shift+margin {
		repeated := &record.repeatedTimes[f.index]
		*repeated = RepeatedTime{ChangeTime: day.changeTime, Shift: shift, Elapsed: elapsed, Default: occurrence, Chosen: repeated.Chosen}
		record.hasRepeatedTime = true
		if repeated.IsNeighbour() {
			repeated.Chosen = occurrence
		}
		return repeated.Chosen, nil
	}
	if occurrence == OccurrenceUnknown {
		return occurrence, fmt.Errorf("occurs twice in %s, whose clocks go back then; add its offset", f.zone)
	}
	return occurrence, nil
}

// matchZoneName finds the offset that an abbreviation such as CEST stands for.
func (f *timeFilter) matchZoneName(parsed *parsedTime, day *zoneDay) (Occurrence, error) {
	// The instant of the change has both names, as the end of one interval and the start of the next.
	hasName := func(offset, margin int64) bool {
		name, actualOffset := time.Unix(parsed.seconds-offset-margin, 0).In(f.zone).Zone()
		return name == string(parsed.zoneName) && int64(actualOffset) == offset
	}
	switch {
	case hasName(day.offsetBefore, 0) || hasName(day.offsetBefore, 1):
		return OccurrenceEarlier, nil
	case hasName(day.offsetAfter, 0):
		return OccurrenceLater, nil
	}
	return OccurrenceUnknown, fmt.Errorf("has an abbreviation that %s does not use at that time", f.zone)
}

func appendTwoDigits(output []byte, number int) []byte {
	return append(output, byte('0'+number/10), byte('0'+number%10))
}

func appendTimeDigits(output []byte, unixSeconds int64) ([]byte, error) {
	instant := time.Unix(unixSeconds, 0).UTC()
	year, month, day := instant.Date()
	hour, minute, second := instant.Clock()
	if year < 0 || year > 9999 {
		return nil, fmt.Errorf("the year in UTC is %d, expected 0 to 9999", year)
	}
	for _, number := range [...]int{year / 100, year % 100, int(month), day, hour, minute, second} {
		output = appendTwoDigits(output, number)
	}
	return output, nil
}

// newPeriodFilter follows a time filter. It moves the start of a day to that of the period whose number, counted from
// 1, is in a column. Such a day has fewer or more periods if the clocks change.
func (s *Set) newPeriodFilter(minutes, columnIndex int) filter {
	index, zone := s.addZoneUser(), s.options.TimeZone
	if zone == nil {
		zone = time.UTC
	}
	return func(output []byte, start int, record *Record) ([]byte, error) {
		end := len(output)
		output, err := record.appendField(output, columnIndex)
		if err != nil {
			return nil, err
		}
		record.hasConvertedDate = false
		parsed, err := parseCalendarTime(output[start:end], yearFirst)
		day := &record.zoneDays[index]
		// Noon lies in the day even if the clocks skip its midnight.
		noon := parsed.seconds + getOffset(zone, parsed.seconds) + 12*secondsPerHour
		midnight := noon - noon%secondsPerDay
		if err != nil || day.findDayStart(zone, midnight) != parsed.seconds {
			return nil, fmt.Errorf("%.80q is not the start of a day, which `period` expects from `time`", output[start:end])
		}
		periodCount := int(day.findDayStart(zone, midnight+secondsPerDay)-parsed.seconds) / 60 / minutes
		number, err := strconv.Atoi(string(bytes.TrimSpace(output[end:])))
		if err != nil || number < 1 || number > periodCount {
			return nil, fmt.Errorf("the period is %.40q, expected 1 to %d on that day in the time zone %s", output[end:], periodCount, zone)
		}
		return appendTimeDigits(output[:start], parsed.seconds+int64((number-1)*minutes*60))
	}
}
