package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/codec"
)

// An atomic write has at most MaxAtomicCount mutations, whose keys, values and expected values total at most MaxAtomicSize bytes.
const (
	MaxAtomicCount = 64
	MaxAtomicSize  = MaxValueSize
)

const (
	// deleteBit and correctingBit, in a mutation's condition byte, are Mutation.IsDelete and Mutation.IsCorrecting.
	deleteBit, correctingBit = 1 << 7, 1 << 6
	// mutationOverhead bounds the condition byte and the length prefixes of a valid mutation.
	mutationOverhead = 11
)

// MutationSet has a bit for each index of an atomic write.
type MutationSet uint64

// Contains reports whether the set has index.
func (s MutationSet) Contains(index int) bool { return s>>uint(index)&1 != 0 }

// GetCount returns the number of indexes in the set.
func (s MutationSet) GetCount() int { return bits.OnesCount64(uint64(s)) }

// NewAtomicResponse returns the response to an atomic write that was applied, apart from the skipped newest-wins puts.
func NewAtomicResponse(skipped MutationSet) Response {
	if skipped == 0 {
		return Response{}
	}
	return Response{Value: binary.AppendUvarint(nil, uint64(skipped))}
}

// GetSkipped is the inverse of NewAtomicResponse.
func (r *Response) GetSkipped() MutationSet {
	skipped, _ := binary.Uvarint(r.Value)
	return MutationSet(skipped)
}

// AppendMutation appends a mutation to the list of an atomic write. It omits a key that equals firstKey.
func AppendMutation(list, firstKey []byte, mutation *Mutation) []byte {
	list = append(list, byte(mutation.Condition))
	if mutation.IsDelete {
		list[len(list)-1] |= deleteBit
	}
	if mutation.IsCorrecting && mutation.Condition.IsNewer() {
		list[len(list)-1] |= correctingBit
	}
	if bytes.Equal(mutation.Key, firstKey) {
		list = append(list, 0)
	} else {
		list = codec.AppendBytes(list, mutation.Key)
	}
	if mutation.Condition == ConditionEquals {
		list = codec.AppendBytes(list, mutation.Expected)
	}
	if !mutation.IsDelete {
		list = codec.AppendBytes(list, mutation.Value)
	}
	return list
}

// MutationCursor iterates over the mutations of a write. Their slices alias the write's.
type MutationCursor struct {
	Mutation
	// Index is that of Mutation.
	Index    int
	isSingle bool
	firstKey []byte
	reader   codec.Reader
}

// NewMutationCursor returns a cursor before the first mutation that AppendMutation has added to list.
func NewMutationCursor(list, firstKey []byte) MutationCursor {
	return MutationCursor{Index: -1, firstKey: firstKey, reader: codec.NewReader(list)}
}

// OpenMutations returns a cursor before the first mutation of a put, a delete or an atomic write.
func (r *Request) OpenMutations() MutationCursor {
	if r.Kind != KindAtomic {
		return MutationCursor{Mutation: r.GetMutation(), Index: -1, isSingle: true}
	}
	return NewMutationCursor(r.Value[min(1, len(r.Value)):], r.Key)
}

// Next advances the cursor. It returns false at the end, and for a malformed mutation.
func (c *MutationCursor) Next() bool {
	if c.Index++; !c.reader.HasMore() {
		return c.isSingle && c.Index == 0
	}
	flags := c.reader.ReadUint8()
	c.IsDelete = flags&deleteBit != 0
	c.IsCorrecting = flags&correctingBit != 0
	c.Condition = Condition(flags &^ (deleteBit | correctingBit))
	c.Value, c.Expected = nil, nil
	if c.Key = c.reader.ReadBytes(); len(c.Key) == 0 {
		c.Key = c.firstKey
	}
	if c.Condition == ConditionEquals {
		c.Expected = c.reader.ReadBytes()
	}
	if !c.IsDelete {
		c.Value = c.reader.ReadBytes()
	}
	return c.reader.GetError() == nil
}

// GetError returns an error that wraps codec.ErrCorrupt if Next has met a malformed mutation.
func (c *MutationCursor) GetError() error { return c.reader.GetError() }

// atomicSummary accumulates what the mutations of an atomic write must satisfy together.
type atomicSummary struct {
	count, size int
	// condition is the write's Request.Condition.
	condition Condition
}

func (s *atomicSummary) addMutation(mutation *Mutation) error {
	if err := mutation.Validate(); err != nil {
		return fmt.Errorf("atomic write index %d: %w", s.count, err)
	}
	if s.count++; s.count > MaxAtomicCount {
		return ValidateAtomicCount(s.count)
	}
	if s.size += len(mutation.Key) + len(mutation.Value) + len(mutation.Expected); s.size > MaxAtomicSize {
		return fmt.Errorf("atomic write has more than %d bytes of keys, values and expected values", MaxAtomicSize)
	}
	if mutation.Condition != ConditionNone && (s.condition == ConditionNone || s.condition.IsNewer()) {
		s.condition = mutation.Condition
	}
	return nil
}

// ValidateAtomicCount returns an error if an atomic write may not have count mutations.
func ValidateAtomicCount(count int) error {
	if count < 1 {
		return fmt.Errorf("atomic write is empty, expected 1 to %d writes", MaxAtomicCount)
	} else if count > MaxAtomicCount {
		return fmt.Errorf("atomic write has more than %d writes", MaxAtomicCount)
	}
	return nil
}

// NewAtomicRequest returns a valid request that applies mutations together. Its Value and Key are adjacent copies, in
// the memory of buffer if that is large enough.
func NewAtomicRequest(buffer []byte, mutations []Mutation) (Request, error) {
	if err := ValidateAtomicCount(len(mutations)); err != nil {
		return Request{}, err
	}
	var summary atomicSummary
	for index := range mutations {
		if err := summary.addMutation(&mutations[index]); err != nil {
			return Request{}, err
		}
	}
	list := append(slices.Grow(buffer[:0], 1+summary.size+summary.count*mutationOverhead), byte(summary.condition))
	for index := range mutations {
		list = AppendMutation(list, mutations[0].Key, &mutations[index])
	}
	return Request{Kind: KindAtomic, Key: append(list[len(list):], mutations[0].Key...), Value: list, Condition: summary.condition}, nil
}

func (r *Request) validateAtomic() error {
	var summary atomicSummary
	cursor := r.OpenMutations()
	for cursor.Next() {
		if err := summary.addMutation(&cursor.Mutation); err != nil {
			return err
		}
		if cursor.Index == 0 && !bytes.Equal(cursor.Key, r.Key) {
			return errors.New("atomic write is not routed by its first key")
		}
	}
	if cursor.GetError() != nil || summary.condition != r.Condition {
		return errors.New("atomic write has a malformed list of writes")
	}
	return ValidateAtomicCount(summary.count)
}

// IsAtomicOrNewer reports whether the request is an atomic or newest-wins write.
func (r *Request) IsAtomicOrNewer() bool { return r.Kind == KindAtomic || r.Condition.IsNewer() }
