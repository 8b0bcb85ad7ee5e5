//go:build !linux

package devcluster

import (
	"errors"
	"time"
)

func interceptSyncs(func() error, func() time.Duration, <-chan struct{}) error {
	return errors.New("delaying syncs needs Linux")
}
