package importfile

import (
	"bytes"
	"fmt"
	"io"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

const (
	extentSize     = 8 << 20
	requestTimeout = 2 * time.Minute
)

// objectReader reads an object in extents, and fails at the end if it was replaced meanwhile.
type objectReader struct {
	objects    *objstore.Client
	name       string
	attributes objstore.Attributes
	offset     int64
	extent     bytes.Reader
}

// OpenObject returns the content of an object.
func OpenObject(objects *objstore.Client, name string) (io.ReadCloser, error) {
	r := &objectReader{objects: objects, name: name}
	var err error
	r.attributes, err = r.getAttributes()
	return io.NopCloser(r), err
}

func (r *objectReader) getAttributes() (objstore.Attributes, error) {
	return r.objects.GetAttributes(objstore.PriorityCompaction, r.name, time.Now().Add(requestTimeout))
}

func (r *objectReader) Read(output []byte) (int, error) {
	if r.extent.Len() == 0 && r.offset < r.attributes.Size {
		request := objstore.ReadRequest{Priority: objstore.PriorityCompaction, Name: r.name, Offset: r.offset, Length: min(extentSize, r.attributes.Size-r.offset)}
		data, err := r.objects.Read(request, time.Now().Add(requestTimeout))
		if err != nil {
			return 0, err
		}
		if r.offset += request.Length; r.offset == r.attributes.Size {
			if current, err := r.getAttributes(); err != nil {
				return 0, err
			} else if current.Version != r.attributes.Version {
				return 0, fmt.Errorf("object %q was replaced while it was read", r.name)
			}
		}
		r.extent.Reset(data)
	}
	return r.extent.Read(output)
}
