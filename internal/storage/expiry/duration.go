package expiry

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// Duration is how long a key stays after its last write.
type Duration time.Duration

const (
	// Forever exempts a prefix from the rule of a shorter one.
	Forever     Duration = math.MaxInt64
	minDuration          = Duration(time.Second)
	day                  = Duration(24 * time.Hour)
)

// ParseDuration accepts the syntax of time.ParseDuration, whole days such as 365d, whole years such as 7y, and "forever".
func ParseDuration(text string) (Duration, error) {
	if text == Forever.String() {
		return Forever, nil
	}
	number, hasDays := strings.CutSuffix(text, "d")
	if dayCount, err := strconv.ParseUint(number, 10, 16); hasDays && err == nil && dayCount > 0 {
		return Duration(dayCount) * day, nil
	}
	number, hasYears := strings.CutSuffix(text, "y")
	if yearCount, err := strconv.ParseUint(number, 10, 8); hasYears && err == nil && yearCount > 0 {
		return convertYears(Duration(yearCount)), nil
	}
	duration, err := time.ParseDuration(text)
	if err != nil || Duration(duration) < minDuration {
		return 0, fmt.Errorf("duration is %.40q, expected at least 1s, such as 12h, 365d or 7y, or forever", text)
	}
	return Duration(duration), nil
}

// convertYears counts the most leap days that yearCount years can have, so that nothing expires early.
func convertYears(yearCount Duration) Duration { return (365*yearCount + (yearCount+3)/4) * day }

// String returns a form that ParseDuration reads.
func (d Duration) String() string {
	switch {
	case d == Forever:
		return "forever"
	case d > 0 && d%day == 0 && d/day <= math.MaxUint16:
		return fmt.Sprintf("%dd", int64(d/day))
	}
	return time.Duration(d).String()
}
