package feedmeta

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func TestPositionsAgreeWithAMapOfKeys(t *testing.T) {
	const keys = "abcdefgh"
	random := rand.New(rand.NewPCG(1, 2))
	drawSpan := func() keyspace.Span {
		return keyspace.Span{Start: keyspace.Key(keys[random.IntN(len(keys)):][:1]), End: keyspace.Key(keys[random.IntN(len(keys)):][:random.IntN(2)])}
	}
	for range 500 {
		positions, expected := NewPositions(keyspace.Span{Start: "a"}, 0), map[byte]Sequence{}
		for range 8 {
			raised, sequence, asked := drawSpan(), Sequence(random.IntN(5)), drawSpan()
			positions = positions.Raise(raised, sequence)
			lowest := MaxSequence
			for _, key := range []byte(keys) {
				if raised.Contains([]byte{key}) {
					expected[key] = max(expected[key], sequence)
				}
				if asked.Contains([]byte{key}) {
					lowest = min(lowest, expected[key])
				}
				changes := AppendChange(AppendChange(nil, Change{Kind: KindPut, Sequence: 3, Key: []byte{key}}), NewSpanChange(KindSpanDeleted, 3, keyspace.Span{}))
				count, expectedCount := 0, 0
				err := positions.Clip(asked).VisitUnread(changes, func(change Change) {
					if change.Kind == KindPut || change.GetSpan().Contains([]byte{key}) {
						count++
					}
				})
				if asked.Contains([]byte{key}) && expected[key] < 3 {
					expectedCount = 2
				}
				if err != nil || count != expectedCount {
					t.Fatalf("%v clipped to %s passes %d changes of key %c, expected %d; error: %v", positions, asked, count, key, expectedCount, err)
				}
			}
			if err := positions.Validate(); err != nil || positions.FindMin(asked) != lowest {
				t.Fatalf("%v has the minimum %d in %s, expected %d; error: %v", positions, positions.FindMin(asked), asked, lowest, err)
			}
		}
	}
}

func TestPartsAreEven(t *testing.T) {
	const keyCount, partCount = 8000, 8
	for index := range partCount {
		count := 0
		for meter := range keyCount {
			if (Part{index, partCount}).Contains(Change{Kind: KindPut, Key: fmt.Appendf(nil, "m/0042/%08d", meter)}, nil) {
				count++
			}
		}
		if count < 850 || count > 1150 {
			t.Errorf("part %d has %d of %d keys, expected about an eighth", index, count, keyCount)
		}
	}
}

func FuzzDecodeCursor(f *testing.F) {
	valid := Cursor{FeedID: 7, Part: Part{1, 2}, Positions: NewPositions(keyspace.UserSpan, 1).Raise(keyspace.Span{Start: "\xff"}, 9)}
	saved := fmt.Appendf(nil, "\ufeff%s\r\n\n", valid.Encode())
	if decoded, err := DecodeCursor(saved); err != nil || !bytes.Equal(decoded.Encode(), valid.Encode()) {
		f.Fatalf("%q is decoded as %+v, expected %+v; error: %v", saved, decoded, valid, err)
	}
	f.Add(saved)
	f.Fuzz(func(t *testing.T, text []byte) {
		if cursor, err := DecodeCursor(text); err == nil {
			if again, err := DecodeCursor(cursor.Encode()); err != nil || !slices.Equal(again.Positions, cursor.Positions) {
				t.Errorf("%+v is decoded again as %+v; error: %v", cursor, again, err)
			}
		}
	})
}

func FuzzVisitChanges(f *testing.F) {
	f.Add(AppendChange(AppendChange(nil, Change{KindPut, 1 << 40, []byte("k"), []byte("v")}), NewSpanChange(KindSpanExpired, 2, keyspace.UserSpan)))
	f.Fuzz(func(t *testing.T, data []byte) {
		encodeAgain := func(data []byte) (encoded []byte, _ error) {
			err := VisitChanges(data, func(change Change) { encoded = AppendChange(encoded, change) })
			return encoded, err
		}
		first, _ := encodeAgain(data)
		if second, err := encodeAgain(first); err != nil || !bytes.Equal(first, second) {
			t.Errorf("%x is encoded again as %x; error: %v", first, second, err)
		}
	})
}
