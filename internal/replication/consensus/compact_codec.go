package consensus

import (
	"encoding/binary"
	"math"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// Nearly all messages are appends and acknowledgements within one term. Their compact form has a fixed header:
// a 64-bit word with the kind, From, To, Term and Index less Commit, and then Index in 32 bits.
// An append continues with the number of its entries in one byte, and their data.
const (
	// compactFlag shares a byte with the MessageKind.
	compactFlag       = 0x40
	compactHeaderSize = 12

	compactIDBits, compactTermBits = 12, 24

	fromShift   = 8
	toShift     = fromShift + compactIDBits
	termShift   = toShift + compactIDBits
	commitShift = termShift + compactTermBits
)

func hasCompactForm(message *Message) bool {
	commitDistance := int64(message.Index - message.Commit)
	if (message.From|message.To)>>compactIDBits != 0 || message.Term>>compactTermBits != 0 ||
		message.Index > math.MaxUint32 || commitDistance != int64(int8(commitDistance)) ||
		message.IsRejected || message.Context != 0 {
		return false
	}
	if message.Kind != MessageAppend {
		return message.Kind == MessageAppendResponse && message.LogTerm == 0
	}
	entries := message.Entries
	if len(entries) > math.MaxUint8 || len(entries) > 0 && entries[0].Index != message.Index+1 {
		return false
	}
	for i := range entries {
		if entries[i].Term != message.Term {
			return false
		}
	}
	return message.LogTerm == message.Term
}

func appendCompactMessage(buffer []byte, message *Message) []byte {
	word := uint64(message.Kind) | compactFlag | uint64(message.From)<<fromShift | uint64(message.To)<<toShift |
		uint64(message.Term)<<termShift | uint64(message.Index-message.Commit)<<commitShift
	buffer = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(buffer, word), uint32(message.Index))
	if message.Kind == MessageAppend {
		buffer = append(buffer, byte(len(message.Entries)))
		for i := range message.Entries {
			buffer = appendEntryData(buffer, &message.Entries[i])
		}
	}
	return buffer
}

func isCompactMessage(encoded []byte) bool {
	return IsCompactAppend(encoded) || len(encoded) > 0 && encoded[0] == byte(MessageAppendResponse)|compactFlag
}

// IsCompactAppend reports whether encoded starts with an append of a leader in steady state.
func IsCompactAppend(encoded []byte) bool {
	return len(encoded) > 0 && encoded[0] == byte(MessageAppend)|compactFlag
}

// readCompactMessage assigns field by field: a copy of a whole struct would wait for the stores that built it.
func readCompactMessage(reader *codec.Reader, message *Message) {
	const idMask, termMask = 1<<compactIDBits - 1, 1<<compactTermBits - 1
	header := reader.ReadFixed(compactHeaderSize)
	if len(header) < compactHeaderSize {
		return
	}
	word, index := binary.LittleEndian.Uint64(header), keyspace.LogIndex(binary.LittleEndian.Uint32(header[8:]))
	term := keyspace.Term(word >> termShift & termMask)
	message.Kind, message.Term, message.LogTerm = MessageKind(word)&^compactFlag, term, 0
	message.From, message.To = keyspace.ReplicaID(word>>fromShift&idMask), keyspace.ReplicaID(word>>toShift&idMask)
	message.Index, message.Commit = index, index-keyspace.LogIndex(int64(word)>>commitShift)
	message.IsRejected, message.RejectHint, message.Context, message.Entries = false, 0, 0, message.Entries[:0]
	if message.Kind != MessageAppend {
		return
	}
	message.LogTerm = term
	for range reader.ReadUint8() {
		index++
		message.Entries = append(message.Entries, Entry{})
		entry := &message.Entries[len(message.Entries)-1]
		entry.Index, entry.Term = index, term
		entry.Data, entry.IsMembershipChange = readDataAndFlag(reader)
	}
}
