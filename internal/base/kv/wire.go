package kv

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/version"
)

// A frame is a header followed by tagged requests or responses. The header holds the format version, the CRC-32C of
// everything after it, and the sender's clock.
const (
	frameVersion   = version.Client
	checksumOffset = 1
	stampOffset    = 5
	// FrameHeaderSize is the size of a frame without records.
	FrameHeaderSize = 13
	// MaxFrameSize bounds a frame, which holds either one large record or several small ones.
	MaxFrameSize = MaxMethodSize + 1<<20
	// recordOverhead bounds the fixed-size fields and length prefixes of one record.
	recordOverhead = 72
)

// ambiguousBit, in a write's condition byte, is Request.IsAmbiguous.
const ambiguousBit = 1 << 7

// authorizationBit, in a write's condition byte, announces Request.Authorization.
const authorizationBit = 1 << 6

// atomicCondition, as a put's condition, stands for KindAtomic. Release 0.3 refuses an unknown condition, but closes the stream at an unknown kind.
const atomicCondition Condition = 4

// countedCondition, as a delete's condition, stands for ConditionPresent with Request.IsCountedDelete.
const countedCondition Condition = 5

// relayBit, in a request's kind byte, announces Request.BypassedLeader.
const relayBit = 1 << 7

// avoidsBucketBit, in a request's kind byte, is Request.AvoidsBucket.
const avoidsBucketBit = 1 << 6

// authorizedMethodKind is the kind byte of a range method that ends with Request.Authorization.
const authorizedMethodKind = KindRangeMethod | avoidsBucketBit

// packedPageBit, in a scan's direction byte, announces Request.MaxPageSize.
const packedPageBit = 1 << 1

// The bits of a response's flag byte mark the optional fields that follow.
const (
	hasValue = 1 << iota
	hasResumeKey
	hasStamp
	hasRoute
	hasMessage
	allResponseFlags = 1<<iota - 1
)

// BeginFrame returns a frame without records, in the memory of buffer.
func BeginFrame(buffer []byte, stamp DeduplicationTime) []byte {
	return binary.LittleEndian.AppendUint64(append(buffer[:0], frameVersion, 0, 0, 0, 0), uint64(stamp))
}

// FinishFrame sets the checksum of a frame that holds all its records.
func FinishFrame(frame []byte) []byte {
	binary.LittleEndian.PutUint32(frame[checksumOffset:], codec.ComputeChecksum(frame[stampOffset:]))
	return frame
}

// OpenFrame verifies a frame and returns the sender's clock and a reader of its records.
func OpenFrame(frame []byte) (DeduplicationTime, codec.Reader, error) {
	switch {
	case len(frame) > 0 && frame[0] != frameVersion:
		return 0, codec.Reader{}, version.CheckFormat("the client frame", int(frame[0]), frameVersion)
	case len(frame) < FrameHeaderSize:
		return 0, codec.Reader{}, fmt.Errorf("%w: frame has %d bytes, expected at least %d", codec.ErrCorrupt, len(frame), FrameHeaderSize)
	case binary.LittleEndian.Uint32(frame[checksumOffset:]) != codec.ComputeChecksum(frame[stampOffset:]):
		return 0, codec.Reader{}, fmt.Errorf("%w: frame checksum mismatch", codec.ErrCorrupt)
	}
	return DeduplicationTime(binary.LittleEndian.Uint64(frame[stampOffset:])), codec.NewReader(frame[FrameHeaderSize:]), nil
}

// EstimateSize returns about the bytes that AppendRequest appends.
func (r *Request) EstimateSize() int {
	return recordOverhead + len(r.Key) + len(r.Value) + len(r.Expected) + len(r.End) + len(r.Method) + r.Authorization.estimateSize()
}

// AppendRequest appends the fields of request that its kind uses. The response will carry the same tag.
func AppendRequest(frame []byte, tag uint64, request *Request) []byte {
	frame = binary.AppendUvarint(frame, tag)
	kind, condition := byte(request.Kind), request.Condition
	switch {
	case request.Kind == KindAtomic:
		kind, condition = byte(KindPut), atomicCondition
	case request.IsCountedDelete:
		condition = countedCondition
	case request.Kind == KindRangeMethod && request.Authorization != nil:
		kind = byte(authorizedMethodKind)
	}
	if request.AvoidsBucket {
		kind |= avoidsBucketBit
	}
	if request.BypassedLeader == 0 {
		frame = append(frame, kind)
	} else {
		frame = binary.LittleEndian.AppendUint32(append(frame, kind|relayBit), uint32(request.BypassedLeader))
	}
	frame = binary.AppendUvarint(frame, uint64(request.RangeID))
	frame = codec.AppendBytes(frame, request.Key)
	switch request.Kind {
	case KindPut, KindDelete, KindDeleteRange, KindAtomic:
		frame = binary.LittleEndian.AppendUint64(frame, request.ID.Client)
		frame = binary.AppendUvarint(frame, request.ID.Sequence)
		frame = binary.LittleEndian.AppendUint64(frame, uint64(request.DeduplicationTime))
		frame = append(frame, byte(condition))
		if request.IsAmbiguous {
			frame[len(frame)-1] |= ambiguousBit
		}
		if request.Authorization != nil {
			frame[len(frame)-1] |= authorizationBit
			frame = appendAuthorization(frame, request.Authorization)
		}
		if condition == ConditionEquals {
			frame = codec.AppendBytes(frame, request.Expected)
		}
		switch request.Kind {
		case KindPut, KindAtomic:
			frame = codec.AppendBytes(frame, request.Value)
		case KindDeleteRange:
			frame = binary.AppendUvarint(codec.AppendBytes(frame, request.End), uint64(request.Epoch))
		}
	case KindScan:
		frame = codec.AppendBytes(frame, request.End)
		frame = binary.AppendUvarint(frame, uint64(request.Limit))
		frame = appendBool(frame, request.IsReverse)
		if request.MaxPageSize > 0 {
			frame[len(frame)-1] |= packedPageBit
			frame = binary.LittleEndian.AppendUint32(frame, request.MaxPageSize)
		}
	case KindRangeMethod, KindNodeMethod:
		frame = codec.AppendBytes(frame, request.Method)
		frame = append(frame, request.ClusterID[:]...)
		frame = binary.AppendUvarint(frame, uint64(request.NodeID))
		frame = codec.AppendBytes(frame, request.Value)
		if request.Kind == KindRangeMethod && request.Authorization != nil {
			frame = appendAuthorization(frame, request.Authorization)
		}
	}
	return frame
}

// ReadRequest reads what AppendRequest wrote into a zero request, whose slices then alias the frame.
func ReadRequest(reader *codec.Reader, request *Request) (tag uint64) {
	tag = reader.ReadUvarint()
	if request.Kind = Kind(reader.ReadUint8()); request.Kind&relayBit != 0 {
		request.Kind, request.BypassedLeader = request.Kind&^relayBit, keyspace.NodeID(reader.ReadUint32())
	}
	if kind := request.Kind ^ avoidsBucketBit; kind == KindGet || kind == KindPut || kind == KindDelete {
		request.Kind, request.AvoidsBucket = kind, true
	}
	request.RangeID = keyspace.RangeID(reader.ReadUvarint())
	request.Key = reader.ReadBytes()
	switch request.Kind {
	case KindGet:
	case KindPut, KindDelete, KindDeleteRange:
		request.ID = OperationID{Client: reader.ReadUint64(), Sequence: reader.ReadUvarint()}
		request.DeduplicationTime = DeduplicationTime(reader.ReadUint64())
		condition := reader.ReadUint8()
		request.Condition, request.IsAmbiguous = Condition(condition&^(ambiguousBit|authorizationBit)), condition&ambiguousBit != 0
		if condition&authorizationBit != 0 {
			request.Authorization = readAuthorization(reader)
		}
		if request.Condition == ConditionEquals {
			request.Expected = reader.ReadBytes()
		}
		switch request.Kind {
		case KindPut:
			if request.Value = reader.ReadBytes(); request.Condition == atomicCondition && len(request.Value) > 0 {
				request.Kind, request.Condition = KindAtomic, Condition(request.Value[0])
			}
		case KindDelete:
			if request.Condition == countedCondition {
				request.Condition, request.IsCountedDelete = ConditionPresent, true
			}
		case KindDeleteRange:
			request.End, request.Epoch = reader.ReadBytes(), keyspace.Epoch(reader.ReadUvarint())
		}
	case KindScan:
		request.End = reader.ReadBytes()
		request.Limit = int(min(reader.ReadUvarint(), math.MaxInt32))
		flags := reader.ReadUint8()
		if request.IsReverse = flags&^packedPageBit != 0; flags&packedPageBit != 0 {
			request.MaxPageSize = reader.ReadUint32()
		}
	case KindRangeMethod, KindNodeMethod, authorizedMethodKind:
		request.Method = string(reader.ReadBytes())
		copy(request.ClusterID[:], reader.ReadFixed(uint64(len(request.ClusterID))))
		request.NodeID = keyspace.NodeID(reader.ReadUvarint())
		if request.Value = reader.ReadBytes(); request.Kind == authorizedMethodKind {
			request.Kind, request.Authorization = KindRangeMethod, readAuthorization(reader)
		}
	default:
		reader.MarkCorrupt()
	}
	return tag
}

// EstimateSize returns about the bytes that AppendResponse appends.
func (r *Response) EstimateSize() int {
	const tagAndFlagsSize = 12
	size := tagAndFlagsSize + len(r.Value) + len(r.ResumeKey) + len(r.Message)
	if r.Route != nil {
		size += recordOverhead + len(r.Route.Descriptor.Span.Start) + len(r.Route.Descriptor.Span.End)
	}
	return size
}

// AppendResponse appends the response to the request with the given tag.
func AppendResponse(frame []byte, tag uint64, response *Response) []byte {
	frame = append(binary.AppendUvarint(frame, tag), byte(response.Status), 0)
	flagsIndex := len(frame) - 1
	if len(response.Value) > 0 {
		frame[flagsIndex] |= hasValue
		frame = codec.AppendBytes(frame, response.Value)
	}
	if len(response.ResumeKey) > 0 {
		frame[flagsIndex] |= hasResumeKey
		frame = codec.AppendBytes(frame, response.ResumeKey)
	}
	if response.DeduplicationTime != 0 {
		frame[flagsIndex] |= hasStamp
		frame = binary.LittleEndian.AppendUint64(frame, uint64(response.DeduplicationTime))
	}
	if response.Route != nil {
		frame[flagsIndex] |= hasRoute
		frame = appendRoute(frame, response.Route)
	}
	if response.Message != "" {
		frame[flagsIndex] |= hasMessage
		frame = codec.AppendBytes(frame, response.Message)
	}
	return frame
}

// ReadResponse reads what AppendResponse wrote into a zero response, whose slices then alias the frame.
func ReadResponse(reader *codec.Reader, response *Response) (tag uint64) {
	tag = reader.ReadUvarint()
	response.Status = Status(reader.ReadUint8())
	flags := reader.ReadUint8()
	if int(response.Status) >= len(statusNames) || flags&^allResponseFlags != 0 {
		reader.MarkCorrupt()
	}
	if flags&hasValue != 0 {
		response.Value = reader.ReadBytes()
	}
	if flags&hasResumeKey != 0 {
		response.ResumeKey = reader.ReadBytes()
	}
	if flags&hasStamp != 0 {
		response.DeduplicationTime = DeduplicationTime(reader.ReadUint64())
	}
	if flags&hasRoute != 0 {
		response.Route = new(readRoute(reader))
	}
	if flags&hasMessage != 0 {
		response.Message = string(reader.ReadBytes())
	}
	return tag
}

// appendRoute avoids CBOR because a failover redirects every request in flight, each with a route.
func appendRoute(frame []byte, route *Route) []byte {
	descriptor := &route.Descriptor
	for _, field := range [...]uint64{
		uint64(route.Leader), uint64(route.Term), uint64(descriptor.ID), uint64(descriptor.Epoch), uint64(descriptor.ConfigVersion), uint64(descriptor.NextReplicaID),
	} {
		frame = binary.AppendUvarint(frame, field)
	}
	frame = codec.AppendBytes(frame, descriptor.Span.Start)
	frame = codec.AppendBytes(frame, descriptor.Span.End)
	frame = appendBool(frame, descriptor.IsManualBoundary)
	frame = append(frame, byte(len(descriptor.Replicas)))
	for _, replica := range descriptor.Replicas {
		frame = binary.AppendUvarint(frame, uint64(replica.ID))
		frame = binary.AppendUvarint(frame, uint64(replica.NodeID))
		frame = append(frame, byte(replica.Role))
	}
	return frame
}

func readRoute(reader *codec.Reader) Route {
	route := Route{
		Leader: keyspace.NodeID(reader.ReadUvarint()),
		Term:   keyspace.Term(reader.ReadUvarint()),
		Descriptor: keyspace.Descriptor{
			ID:               keyspace.RangeID(reader.ReadUvarint()),
			Epoch:            keyspace.Epoch(reader.ReadUvarint()),
			ConfigVersion:    keyspace.ConfigVersion(reader.ReadUvarint()),
			NextReplicaID:    keyspace.ReplicaID(reader.ReadUvarint()),
			Span:             keyspace.Span{Start: keyspace.Key(reader.ReadBytes()), End: keyspace.Key(reader.ReadBytes())},
			IsManualBoundary: reader.ReadUint8() != 0,
			Replicas:         make([]keyspace.Replica, reader.ReadUint8()),
		},
	}
	for i := range route.Descriptor.Replicas {
		route.Descriptor.Replicas[i] = keyspace.Replica{
			ID: keyspace.ReplicaID(reader.ReadUvarint()), NodeID: keyspace.NodeID(reader.ReadUvarint()), Role: keyspace.Role(reader.ReadUint8()),
		}
	}
	return route
}

func appendBool(frame []byte, value bool) []byte {
	if value {
		return append(frame, 1)
	}
	return append(frame, 0)
}
