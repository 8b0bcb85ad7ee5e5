package bench

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// The phase names that change boundaries. Any other name is only a label.
const (
	phaseEvening = "evening"
	phaseNight   = "night"
)

// maxScheduleDuration bounds the memory of the per-second histograms.
const maxScheduleDuration = 2 * time.Hour

// Phase is a period with one offered rate.
type Phase struct {
	Name string `json:"name"`
	// Rate is the puts per second of all load machines together. Zero pauses the load.
	Rate    int `json:"rate"`
	Seconds int `json:"seconds"`
}

// Schedule is a series of phases with no gaps between them.
type Schedule []Phase

// ParseSchedule parses comma-separated phases of the form NAME:RATE:DURATION.
func ParseSchedule(text string) (schedule Schedule, _ error) {
	for item := range strings.SplitSeq(text, ",") {
		fields := strings.Split(item, ":")
		if len(fields) != 3 {
			return nil, fmt.Errorf("%w: phase %q is not NAME:RATE:DURATION", ErrInvalidOptions, item)
		}
		rate, rateErr := strconv.Atoi(fields[1])
		duration, durationErr := time.ParseDuration(fields[2])
		if rateErr != nil || durationErr != nil || duration%time.Second != 0 {
			return nil, fmt.Errorf("%w: phase %q needs an integer rate and a duration of whole seconds", ErrInvalidOptions, item)
		}
		schedule = append(schedule, Phase{Name: fields[0], Rate: rate, Seconds: int(duration / time.Second)})
	}
	return schedule, schedule.validatePhases()
}

func (s Schedule) validatePhases() error {
	for _, phase := range s {
		err := errors.Join(checkBounds("rate", phase.Rate, 0, maxRate), checkBounds("seconds", phase.Seconds, 1, int(maxScheduleDuration/time.Second)))
		if err != nil {
			return fmt.Errorf("phase %q: %w", phase.Name, err)
		}
	}
	return checkBounds("schedule duration", s.getDuration(), time.Second, maxScheduleDuration)
}

// getStart returns the time at which the phase with the index starts, and its predecessor ends.
func (s Schedule) getStart(phaseIndex int) (start time.Duration) {
	for _, phase := range s[:phaseIndex] {
		start += time.Duration(phase.Seconds) * time.Second
	}
	return start
}

func (s Schedule) getDuration() time.Duration { return s.getStart(len(s)) }

// getLoad returns the highest rate and the number of puts.
func (s Schedule) getLoad() (peakRate int, putCount float64) {
	for _, phase := range s {
		peakRate, putCount = max(peakRate, phase.Rate), putCount+float64(phase.Rate)*float64(phase.Seconds)
	}
	return peakRate, putCount
}
