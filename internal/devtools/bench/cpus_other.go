//go:build !linux

package bench

import "fmt"

func listAllowedCPUs() ([]int, error) {
	return nil, fmt.Errorf("%w: pinning needs Linux; use --unpinned", ErrInvalidOptions)
}
