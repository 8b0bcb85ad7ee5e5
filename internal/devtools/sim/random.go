package sim

import (
	"math"
	"math/rand/v2"
	"time"
)

// drawDuration is log-uniform, so that every order of magnitude between minimum and maximum is as likely as any other.
func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return time.Duration(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), random.Float64()))
}

func drawItem[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

func drawBool(random *rand.Rand) bool { return random.IntN(2) == 0 }

// drawSubset keeps each item with the given probability.
func drawSubset[T any](random *rand.Rand, items []T, probability float64) (subset []T) {
	for _, item := range items {
		if random.Float64() < probability {
			subset = append(subset, item)
		}
	}
	return subset
}
