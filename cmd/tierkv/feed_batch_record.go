package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/curlew-grid/tierkv/internal/base/codec"
)

// While `feed read` appends a batch of JSON lines to a file, the extended attribute batchAttribute has its offset, its size
// and the checksum of its first line. A kill or a full disk leaves the attribute, and so shows which lines are not a whole batch.
const batchAttribute, batchAttributeFormat = "user.tierkv.batch", "%d %d %d"

func computeFirstLineChecksum(lines []byte) uint32 {
	line, _, _ := bytes.Cut(lines, []byte("\n"))
	return codec.ComputeChecksum(line)
}

// runRecordedBatch calls write, which appends lines to file. It also does so if the file system has no extended attributes.
// Without the lock it stores no record, since another run would take the write in progress for that of a killed one.
func runRecordedBatch(file *os.File, lines []byte, isLocked bool, write func() error) error {
	descriptor := int(file.Fd())
	info, err := file.Stat()
	if err != nil || !isLocked || lines[0] != '{' ||
		unix.Fsetxattr(descriptor, batchAttribute, fmt.Appendf(nil, batchAttributeFormat, info.Size(), len(lines), computeFirstLineChecksum(lines)), 0) != nil {
		// An earlier record must not cover these lines.
		_ = unix.Fremovexattr(descriptor, batchAttribute)
	}
	if err = write(); err == nil {
		_ = unix.Fremovexattr(descriptor, batchAttribute)
	}
	return err
}

// findUnfinishedBatch returns the offset of the recorded batch if file ends inside it, and no other program has changed its lines. file may be nil.
func findUnfinishedBatch(file *os.File) (offset int64, isFound bool) {
	info, err := file.Stat()
	if err != nil {
		return 0, false
	}
	var size int64
	var checksum uint32
	record := make([]byte, 64)
	if length, err := unix.Fgetxattr(int(file.Fd()), batchAttribute, record); err != nil {
		return 0, false
	} else if _, err = fmt.Sscanf(string(record[:length]), batchAttributeFormat, &offset, &size, &checksum); err != nil ||
		info.Size() <= offset || info.Size() >= offset+size {
		return 0, false
	}
	lines := make([]byte, info.Size()-offset)
	if _, err := file.ReadAt(lines, offset); err != nil || computeFirstLineChecksum(lines) != checksum {
		return 0, false
	}
	for line := range bytes.Lines(lines) {
		if text, isComplete := bytes.CutSuffix(line, []byte("\n")); isComplete && (!json.Valid(text) || findSequence(text) == 0) {
			return 0, false
		}
	}
	return offset, true
}
