package kv

import (
	"encoding/binary"

	"github.com/curlew-grid/tierkv/internal/base/codec"
)

// Authorization names the credentials with which a node accepted a write, so that the leader can check them again. It is immutable.
type Authorization struct {
	// SystemVersion is at most the version of the system state whose users allowed the write.
	SystemVersion uint64
	// UserName and IssueTime are those of a certificate. TokenHash applies if UserName is empty.
	UserName  string
	IssueTime int64
	TokenHash [32]byte
}

// estimateSize returns about the bytes that appendAuthorization appends, or 0 for nil.
func (a *Authorization) estimateSize() int {
	if a == nil {
		return 0
	}
	return binary.MaxVarintLen64 + len(a.UserName) + len(a.TokenHash)
}

func appendAuthorization(frame []byte, authorization *Authorization) []byte {
	frame = codec.AppendBytes(binary.AppendUvarint(frame, authorization.SystemVersion), authorization.UserName)
	if authorization.UserName == "" {
		return append(frame, authorization.TokenHash[:]...)
	}
	return binary.LittleEndian.AppendUint64(frame, uint64(authorization.IssueTime))
}

func readAuthorization(reader *codec.Reader) *Authorization {
	authorization := &Authorization{SystemVersion: reader.ReadUvarint(), UserName: string(reader.ReadBytes())}
	if authorization.UserName == "" {
		copy(authorization.TokenHash[:], reader.ReadFixed(uint64(len(authorization.TokenHash))))
	} else {
		authorization.IssueTime = int64(reader.ReadUint64())
	}
	return authorization
}
