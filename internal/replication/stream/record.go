package stream

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
)

// recordTag starts a frame in a WAL record. A log update starts with a minimal varint, which this is not.
const recordTag = "\x80\x00"

// LeaderIndex takes the place of the follower index in the leader's WAL.
const LeaderIndex = consensus.MaxStreamFollowerCount

// Votes completes a frame in a WAL record. For each append it has the local replica's vote plus one, or zero if that replica has not accepted it.
type Votes []byte

// AddAccepted returns the list with an append that a replica with the given vote has accepted.
func (v Votes) AddAccepted(vote keyspace.ReplicaID) Votes {
	return binary.AppendUvarint(v, uint64(vote)+1)
}

// AddRefused returns the list with an append that replay must skip.
func (v Votes) AddRefused() Votes { return append(v, 0) }

// AppendLoggedFrame appends a frame to a WAL record. memberIndex is the follower index or LeaderIndex.
func AppendLoggedFrame(record []byte, memberIndex int, frame []byte, votes Votes) []byte {
	record = bytepool.Grow(record, len(recordTag)+1+binary.MaxVarintLen64+len(frame)+len(votes))
	return append(codec.AppendBytes(append(append(record, recordTag...), byte(memberIndex)), frame), votes...)
}

// IsLoggedFrame reports whether the rest of a WAL record starts with the result of AppendLoggedFrame.
func IsLoggedFrame(remaining []byte) bool { return bytes.HasPrefix(remaining, []byte(recordTag)) }

// ReadLoggedFrame calls visit for each accepted append, with the ID and the vote of the local replica. An error wraps codec.ErrCorrupt.
func (d *Decoder) ReadLoggedFrame(reader *codec.Reader, visit func(a *Append, id, vote keyspace.ReplicaID)) error {
	reader.ReadFixed(uint64(len(recordTag)))
	memberIndex := readBounded(reader, LeaderIndex)
	appends, err := d.DecodeFrame(reader.ReadBytes())
	if err != nil {
		return err
	}
	for i := range appends {
		a := &appends[i].Append
		id := a.Leader
		if memberIndex != LeaderIndex {
			id = a.Followers[memberIndex]
		}
		if code := readBounded(reader, math.MaxUint32+1); code != 0 {
			visit(a, id, keyspace.ReplicaID(code-1))
		}
	}
	if err := reader.GetError(); err != nil {
		return fmt.Errorf("votes of a stream frame: %w", err)
	}
	return nil
}
