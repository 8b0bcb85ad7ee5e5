package gc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/tiering/recoverypoint"
)

const (
	// shardCount divides the objects by the first two hexadecimal digits of their IDs.
	shardCount             = 256
	encodedUseSize         = 21
	segmentReadConcurrency = 4

	flagPartlyErased, flagPartial = 1, 2
)

// useStore partitions the references of a walk by shard. Whenever segmentLength of them are in memory, it moves them
// into a temporary object, so that the memory of a cycle does not grow with the cold data. It is not thread-safe
// until the last addUse.
type useStore struct {
	*collector
	namePrefix    string
	segmentLength int
	useCount      int
	// shards holds the encoded references that are in no segment.
	shards   [shardCount][]byte
	segments []useSegment
	// err is the first failure to store a segment.
	err error
}

type useSegment struct {
	name    string
	extents [shardCount]segmentExtent
}

// segmentExtent has the only copy of its checksum, so no other bytes can pass for the references.
type segmentExtent struct {
	offset, length int64
	checksum       uint64
}

func (c *collector) newUseStore(writer *recoverypoint.Writer) *useStore {
	return &useStore{collector: c, namePrefix: writer.GetScratchPrefix(), segmentLength: writer.GetSegmentLength()}
}

func (s *useStore) addUse(use objectUse, holderIndex int) {
	shard := &s.shards[use.Object.Random[0]]
	var flags byte
	if use.IsPartlyErased {
		flags |= flagPartlyErased
	}
	if use.IsPartial {
		flags |= flagPartial
	}
	*shard = binary.LittleEndian.AppendUint64(*shard, uint64(use.Object.GetFingerprint()))
	for _, field := range [...]int64{use.Bytes, use.ObjectSize, int64(holderIndex)} {
		*shard = binary.LittleEndian.AppendUint32(*shard, uint32(field))
	}
	*shard = append(*shard, flags)
	if s.useCount++; s.useCount%s.segmentLength == 0 {
		s.storeSegment()
	}
}

func appendDecodedUses(uses useList, data []byte) useList {
	for encoded := range slices.Chunk(data, encodedUseSize) {
		uses = append(uses, indexedUse{
			fingerprint: fingerprint(binary.LittleEndian.Uint64(encoded)), bytes: binary.LittleEndian.Uint32(encoded[8:]),
			objectSize: binary.LittleEndian.Uint32(encoded[12:]), holderIndex: binary.LittleEndian.Uint32(encoded[16:]),
			isPartlyErased: encoded[20]&flagPartlyErased != 0, isPartial: encoded[20]&flagPartial != 0,
		})
	}
	return uses
}

func (s *useStore) storeSegment() {
	segment := useSegment{name: s.namePrefix + strconv.Itoa(len(s.segments))}
	data := make([]byte, 0, s.segmentLength*encodedUseSize)
	for index, shard := range s.shards {
		segment.extents[index] = segmentExtent{int64(len(data)), int64(len(shard)), xxh3.Hash(shard)}
		data, s.shards[index] = append(data, shard...), shard[:0]
	}
	if s.err == nil {
		s.segments = append(s.segments, segment)
		s.err = s.Objects.PutVerified(objstore.PriorityCollection, segment.name, data, s.getDeadline())
	}
}

// loadShards returns all references to the objects of the shards from first to before end, or an error.
func (s *useStore) loadShards(first, end int) (useList, error) {
	if s.err != nil {
		return nil, fmt.Errorf("store the references of the walk: %w", s.err)
	}
	var byteCount int64
	for index := first; index < end; index++ {
		byteCount += int64(len(s.shards[index]))
		for i := range s.segments {
			byteCount += s.segments[i].extents[index].length
		}
	}
	uses, mutex := make(useList, 0, byteCount/encodedUseSize), sched.NewMutex(s.Scheduler)
	for index := first; index < end; index++ {
		uses = appendDecodedUses(uses, s.shards[index])
		err := sched.RunParallel(s.Scheduler, len(s.segments), segmentReadConcurrency, func(i int) error {
			data, err := s.readExtent(s.segments[i].name, s.segments[i].extents[index])
			mutex.Lock()
			defer mutex.Unlock()
			uses = appendDecodedUses(uses, data)
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("read the references of the walk: %w", err)
		}
	}
	uses.sortUses()
	return uses, nil
}

func (s *useStore) readExtent(name string, extent segmentExtent) ([]byte, error) {
	if extent.length == 0 {
		return nil, nil
	}
	verify := func(data []byte) error {
		if xxh3.Hash(data) != extent.checksum {
			return fmt.Errorf("%w: %d bytes at offset %d fail their checksum", codec.ErrCorrupt, extent.length, extent.offset)
		}
		return nil
	}
	request := objstore.ReadRequest{Priority: objstore.PriorityCollection, Name: name, Offset: extent.offset, Length: extent.length}
	data, err := s.Objects.Read(request, verify, s.getDeadline())
	if errors.Is(err, objstore.ErrNotFound) {
		// A later cycle has dropped this cycle's point.
		return nil, fmt.Errorf("%w: %w", errBusy, err)
	} else if err != nil {
		return nil, err
	}
	return data, nil
}

// release frees the memory and deletes the segments. Those that remain are deleted with the point.
func (s *useStore) release() {
	var names []string
	for i := range s.segments {
		names = append(names, s.segments[i].name)
	}
	if len(names) > 0 {
		_ = s.Objects.Delete(objstore.PriorityCollection, names, s.getDeadline())
	}
	s.shards, s.segments, s.err = [shardCount][]byte{}, nil, errors.New("the references were released")
}
