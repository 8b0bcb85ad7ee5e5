package rowtemplate

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"
)

// dateLayouts is indexed by the argument of the time filter.
var dateLayouts = map[string]string{"": "2006-1-2", "dmy": "2-1-2006", "mdy": "1-2-2006"}

// zoneLayouts is indexed by the length of the zone.
var zoneLayouts = map[int]string{1: "Z07", 3: "Z07", 5: "Z0700", 6: "Z07:00"}

// westernHalfHourOffsets are the only offsets west of UTC, in minutes, that zones have between whole hours.
var westernHalfHourOffsets = []int{-570, -270, -210, -150}

// mayBeInterval reports whether a time without seconds, with the zone -HH:MM, can be the start and end of an interval.
// Only ISO 8601 defines 08:00-09:00 as a time with an offset.
func mayBeInterval(text string, offsetMinutes int) bool {
	_, err := time.Parse("2006-01-02T", text[:min(len(text), len("2006-01-02T"))])
	return err != nil || offsetMinutes%60 != 0 && !slices.Contains(westernHalfHourOffsets, offsetMinutes)
}

// newTimeFilter converts a date with an optional time of day and zone to yyyymmddhhmmss. It guesses no order.
func newTimeFilter(order string) filter {
	return func(output []byte, start int, _ *Record) ([]byte, error) {
		text := string(bytes.TrimSpace(output[start:]))
		date, clock := text, "0:00"
		if index := strings.IndexAny(text, " T"); index >= 0 {
			date, clock = text[:index], text[index+1:]
		}
		clockLayout, zoneIndex := "15:04:05", strings.IndexAny(clock+"Z", "Z+-")
		if strings.Count(clock[:zoneIndex], ":") == 1 {
			clockLayout = "15:04"
		}
		clockLayout += zoneLayouts[len(clock)-zoneIndex]
		parsed, err := time.Parse(dateLayouts[order]+" "+clockLayout, strings.ReplaceAll(strings.ReplaceAll(date, "/", "-"), ".", "-")+" "+clock)
		if err != nil || parsed.Nanosecond() != 0 {
			return nil, fmt.Errorf("%.80q is not a time in whole seconds such as %s; the filters `time`, `time dmy` and `time mdy` select the order",
				text, time.Date(2025, 1, 31, 23, 30, 0, 0, time.UTC).Format(dateLayouts[order]+" 15:04:05"))
		}
		_, offset := parsed.Zone()
		if offset < -12*3600 || offset > 14*3600 || strings.HasPrefix(clockLayout, "15:04Z") && clock[zoneIndex] == '-' && mayBeInterval(text, offset/60) {
			return nil, fmt.Errorf("%.80q may be an interval, or has an offset that no zone has; select an interval's start with `slice`, or write a zone as in 2025-01-31T23:30:00-05:00", text)
		}
		return parsed.UTC().AppendFormat(output[:start], "20060102150405"), nil
	}
}
