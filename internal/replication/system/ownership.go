package system

import (
	"errors"
	"slices"
)

// maxWriterCount bounds Ownership.LastTokens.
const maxWriterCount = 32

// ErrForked refuses requests while Ownership.IsForked is set.
var ErrForked = errors.New("this cluster is a copy: another cluster with the same ID owns its objects in the bucket")

// OwnerSequence numbers the ownership tokens of one history, from 1.
type OwnerSequence uint64

// OwnerToken is committed to the system range before it is stored in the bucket (I14).
type OwnerToken struct {
	// Writer identifies the process that issued the token, so two copies of a cluster never issue equal tokens.
	Writer   Token         `cbor:"1,keyasint"`
	Sequence OwnerSequence `cbor:"2,keyasint"`
}

// Ownership records the tokens that this history has issued.
type Ownership struct {
	// LastTokens has the last token of each recent run of tokens with one Writer, oldest first.
	LastTokens []OwnerToken `cbor:"1,keyasint,omitempty"`
	// IsForked is set while the bucket is known to hold a foreign token.
	IsForked bool `cbor:"2,keyasint,omitempty"`
	// IsFirstRecordPending is set from before the first token until the bucket is known to have accepted one.
	IsFirstRecordPending bool `cbor:"3,keyasint,omitempty"`
}

// GetNewestToken returns the zero token if none was issued.
func (o Ownership) GetNewestToken() OwnerToken {
	if len(o.LastTokens) == 0 {
		return OwnerToken{}
	}
	return o.LastTokens[len(o.LastTokens)-1]
}

// IsForeign reports whether this history provably did not issue token. One that precedes LastTokens proves nothing.
func (o Ownership) IsForeign(token OwnerToken) bool {
	index := slices.IndexFunc(o.LastTokens, func(last OwnerToken) bool { return last.Sequence >= token.Sequence })
	if index == 0 && len(o.LastTokens) == maxWriterCount {
		return false
	}
	return index < 0 || o.LastTokens[index].Writer != token.Writer
}

func (o *Ownership) issueToken(writer Token) {
	newest, kept := o.GetNewestToken(), o.LastTokens
	if len(kept) > 0 && newest.Writer == writer {
		kept = kept[:len(kept)-1]
	} else if len(kept) == maxWriterCount {
		kept = kept[1:]
	}
	o.LastTokens = append(slices.Clone(kept), OwnerToken{Writer: writer, Sequence: newest.Sequence + 1})
}
