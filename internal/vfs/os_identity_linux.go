package vfs

import (
	"bytes"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// ReadIdentity names the locked directory until the machine reboots. Containers on one machine get the same result for
// one volume, and a copy gets another. It is empty if the kernel or the file system does not provide all its parts.
func (o *OS) ReadIdentity() string {
	// The birth time tells a reused inode number from the original.
	const mask = unix.STATX_INO | unix.STATX_BTIME
	var status unix.Statx_t
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || unix.Statx(int(o.lock.Fd()), "", unix.AT_EMPTY_PATH, mask, &status) != nil || status.Mask&mask != mask {
		return ""
	}
	return fmt.Sprintf("%s %d:%d %d %d.%09d %s",
		bytes.TrimSpace(bootID), status.Dev_major, status.Dev_minor, status.Ino, status.Btime.Sec, status.Btime.Nsec, o.root)
}
