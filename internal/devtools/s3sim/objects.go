package s3sim

import (
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

const (
	checksumHeader = "X-Amz-Checksum-Crc32c"
	// These are S3's limits.
	maxObjectSize = 5 << 30
	maxPageSize   = 1000
	// maxDeleteBodySize fits objstore.MaxDeleteCount escaped names.
	maxDeleteBodySize = 2 << 20
)

var rangePattern = regexp.MustCompile(`^bytes=(\d{0,18})-(\d{0,18})$`)

func (s *Server) putObject(e exchange) error {
	if length := e.request.ContentLength; length < 0 {
		return newError(http.StatusLengthRequired, "MissingContentLength", "a put needs a Content-Length")
	} else if length > maxObjectSize {
		return newError(http.StatusBadRequest, "EntityTooLarge", "the object has %d bytes; the limit is %d", length, int64(maxObjectSize))
	}
	staged, err := s.bucket.stageObject(e.request.Body)
	if err != nil {
		return fmt.Errorf("receive the body: %w", err)
	}
	if expected := e.request.Header.Get(checksumHeader); expected != "" && expected != staged.checksum {
		staged.discardFile()
		return newError(http.StatusBadRequest, "BadDigest", "the body's CRC-32C is %s, not %q", staged.checksum, expected)
	}
	condition := s.protocol.getPutCondition(e.request)
	if e.decision.Outcome == objstore.OutcomeDelayedWrite {
		go s.applyLatePut(e, staged, condition)
		return errInjected
	}
	defer staged.discardFile()
	if e.decision.Outcome == objstore.OutcomeTruncatedObject {
		if err := staged.truncateFile(e.decision.GetDamageOffset(staged.size)); err != nil {
			return err
		}
	}
	etag, err := s.bucket.publishObject(e.name, staged, condition)
	if err != nil {
		return err
	}
	if e.decision.Outcome == objstore.OutcomeLostAcknowledgement {
		return errInjected
	}
	e.writer.Header().Set("ETag", etag)
	e.announceExpiration()
	// The file is not encrypted.
	for _, name := range []string{encryptionHeader, kmsKeyHeader} {
		e.writer.Header()[name] = e.request.Header[name]
	}
	return nil
}

func (s *Server) applyLatePut(e exchange, staged *stagedObject, condition putCondition) {
	defer staged.discardFile()
	if s.waitUnlessClosed(e.decision.GetWriteDelay()) && s.activity.TryRLock() {
		defer s.activity.RUnlock()
		// The client already has its error, so nobody is told whether this lands.
		_, _ = s.bucket.publishObject(e.name, staged, condition)
	}
}

// getObject serves GET and HEAD.
func (s *Server) getObject(e exchange) error {
	file, err := s.bucket.openObject(e.name)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	etag, err := s.bucket.etags.getETag(e.name, file, info)
	if err != nil {
		return err
	}
	header := e.writer.Header()
	offset, length, isRanged := parseRange(e.request.Header.Get("Range"), info.Size())
	status := http.StatusOK
	switch {
	case isRanged && length <= 0:
		return newError(http.StatusRequestedRangeNotSatisfiable, "InvalidRange", "range %q is outside the object's %d bytes", e.request.Header.Get("Range"), info.Size())
	case isRanged:
		status = http.StatusPartialContent
		header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", offset, offset+length-1, info.Size()))
	case e.request.Header.Get("X-Amz-Checksum-Mode") == "ENABLED" && !e.decision.OmitsChecksum:
		checksum, err := s.bucket.etags.getChecksum(e.name, file, info)
		if err != nil {
			return err
		}
		header.Set(checksumHeader, checksum)
	}
	if _, err := file.Seek(offset, io.SeekStart); err != nil {
		return err
	}
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Content-Length", strconv.FormatInt(length, 10))
	header.Set("ETag", etag)
	header.Set("Last-Modified", info.ModTime().UTC().Format(http.TimeFormat))
	e.announceExpiration()
	e.writer.WriteHeader(status)
	if e.request.Method == http.MethodGet && length > 0 {
		sendBody(e, file, length)
	}
	return nil
}

// sendBody ignores errors: net/http closes a connection whose response is short of its Content-Length, which tells the client.
func sendBody(e exchange, file *os.File, length int64) {
	damageOffset := e.decision.GetDamageOffset(length)
	switch e.decision.Outcome {
	case objstore.OutcomeShortBody:
		length = damageOffset
	case objstore.OutcomeCorruptBody:
		var damaged [1]byte
		if _, err := io.CopyN(e.writer, file, damageOffset); err != nil {
			return
		}
		if _, err := io.ReadFull(file, damaged[:]); err != nil {
			return
		}
		_, _ = e.writer.Write([]byte{damaged[0] ^ 1})
		length -= damageOffset + 1
	}
	_, _ = io.CopyN(e.writer, file, length)
}

// parseRange returns the extent that a Range header selects; length is not positive if that is outside the object.
// Like S3, it ignores a header that is not one well-formed range.
func parseRange(header string, size int64) (offset, length int64, isRanged bool) {
	match := rangePattern.FindStringSubmatch(header)
	if match == nil {
		return 0, size, false
	}
	first, firstErr := strconv.ParseInt(match[1], 10, 64)
	last, lastErr := strconv.ParseInt(match[2], 10, 64)
	switch {
	case firstErr != nil && lastErr == nil:
		return size - min(last, size), min(last, size), true
	case firstErr == nil && lastErr != nil:
		return first, size - first, true
	case firstErr == nil && first <= last:
		return first, min(last+1, size) - first, true
	}
	return 0, size, false
}

type listResult struct {
	XMLName               xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListBucketResult"`
	Name                  string
	Prefix                string
	KeyCount              int
	MaxKeys               int
	IsTruncated           bool
	NextContinuationToken string `xml:",omitempty"`
	Contents              []listEntry
	CommonPrefixes        []commonPrefix
}

type commonPrefix struct{ Prefix string }

type listEntry struct {
	Key          string
	LastModified time.Time
	Size         int64
}

func (s *Server) listObjects(e exchange) error {
	query := e.request.URL.Query()
	result := listResult{Name: s.options.Bucket, Prefix: query.Get("prefix"), MaxKeys: maxPageSize}
	if query.Has("max-keys") {
		limit, err := strconv.Atoi(query.Get("max-keys"))
		if err != nil || limit < 1 {
			return newError(http.StatusBadRequest, "InvalidArgument", "max-keys %q is not a positive integer", query.Get("max-keys"))
		}
		result.MaxKeys = min(limit, maxPageSize)
	}
	objects, err := s.bucket.listObjects(result.Prefix, max(query.Get("continuation-token"), query.Get("start-after")), result.MaxKeys+1)
	if err != nil {
		return err
	}
	if len(objects) > result.MaxKeys {
		objects = objects[:result.MaxKeys]
		result.IsTruncated, result.NextContinuationToken = true, objects[len(objects)-1].name
	}
	for _, object := range objects {
		if head, _, isNested := strings.Cut(object.name[len(result.Prefix):], "/"); isNested && query.Get("delimiter") != "" {
			// Unlike S3, this counts each object of a subdirectory against max-keys, and can repeat it on the next page.
			result.CommonPrefixes = slices.Compact(append(result.CommonPrefixes, commonPrefix{result.Prefix + head + "/"}))
			continue
		}
		modified := object.info.ModTime().UTC().Truncate(time.Millisecond)
		result.Contents = append(result.Contents, listEntry{Key: object.name, LastModified: modified, Size: object.info.Size()})
	}
	result.KeyCount = len(result.Contents) + len(result.CommonPrefixes)
	writeXML(e.writer, http.StatusOK, result)
	return nil
}

func (s *Server) deleteObject(e exchange) error {
	if err := s.bucket.deleteObjects([]string{e.name}); err != nil {
		return err
	}
	e.writer.WriteHeader(http.StatusNoContent)
	return nil
}

type objectKey struct{ Key string }

type deleteFailure struct{ Key, Code, Message string }

type deleteResult struct {
	XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ DeleteResult"`
	Deleted []objectKey
	Error   []deleteFailure
}

func (s *Server) deleteObjects(e exchange) error {
	var request struct {
		Quiet  bool
		Object []objectKey
	}
	if err := xml.NewDecoder(io.LimitReader(e.request.Body, maxDeleteBodySize)).Decode(&request); err != nil {
		return newError(http.StatusBadRequest, "MalformedXML", "decode the delete request: %v", err)
	}
	if count := len(request.Object); count == 0 || count > objstore.MaxDeleteCount {
		return newError(http.StatusBadRequest, "MalformedXML", "the delete request names %d objects, not 1 to %d", count, objstore.MaxDeleteCount)
	}
	var names []string
	var result deleteResult
	undeletablePart := s.protocol.getFaults().UndeletableNamePart
	for _, object := range request.Object {
		if err := validateName(object.Key); err != nil {
			return err
		}
		if containsPart(object.Key, undeletablePart) {
			result.Error = append(result.Error, deleteFailure{object.Key, "AccessDenied", "injected fault"})
		} else if names = append(names, object.Key); !request.Quiet {
			result.Deleted = append(result.Deleted, object)
		}
	}
	if err := s.bucket.deleteObjects(names); err != nil {
		return err
	}
	writeXML(e.writer, http.StatusOK, result)
	return nil
}
