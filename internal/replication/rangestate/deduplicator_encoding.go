package rangestate

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"sort"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/prefetch"
	"github.com/curlew-grid/tierkv/internal/base/version"
)

const (
	deduplicatorVersion = version.Deduplication
	// encodingBatchLength records are encoded while the next ones are loaded.
	encodingBatchLength = 32
)

// recentIDs is the state that the encoder and decoder share: the last ID seen for each value of the client's low bits.
// An ID is a byte with that index, the client if it differs from the remembered one, and the difference of the sequence numbers.
type recentIDs [newClientFlag]kv.OperationID

const newClientFlag = 0x80

// EstimateEncodedSize returns a size that AppendEncoded rarely exceeds.
func (d *Deduplicator) EstimateEncodedSize() int { return 16 + 6*d.EstimateCount() }

// AppendEncoded appends about five bytes a record. The caller's container supplies the checksum.
func (d *Deduplicator) AppendEncoded(buffer []byte) []byte { return d.appendEncoded(buffer, func() {}) }

func (d *Deduplicator) appendEncoded(buffer []byte, yield func()) []byte {
	buffer = binary.AppendUvarint(append(slices.Grow(buffer, d.EstimateEncodedSize()), deduplicatorVersion), uint64(d.horizon))
	encoder := recordEncoder{previousStamp: d.horizon}
	for chunkIndex := range len(d.closed) + 1 {
		yield()
		chunk := d.getChunk(chunkIndex)
		if len(chunk) > 0 && chunk[0].getStamp() < d.horizon {
			chunk = chunk[sort.Search(len(chunk), func(i int) bool { return chunk[i].getStamp() >= d.horizon }):]
		}
		for len(chunk) > 0 {
			batch := chunk[:min(len(chunk), encodingBatchLength)]
			next := chunk[len(batch):]
			if chunk = next; len(next) == 0 {
				next = d.getChunk(chunkIndex + 1)
			}
			prefetch.LoadAll(next[:min(len(next), encodingBatchLength)])
			buffer = append(buffer, encoder.encodeRecords(batch)...)
		}
	}
	return buffer
}

// getChunk returns the open chunk for the index after the closed ones, and for any later index.
func (d *Deduplicator) getChunk(chunkIndex int) []record {
	if chunkIndex < len(d.closed) {
		return d.closed[chunkIndex]
	}
	return d.open
}

// recordEncoder runs two or three times for each write on a busy node.
type recordEncoder struct {
	previousStamp kv.DeduplicationTime
	recent        recentIDs
	// A record takes at most 29 bytes.
	output [32 * encodingBatchLength]byte
}

// encodeRecords takes at most encodingBatchLength records. The result is valid until the next call.
func (e *recordEncoder) encodeRecords(records []record) []byte {
	length, previousStamp := 0, e.previousStamp
	for i := range records {
		current := &records[i]
		index := current.id.Client % newClientFlag
		recent := &e.recent[index]
		stampCode, sequenceDelta := current.stampAndFailure-uint64(previousStamp)<<1, int64(current.id.Sequence-recent.Sequence)
		sequenceCode := uint64(sequenceDelta<<1 ^ sequenceDelta>>63)
		if recent.Client == current.id.Client && stampCode < 1<<14 && sequenceCode < 1<<28 {
			// The lengths of the varints are hard to predict, so the whole record is built in one word.
			stampBytes, stampBits := spreadUvarint(stampCode)
			sequenceBytes, sequenceBits := spreadUvarint(sequenceCode)
			binary.LittleEndian.PutUint64(e.output[length:], stampBytes|(index|sequenceBytes<<8)<<(stampBits%64))
			length += int(stampBits+sequenceBits)/8 + 1
		} else {
			data := append(binary.AppendUvarint(e.output[:length], stampCode), byte(index))
			if recent.Client != current.id.Client {
				data[len(data)-1] |= newClientFlag
				data = binary.LittleEndian.AppendUint64(data, current.id.Client)
			}
			length = len(binary.AppendUvarint(data, sequenceCode))
		}
		previousStamp, *recent = current.getStamp(), current.id
	}
	e.previousStamp = previousStamp
	return e.output[:length]
}

// spreadUvarint returns the little-endian bytes of the uvarint of a value below 1<<28, and their size in bits.
func spreadUvarint(value uint64) (encoded uint64, bitCount uint) {
	encoded = value&0x3fff | value&0xfffc000<<2
	encoded = encoded&0x7f007f | encoded&0x3f803f80<<1
	lastShift := uint(bits.Len64(encoded|1)-1) & 24
	return encoded | 0x808080&(1<<lastShift-1), lastShift + 8
}

// DecodeDeduplicator is the inverse of AppendEncoded. An error wraps codec.ErrCorrupt or is a *version.UnsupportedError.
func DecodeDeduplicator(data []byte) (*Deduplicator, error) {
	reader := codec.NewReader(data)
	if found := reader.ReadUint8(); found != deduplicatorVersion && reader.GetError() == nil {
		return nil, version.CheckFormat("the list of deduplication records", int(found), deduplicatorVersion)
	}
	d := &Deduplicator{horizon: kv.DeduplicationTime(reader.ReadUvarint())}
	var recent recentIDs
	for previousStamp := d.horizon; reader.HasMore(); previousStamp = d.newestStamp {
		decoded := record{stampAndFailure: uint64(previousStamp)<<1 + reader.ReadUvarint()}
		tag := reader.ReadUint8()
		id := &recent[tag%newClientFlag]
		if tag >= newClientFlag {
			id.Client = reader.ReadUint64()
		}
		id.Sequence += uint64(reader.ReadVarint())
		decoded.id = *id
		if decoded.getStamp() < previousStamp || len(d.open) > 0 && compareRecords(d.open[len(d.open)-1], decoded) >= 0 {
			reader.MarkCorrupt()
		}
		d.appendRecord(decoded)
		if decoded.hasFailed() {
			d.newestFailureStamp = decoded.getStamp()
		}
	}
	if d.horizon < 0 {
		reader.MarkCorrupt()
	}
	if err := reader.GetError(); err != nil {
		return nil, fmt.Errorf("deduplication records: %w", err)
	}
	return d, nil
}
