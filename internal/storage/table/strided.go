package table

import (
	"encoding/binary"
	"unsafe"
)

// These two loops run for each few bytes of a packed block. They check their bounds once, which halves their instructions.

const (
	// A move of moveSize bytes is one load and one store on amd64 and arm64.
	moveSize = 16
	// differenceSize bytes of each item are compared in one pass, with all accumulators in registers.
	differenceSize = 32
)

// copyStrided copies length bytes for each of itemCount items, in order. It may overwrite the moveSize-1 bytes after
// each item of target, which must include those of the last. A sourceStride of 0 repeats the first item.
func copyStrided(target []byte, targetStride int, source []byte, sourceStride, length, itemCount int) {
	if length == 0 || itemCount == 0 {
		return
	}
	movedLength := (length + moveSize - 1) / moveSize * moveSize
	if len(source) < (itemCount-1)*sourceStride+movedLength {
		// The last moves would read beyond source.
		exactCount := itemCount
		if sourceStride > 0 {
			exactCount = min(itemCount, (moveSize+sourceStride-1)/sourceStride)
		}
		itemCount -= exactCount
		copyStrided(target, targetStride, source, sourceStride, length, itemCount)
		for i := itemCount; i < itemCount+exactCount; i++ {
			copy(target[i*targetStride:][:length], source[i*sourceStride:][:length])
		}
		return
	}
	_ = target[(itemCount-1)*targetStride+movedLength-1]
	moveItems(unsafe.Pointer(&target[0]), targetStride, unsafe.Pointer(&source[0]), sourceStride, length, itemCount)
}

//go:noinline
func moveItems(target unsafe.Pointer, targetStride int, source unsafe.Pointer, sourceStride, length, itemCount int) {
	type move = [moveSize]byte
	targetOffset, sourceOffset := 0, 0
	if length <= moveSize {
		for range itemCount {
			*(*move)(unsafe.Add(target, targetOffset)) = *(*move)(unsafe.Add(source, sourceOffset))
			targetOffset += targetStride
			sourceOffset += sourceStride
		}
		return
	}
	for range itemCount {
		for offset := 0; offset < length; offset += moveSize {
			*(*move)(unsafe.Add(target, targetOffset+offset)) = *(*move)(unsafe.Add(source, sourceOffset+offset))
		}
		targetOffset += targetStride
		sourceOffset += sourceStride
	}
}

// findDifferences sets the bits in which the first differenceSize bytes of any item differ from those of the first item.
//
//go:noinline
func findDifferences(differences *[differenceSize]byte, items []byte, stride, itemCount int) {
	lastOffset := (itemCount - 1) * stride
	_ = items[lastOffset+differenceSize-1]
	start := unsafe.Pointer(&items[0])
	getWord := func(offset int) uint64 { return binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(start, offset))[:]) }
	first0, first1, first2, first3 := getWord(0), getWord(8), getWord(16), getWord(24)
	var difference0, difference1, difference2, difference3 uint64
	for offset := lastOffset; offset > 0; offset -= stride {
		difference0 |= getWord(offset) ^ first0
		difference1 |= getWord(offset+8) ^ first1
		difference2 |= getWord(offset+16) ^ first2
		difference3 |= getWord(offset+24) ^ first3
	}
	binary.LittleEndian.PutUint64(differences[0:], difference0)
	binary.LittleEndian.PutUint64(differences[8:], difference1)
	binary.LittleEndian.PutUint64(differences[16:], difference2)
	binary.LittleEndian.PutUint64(differences[24:], difference3)
}
