package rowtemplate

import (
	"bytes"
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

// RepeatedTime is what one time filter has found in a record. The zero value means a time outside any repeated hour.
// Both ends of the hour belong to it, since files that label an interval with its end repeat the later one.
type RepeatedTime struct {
	// ChangeTime is the Unix time at which the clocks go back, by Shift milliseconds.
	ChangeTime, Shift int64
	// Elapsed counts the milliseconds on the local clock since the hour's start. It is at most Shift.
	Elapsed int64
	// Default is unknown unless the time, at one of the ends, has only one instant.
	Default Occurrence
	// Chosen is set by the caller, for the next AppendText.
	Chosen Occurrence
}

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

// MayHoldRepeatedHour reports whether key has a date and hour, in any usual spelling with digits, that the clocks of
// some zone show twice. Two rows with such a key may be different readings.
func MayHoldRepeatedHour(key []byte) bool {
	const hourLength = len("yyyymmddhh")
	var buffer [128]byte
	digits := buffer[:0]
	for number := range bytes.FieldsFuncSeq(key, func(character rune) bool { return character < '0' || character > '9' }) {
		if len(number) == 1 {
			digits = append(digits, '0')
		}
		digits = append(digits, number...)
	}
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
