package replicarecord

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

// randomizeFields sets every exported field, including any that a later change adds, to a value of random size.
func randomizeFields(t testing.TB, random *rand.Rand, value reflect.Value) {
	switch number := random.Uint64() >> random.IntN(72); {
	case !value.CanSet() || value.Type() == reflect.TypeOf(Hot{}.BackfillStart):
	case value.CanInt():
		value.SetInt(int64(number) ^ -int64(random.IntN(4)/3))
	case value.CanUint():
		value.SetUint(number)
	case value.Kind() == reflect.Bool:
		value.SetBool(number%2 == 1)
	case value.Kind() == reflect.String:
		value.SetString(strings.Repeat("k", int(number%300)))
	case value.Kind() == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), int(number%30), 30))
		for i := range value.Len() {
			randomizeFields(t, random, value.Index(i))
		}
	case value.Kind() == reflect.Struct:
		for i := range value.NumField() {
			randomizeFields(t, random, value.Field(i))
		}
	default:
		t.Fatalf("no random value of type %s is available", value.Type())
	}
}

func TestHotRecordEqualsLibraryEncoding(t *testing.T) {
	random, buffer := rand.New(rand.NewPCG(1, 2)), new(bytes.Buffer)
	for i := range 1000 {
		var record Hot
		randomizeFields(t, random, reflect.ValueOf(&record).Elem())
		if i%2 == 0 {
			span := keyspace.Span{Start: keyspace.Key(strings.Repeat("k", 1+i/4))}
			record.EvictedGenerations = deletion.Map{}.RaiseSpan(span, deletion.Number(1+i))
		}
		if actual, expected := EncodeChange(buffer, HotPrefix, 1, &record).Value, codec.Marshal(&record); !bytes.Equal(actual, expected) {
			t.Fatalf("record %+v is encoded as %x, expected %x", record, actual, expected)
		}
	}
}

func BenchmarkEncodeHot(b *testing.B) {
	record, buffer := Hot{References: make([]engine.Reference, 12)}, new(bytes.Buffer)
	for i := range record.References {
		randomizeFields(b, rand.New(rand.NewPCG(1, uint64(i))), reflect.ValueOf(&record.References[i]).Elem())
	}
	b.Run("library", func(b *testing.B) {
		for ; b.Loop(); buffer.Reset() {
			codec.MarshalInto(buffer, &record)
		}
	})
	b.Run("direct", func(b *testing.B) {
		for ; b.Loop(); buffer.Reset() {
			record.marshalInto(buffer)
		}
	})
}
