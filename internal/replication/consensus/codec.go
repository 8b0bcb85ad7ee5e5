package consensus

import (
	"encoding/binary"
	"math"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// These encodings carry no version or checksum of their own: the peer frame or WAL batch that contains them has both.

// rejectedFlag shares a byte with the MessageKind.
const rejectedFlag = 0x80

// IsRejectedAppend reports whether encoded starts with a follower's rejection of an append.
func IsRejectedAppend(encoded []byte) bool {
	return len(encoded) > 0 && encoded[0] == byte(MessageAppendResponse)|rejectedFlag
}

// IsLeaderRequest reports whether encoded starts with an append, a heartbeat or a request to campaign, which only a leader sends.
func IsLeaderRequest(encoded []byte) bool {
	if len(encoded) == 0 {
		return false
	}
	kind := MessageKind(encoded[0] &^ compactFlag)
	return kind == MessageAppend || kind == MessageHeartbeat || kind == MessageTimeoutNow
}

// AppendMessage appends the encoding of message to buffer.
func AppendMessage(buffer []byte, message *Message) []byte {
	if hasCompactForm(message) {
		return appendCompactMessage(buffer, message)
	}
	kind := byte(message.Kind)
	if message.IsRejected {
		kind |= rejectedFlag
	}
	buffer = append(buffer, kind)
	buffer = binary.AppendUvarint(buffer, uint64(message.From))
	buffer = binary.AppendUvarint(buffer, uint64(message.To))
	buffer = binary.AppendUvarint(buffer, uint64(message.Term))
	buffer = binary.AppendUvarint(buffer, uint64(message.Index))
	buffer = binary.AppendUvarint(buffer, uint64(message.LogTerm))
	buffer = binary.AppendUvarint(buffer, uint64(message.Commit))
	buffer = binary.AppendUvarint(buffer, message.Context)
	if message.IsRejected {
		buffer = binary.AppendUvarint(buffer, uint64(message.RejectHint))
	}
	if message.Kind == MessageAppend {
		buffer = AppendEntries(buffer, message.Entries)
	}
	return buffer
}

// ReadMessage overwrites message with what AppendMessage wrote. It reuses message.Entries, whose Data aliases the reader's input.
// The caller checks the reader's error.
func ReadMessage(reader *codec.Reader, message *Message) {
	if isCompactMessage(reader.GetRemaining()) {
		readCompactMessage(reader, message)
		return
	}
	kind := reader.ReadUint8()
	*message = Message{
		Kind:       MessageKind(kind &^ rejectedFlag),
		IsRejected: kind&rejectedFlag != 0,
		From:       readReplicaID(reader),
		To:         readReplicaID(reader),
		Term:       keyspace.Term(reader.ReadUvarint()),
		Index:      keyspace.LogIndex(reader.ReadUvarint()),
		LogTerm:    keyspace.Term(reader.ReadUvarint()),
		Commit:     keyspace.LogIndex(reader.ReadUvarint()),
		Context:    reader.ReadUvarint(),
		Entries:    message.Entries[:0],
	}
	if message.IsRejected {
		message.RejectHint = keyspace.LogIndex(reader.ReadUvarint())
	}
	if message.Kind == MessageAppend {
		message.Entries = ReadEntries(reader, message.Entries)
	}
}

func readReplicaID(reader *codec.Reader) keyspace.ReplicaID {
	id := reader.ReadUvarint()
	if id > math.MaxUint32 {
		reader.MarkCorrupt()
	}
	return keyspace.ReplicaID(id)
}

// AppendEntries appends the encoding of entries, whose indexes are consecutive, to buffer.
func AppendEntries(buffer []byte, entries []Entry) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(entries)))
	if len(entries) == 0 {
		return buffer
	}
	buffer = binary.AppendUvarint(buffer, uint64(entries[0].Index))
	for i := range entries {
		buffer = appendEntryData(binary.AppendUvarint(buffer, uint64(entries[i].Term)), &entries[i])
	}
	return buffer
}

// appendEntryData appends all of an entry but its position.
func appendEntryData(buffer []byte, entry *Entry) []byte {
	lengthAndFlag := uint64(len(entry.Data)) << 1
	if entry.IsMembershipChange {
		lengthAndFlag |= 1
	}
	return append(binary.AppendUvarint(buffer, lengthAndFlag), entry.Data...)
}

func readEntryData(reader *codec.Reader, position Position) Entry {
	data, isMembershipChange := readDataAndFlag(reader)
	return Entry{Index: position.Index, Term: position.Term, IsMembershipChange: isMembershipChange, Data: data}
}

func readDataAndFlag(reader *codec.Reader) (data []byte, isMembershipChange bool) {
	lengthAndFlag := reader.ReadUvarint()
	if length := lengthAndFlag >> 1; length > 0 {
		data = reader.ReadFixed(length)
	}
	return data, lengthAndFlag&1 != 0
}

// ReadEntries decodes what AppendEntries wrote and appends it to entries. Their Data aliases the reader's input.
// The caller checks the reader's error.
func ReadEntries(reader *codec.Reader, entries []Entry) []Entry {
	entryCount := reader.ReadUvarint()
	if entryCount == 0 {
		return entries
	}
	firstIndex := reader.ReadUvarint()
	if entryCount > uint64(len(reader.GetRemaining())) || firstIndex == 0 || firstIndex > math.MaxUint64-entryCount {
		reader.MarkCorrupt()
		return entries
	}
	for offset := range entryCount {
		position := Position{Index: keyspace.LogIndex(firstIndex + offset), Term: keyspace.Term(reader.ReadUvarint())}
		entries = append(entries, readEntryData(reader, position))
	}
	return entries
}
