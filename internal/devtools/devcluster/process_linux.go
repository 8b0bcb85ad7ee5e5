package devcluster

import "syscall"

// getChildAttributes makes the kernel kill a child whose parent dies without closing the cluster.
func getChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
