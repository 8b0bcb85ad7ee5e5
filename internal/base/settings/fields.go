package settings

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
)

// field converts one member of Settings to and from text.
type field struct {
	parse  func(*Settings, string) error
	format func(*Settings) string
}

func newField[T any](locate func(*Settings) *T, parse func(string) (T, error), format func(T) string) field {
	return field{
		parse: func(s *Settings, text string) error {
			value, err := parse(text)
			if err == nil {
				*locate(s) = value
			}
			return err
		},
		format: func(s *Settings) string { return format(*locate(s)) },
	}
}

func newBoolField(locate func(*Settings) *bool) field {
	return newField(locate, func(text string) (bool, error) {
		value, err := strconv.ParseBool(text)
		if err != nil {
			return false, errors.New("expected true or false")
		}
		return value, nil
	}, strconv.FormatBool)
}

func newChoiceField(locate func(*Settings) *int, choices ...int) field {
	return newField(locate, func(text string) (int, error) {
		value, err := strconv.Atoi(text)
		if err != nil || !slices.Contains(choices, value) {
			return 0, fmt.Errorf("expected one of %v", choices)
		}
		return value, nil
	}, strconv.Itoa)
}

func newCountField(locate func(*Settings) *int, minimum int) field {
	return newField(locate, func(text string) (int, error) {
		value, err := strconv.Atoi(text)
		if err != nil || value < minimum {
			return 0, fmt.Errorf("expected an integer of at least %d", minimum)
		}
		return value, nil
	}, strconv.Itoa)
}

func newDurationField(locate func(*Settings) *time.Duration, minimum time.Duration) field {
	return newField(locate, func(text string) (time.Duration, error) {
		value, err := time.ParseDuration(text)
		if err != nil || value < minimum {
			return 0, fmt.Errorf("expected a duration of at least %s, such as 90s, 10m or 24h", minimum)
		}
		return value, nil
	}, time.Duration.String)
}

func newSizeField(locate func(*Settings) *int64, minimum int64) field {
	return newField(locate, func(text string) (int64, error) {
		value, err := ParseSize(text)
		if err == nil && value < minimum {
			err = fmt.Errorf("expected a size of at least %s", FormatSize(minimum))
		}
		return value, err
	}, FormatSize)
}

// newOptionalSizeField is a size field that also accepts 0.
func newOptionalSizeField(locate func(*Settings) *int64, minimum int64) field {
	return newField(locate, func(text string) (int64, error) {
		value, err := ParseSize(text)
		if err == nil && value != 0 && value < minimum {
			err = fmt.Errorf("expected 0 or a size of at least %s", FormatSize(minimum))
		}
		return value, err
	}, FormatSize)
}

// ParseSize parses a byte count such as 4096, 256MiB or 1.5GB.
func ParseSize(text string) (int64, error) {
	value, err := humanize.ParseBytes(text)
	if err != nil || value > math.MaxInt64 {
		return 0, errors.New("expected a size below 8EiB, such as 4096, 256MiB or 1.5GB")
	}
	return int64(value), nil
}

// FormatSize formats a byte count without rounding, in the largest binary unit
// that divides it.
func FormatSize(size int64) string {
	unit := ""
	for _, next := range []string{"KiB", "MiB", "GiB", "TiB"} {
		if size == 0 || size%1024 != 0 {
			break
		}
		size, unit = size/1024, next
	}
	return strconv.FormatInt(size, 10) + unit
}
