package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

func TestCollectionTimeoutRestartsOnlyWhileUpgradesProgress(t *testing.T) {
	// Each attempt takes over a third of progressTimeout, and fails. The attempt after the last of counts succeeds.
	for _, test := range []struct {
		name                 string
		counts               []int
		expectedAttemptCount int
	}{
		{"upgrades outlast the timeout", []int{25, 20, 15, 10, 5, 0}, 7},
		{"garbage without upgrades", []int{0, 0, 0, 0, 0, 0}, 3},
		{"garbage after the upgrades", []int{5, 0, 0, 0, 0, 0}, 5},
		{"no new minimum", []int{5, 6, 5, 6, 5, 6}, 3},
		{"failed attempts", []int{unknownCount, 5, unknownCount, 5, 5, 5}, 3},
	} {
		attemptCount := 0
		var checkErr error
		err := sched.NewSimulation(1).Run(func(process *sched.Process) {
			checkErr = (&client{process: process}).waitForCollection(func() (int, error) {
				process.Sleep(progressTimeout/3 + time.Second)
				if attemptCount++; attemptCount > len(test.counts) {
					return 0, nil
				}
				return test.counts[attemptCount-1], errors.New("the bucket holds garbage")
			})
		})
		if err != nil {
			t.Fatal(err)
		}
		if attemptCount != test.expectedAttemptCount || (checkErr == nil) != (attemptCount > len(test.counts)) {
			t.Errorf("%s: got error %v after %d attempts, expected %d attempts", test.name, checkErr, attemptCount, test.expectedAttemptCount)
		}
	}
}
