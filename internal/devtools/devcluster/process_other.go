//go:build !linux

package devcluster

import "syscall"

// getChildAttributes returns the defaults: only Linux has a parent-death signal.
func getChildAttributes() *syscall.SysProcAttr {
	return nil
}
