package feedmeta

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func TestLargeCursorHasEachBoundaryOnce(t *testing.T) {
	cursor, random := Cursor{FeedID: 1}, rand.NewChaCha8([32]byte{})
	var start keyspace.Key
	for index := range 1000 {
		end := binary.BigEndian.AppendUint32(nil, uint32(index))
		end = append(end, make([]byte, 4000)...)
		_, _ = random.Read(end[4:])
		cursor.Positions = append(cursor.Positions, Position{Span: keyspace.Span{Start: start, End: keyspace.Key(end)}, Sequence: Sequence(index)})
		if start = keyspace.Key(end); index == 100 && !bytes.HasPrefix(cursor.Encode(), []byte(cursorPrefix)) {
			t.Error("a small cursor is compressed, which the previous release cannot read")
		}
	}
	text := cursor.Encode()
	if decoded, err := DecodeCursor(text); err != nil || len(text) > 6<<20 || !reflect.DeepEqual(decoded, cursor) {
		t.Errorf("the cursor has %d bytes and the error %v, expected at most 6 MiB that decode to the original", len(text), err)
	}
}
