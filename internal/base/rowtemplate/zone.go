package rowtemplate

import (
	"fmt"
	"sort"
	"strings"
	"time"
	_ "time/tzdata" // A container may have no zone files.
)

// LoadTimeZone takes an IANA name such as Europe/Berlin, UTC, or a fixed offset such as +01:00.
func LoadTimeZone(name string) (*time.Location, error) {
	if parsed, err := time.Parse("-07:00", name); err == nil {
		_, offset := parsed.Zone()
		if offset >= -12*secondsPerHour && offset <= 14*secondsPerHour {
			return time.FixedZone(name, offset), nil
		}
	}
	zone, err := time.LoadLocation(name)
	// Other names depend on the host, or mislead: EST has no daylight saving, and Etc/GMT+1 lies west of UTC.
	isUnambiguous := name == "UTC" || (strings.Contains(name, "/") && !strings.HasPrefix(name, "Etc/GMT"))
	if err != nil || !isUnambiguous {
		return nil, fmt.Errorf("the time zone is %.80q, expected a name such as Europe/Berlin, UTC, or an offset such as +01:00", name)
	}
	return zone, nil
}

// HasClockChange reports whether the zone's offsets in January and July of year differ.
func HasClockChange(zone *time.Location, year int) bool {
	_, januaryOffset := time.Date(year, time.January, 1, 0, 0, 0, 0, zone).Zone()
	_, julyOffset := time.Date(year, time.July, 1, 0, 0, 0, 0, zone).Zone()
	return januaryOffset != julyOffset
}

func getOffset(zone *time.Location, unixSeconds int64) int64 {
	_, offset := time.Unix(unixSeconds, 0).In(zone).Zone()
	return int64(offset)
}

// zoneDay describes a zone around one local day, which has at most one clock change.
type zoneDay struct {
	// start and end bound the day on the local clock.
	start, end                int64
	offsetBefore, offsetAfter int64
	// changeTime is the Unix time of the change, if the offsets differ.
	changeTime int64
}

// moveTo makes d the day of a local time.
func (d *zoneDay) moveTo(zone *time.Location, local int64) {
	if local >= d.start && local < d.end {
		return
	}
	d.start = local - (local%secondsPerDay+secondsPerDay)%secondsPerDay
	d.end = d.start + secondsPerDay
	first := d.start - secondsPerDay
	d.offsetBefore = getOffset(zone, first)
	d.offsetAfter = getOffset(zone, d.end+secondsPerDay)
	if d.offsetBefore != d.offsetAfter {
		hasChanged := func(index int) bool { return getOffset(zone, first+int64(index)) != d.offsetBefore }
		d.changeTime = first + int64(sort.Search(3*secondsPerDay, hasChanged))
	}
}

// classifyTime reports whether the clock shows a local time before the day's change, and after it.
func (d *zoneDay) classifyTime(local int64) (isBefore, isAfter bool) {
	if d.offsetBefore == d.offsetAfter {
		return true, false
	}
	return local-d.offsetBefore < d.changeTime, local-d.offsetAfter >= d.changeTime
}

// findDayStart returns the first instant of the local day that starts at midnight, even if clocks skip or repeat that.
func (d *zoneDay) findDayStart(zone *time.Location, midnight int64) int64 {
	d.moveTo(zone, midnight)
	if isBefore, isAfter := d.classifyTime(midnight); isAfter && !isBefore {
		return midnight - d.offsetAfter
	}
	return midnight - d.offsetBefore
}
