package importfile

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/rowformat"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// editingStore passes the body of each GET, with the GET's index, to editBody.
type editingStore struct {
	objstore.Store
	hasChecksums bool
	editBody     func(index int, body []byte)
	getCount     int
}

func (s *editingStore) Get(name string, offset, length int64, deadline time.Time) ([]byte, error) {
	body, err := s.Store.Get(name, offset, length, deadline)
	body = slices.Clone(body)
	s.editBody(s.getCount, body)
	s.getCount++
	return body, err
}

func (s *editingStore) GetAttributes(name string, deadline time.Time) (objstore.Attributes, error) {
	attributes, err := s.Store.GetAttributes(name, deadline)
	if !s.hasChecksums {
		attributes.HasChecksum, attributes.Version = false, attributes.Version+"-2"
	}
	return attributes, err
}

func openStoredObject(t *testing.T, store *editingStore, content []byte) io.Reader {
	scheduler := sched.NewReal()
	store.Store = objstore.NewMemory(scheduler)
	putErr := store.Put("rows", content, time.Now().Add(time.Minute))
	reader, err := OpenObject(objstore.NewClient(store, scheduler, nil, objstore.ClientOptions{}), "rows")
	if err := errors.Join(putErr, err); err != nil {
		t.Fatal(err)
	}
	return reader
}

func TestCorruptGETsDoNotChangeAnObject(t *testing.T) {
	for _, size := range []int{100, extentSize + 100} {
		for _, hasChecksums := range []bool{false, true} {
			expected := bytes.Repeat([]byte("4"), size)
			store := &editingStore{hasChecksums: hasChecksums, editBody: func(index int, body []byte) {
				if index%3 != 2 {
					body[index] ^= 1
				}
			}}
			if actual, err := io.ReadAll(openStoredObject(t, store, expected)); err != nil || !bytes.Equal(actual, expected) {
				t.Errorf("%d bytes with hasChecksums=%t give %.30q and the error %v", size, hasChecksums, actual, err)
			}
		}
		store := &editingStore{hasChecksums: true, editBody: func(_ int, body []byte) { body[0] ^= 1 }}
		if _, err := io.ReadAll(openStoredObject(t, store, make([]byte, size))); err == nil || !strings.Contains(err.Error(), "CRC-32C") {
			t.Errorf("%d bytes that every GET corrupts give the error %v", size, err)
		}
	}
}

func TestReplacedObjectIsNotTakenForAnEmptyFile(t *testing.T) {
	store := &editingStore{hasChecksums: true}
	store.editBody = func(int, []byte) {
		_ = store.Put("rows", []byte(`{"key":"a","value":"new"}`), time.Now().Add(time.Minute))
	}
	parser, _ := NewParser(Options{Format: rowformat.JSONLines})
	_, err := parser.ReadRows("", openStoredObject(t, store, []byte(`{"key":"a","value":"old"}`)), RowHandler{AddRow: func(_, _ []byte, _ int64) error { return nil }})
	if err == nil || !strings.Contains(err.Error(), "was replaced") {
		t.Errorf("the error is %v, expected the replacement", err)
	}
}
