package rowtemplate

import (
	"slices"
	"sync"
	"time"
)

// Occurrence selects one of the two instants of a local time in the hour that clocks repeat.
type Occurrence uint8

// OccurrenceUnknown is an error for a time that has two instants, unless Options.ReportsRepeatedTimes is set.
const (
	OccurrenceUnknown Occurrence = iota
	OccurrenceEarlier
	OccurrenceLater
)

// neighbourMargin is the distance in milliseconds from a repeated hour up to which the times of its day are reported
// too, since they show the direction of a series.
const neighbourMargin = 3 * secondsPerHour * 1000

// RepeatedTime is what one time filter has found in a record. The zero value means a time far from any repeated hour.
// Both ends of the hour belong to it, since files that label an interval with its end repeat the later one.
type RepeatedTime struct {
	// ChangeTime is the Unix time at which the clocks go back, by Shift milliseconds.
	ChangeTime, Shift int64
	// Elapsed counts the milliseconds on the local clock since the hour's start.
	// Only a neighbour's is negative or above Shift.
	Elapsed int64
	// Default is unknown unless the time, at one of the ends, has only one instant.
	Default Occurrence
	// Chosen is set by the caller, for the next AppendText.
	Chosen Occurrence
}

// IsNeighbour reports whether the time lies before or after the repeated hour, so that it needs no choice.
func (t *RepeatedTime) IsNeighbour() bool { return t.Elapsed < 0 || t.Elapsed > t.Shift }

// GetRepeatedTimes returns an entry for each time filter of the set, or nil if none has found a repeated time since
// ClearRepeatedTimes. It needs Options.ReportsRepeatedTimes.
func (r *Record) GetRepeatedTimes() []RepeatedTime {
	if !r.hasRepeatedTime {
		return nil
	}
	return r.repeatedTimes
}

// ClearRepeatedTimes precedes the first AppendText of each record.
func (r *Record) ClearRepeatedTimes() {
	if r.hasRepeatedTime {
		clear(r.repeatedTimes)
		r.hasRepeatedTime = false
	}
}

// AppendSeries is AppendText with one constant for all local times. For a key, the result names the series of readings.
func (t *Template) AppendSeries(output []byte, record *Record) ([]byte, error) {
	record.omitsLocalTimes = true
	defer func() { record.omitsLocalTimes = false }()
	return t.AppendText(output, record)
}

// clockChangeZones together repeat every local hour that any inhabited zone repeats from the year 2000 on.
var clockChangeZones = []string{
	"Africa/Cairo", "Africa/Casablanca", "Africa/Juba", "Africa/Khartoum", "Africa/Sao_Tome", "Africa/Tripoli",
	"Africa/Tunis", "Africa/Windhoek", "America/Argentina/Catamarca", "America/Argentina/Mendoza",
	"America/Argentina/San_Luis", "America/Argentina/Ushuaia", "America/Asuncion", "America/Boa_Vista",
	"America/Cambridge_Bay", "America/Campo_Grande", "America/Caracas", "America/Ciudad_Juarez",
	"America/Eirunepe", "America/Fortaleza", "America/Goose_Bay", "America/Guatemala", "America/Havana",
	"America/Managua", "America/Metlakatla", "America/Montevideo", "America/New_York", "America/Nuuk",
	"America/Santiago", "America/Scoresbysund", "America/Tegucigalpa", "Asia/Almaty", "Asia/Amman", "Asia/Baghdad",
	"Asia/Baku", "Asia/Beirut", "Asia/Colombo", "Asia/Damascus", "Asia/Dhaka", "Asia/Hebron", "Asia/Jerusalem",
	"Asia/Karachi", "Asia/Khandyga", "Asia/Nicosia", "Asia/Pyongyang", "Asia/Qyzylorda", "Asia/Tbilisi",
	"Asia/Tehran", "Asia/Tomsk", "Asia/Ulaanbaatar", "Atlantic/Stanley", "Australia/Eucla", "Australia/Lord_Howe",
	"Australia/Sydney", "Europe/Athens", "Europe/Berlin", "Europe/Istanbul", "Europe/London", "Europe/Volgograd",
	"Indian/Mauritius", "Pacific/Apia", "Pacific/Auckland", "Pacific/Easter", "Pacific/Fiji", "Pacific/Norfolk",
	"Pacific/Tongatapu",
}

// getRepeatedHours returns the digits of those hours and of their ends: year first, day first and month first, and
// the last of these also on a 12-hour clock.
var getRepeatedHours = sync.OnceValue(func() map[string]bool {
	hours := map[string]bool{}
	end := time.Date(2060, 1, 1, 0, 0, 0, 0, time.UTC).Unix()
	for _, name := range clockChangeZones {
		zone, err := time.LoadLocation(name)
		if err != nil {
			panic(err) // The binary has the zone.
		}
		const step = 7 * secondsPerDay
		for week := time.Date(1990, 1, 1, 0, 0, 0, 0, time.UTC).Unix(); week < end; week += step {
			if getOffset(zone, week+step) < getOffset(zone, week) {
				addRepeatedHours(hours, zone, week, week+step)
			}
		}
	}
	return hours
})

func addRepeatedHours(hours map[string]bool, zone *time.Location, start, end int64) {
	var day zoneDay
	for local := start; local <= end; local += secondsPerDay {
		day.moveTo(zone, local)
		if day.offsetAfter >= day.offsetBefore {
			continue
		}
		first := (day.changeTime + day.offsetAfter) / secondsPerHour
		for hour := first; hour <= (day.changeTime+day.offsetBefore)/secondsPerHour; hour++ {
			for _, layout := range []string{"2006010215", "0201200615", "0102200615", "0102200603"} {
				hours[time.Unix(hour*secondsPerHour, 0).UTC().Format(layout)] = true
			}
		}
	}
}

// listNumbers returns the numbers of key with at least two digits each. The English name of a month is its number.
func listNumbers(numbers [][]byte, key []byte) [][]byte {
	for scanner := (timeScanner{rest: key}); len(scanner.rest) > 0; {
		rest := scanner.rest
		digitCount := countDigits(rest)
		switch month := scanner.readMonthName(); {
		case month > 0:
			numbers = append(numbers, appendTwoDigits(nil, month))
		case digitCount == 1:
			numbers = append(numbers, []byte{'0', rest[0]})
		case digitCount > 1:
			numbers = append(numbers, rest[:digitCount])
		}
		if len(scanner.rest) == len(rest) {
			scanner.rest = rest[max(digitCount, 1):]
		}
	}
	return numbers
}

// MayHoldRepeatedHour reports whether key has a date and hour, in any usual spelling, that the clocks of some zone show
// twice. Two rows with such a key may be different readings.
func MayHoldRepeatedHour(key []byte) bool {
	var numberBuffer [16][]byte
	var digitBuffer [128]byte
	numbers, digits := listNumbers(numberBuffer[:0], key), digitBuffer[:0]
	for _, number := range numbers {
		digits = append(digits, number...)
	}
	return containsRepeatedHour(digits) || hasRepeatedShortDate(numbers) || hasRepeatedHourAfterDay(numbers)
}

// MayHoldRepeatedHourAfterDay is MayHoldRepeatedHour for a key in which `time` has converted only the date.
func MayHoldRepeatedHourAfterDay(key []byte) bool {
	var numberBuffer [16][]byte
	return hasRepeatedHourAfterDay(listNumbers(numberBuffer[:0], key))
}

// hasRepeatedShortDate looks for a day and a month in either order, a year of two digits, and an hour.
func hasRepeatedShortDate(numbers [][]byte) bool {
	isLong := func(number []byte) bool { return len(number) > 2 }
	for ; len(numbers) >= 4; numbers = numbers[1:] {
		if !slices.ContainsFunc(numbers[:3], isLong) &&
			containsRepeatedHour(slices.Concat(numbers[0], numbers[1], []byte("20"), numbers[2], numbers[3][:2])) {
			return true
		}
	}
	return false
}

// hasRepeatedHourAfterDay looks for the start of a local day as `time` writes it, and then an hour.
func hasRepeatedHourAfterDay(numbers [][]byte) bool {
	const layout, maxOffset = "20060102150405", 14 * time.Hour
	for ; len(numbers) >= 2; numbers = numbers[1:] {
		if len(numbers[0]) != len(layout) {
			continue
		}
		dayStart, err := time.Parse(layout, string(numbers[0]))
		if err == nil && getRepeatedHours()[dayStart.Add(maxOffset).Format("20060102")+string(numbers[1][:2])] {
			return true
		}
	}
	return false
}

func containsRepeatedHour(digits []byte) bool {
	const hourLength = len("yyyymmddhh")
	hours := getRepeatedHours()
	for start := 0; start+hourLength <= len(digits); start++ {
		window := digits[start : start+hourLength]
		if (isCentury(window) || isCentury(window[4:])) && hours[string(window)] {
			return true
		}
	}
	return false
}

func isCentury(digits []byte) bool { return slices.Contains([]string{"19", "20"}, string(digits[:2])) }
