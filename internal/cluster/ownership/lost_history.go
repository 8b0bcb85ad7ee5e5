package ownership

import (
	"encoding/binary"
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// After an undetected rollback, the bucket can hold a token that only the lost history has issued. A voter that has
// discarded that history's log in favour of this one knows its tokens, so the leader can tell it from a copy's token.

// RecordLostHistory durably keeps the tokens of a system replica that is about to be discarded, because the leader
// has committed other entries.
func (g *Guard) RecordLostHistory(history system.Ownership) error {
	if err := g.options.SaveLostHistory(codec.Marshal(history)); err != nil {
		return err
	}
	g.lostHistory.Store(&history)
	g.replaceWriter()
	return nil
}

// replaceWriter follows the discovery of a lost history, in which this process may have issued tokens. That history's
// sequence numbers are used again, so a later copy would otherwise take this cluster's tokens for lost ones.
func (g *Guard) replaceWriter() {
	writer := *g.writer.Load()
	binary.LittleEndian.PutUint64(writer[:], g.options.Scheduler.Random().Uint64())
	g.writer.Store(&writer)
}

func (g *Guard) loadLostHistory() error {
	if g.options.SavedLostHistory == nil {
		return nil
	}
	history := new(system.Ownership)
	if err := codec.Unmarshal(g.options.SavedLostHistory, history); err != nil {
		return fmt.Errorf("read the tokens of a lost history: %w", err)
	}
	g.lostHistory.Store(history)
	return nil
}

// isTokenOfLostHistory reports whether lostHistory, which may be nil, has issued token.
// A later token means that the history has continued without the voter that discarded it, so it may still run.
func isTokenOfLostHistory(lostHistory *system.Ownership, token system.OwnerToken) bool {
	if lostHistory == nil {
		return false
	}
	// A follower stores the commit of an entry only with the next one, so it may not have applied the last token.
	if newest := lostHistory.GetNewestToken(); token.Writer == newest.Writer && token.Sequence == newest.Sequence+1 {
		return true
	}
	for _, last := range lostHistory.LastTokens {
		if last.Sequence >= token.Sequence {
			return last.Writer == token.Writer
		}
	}
	return false
}

// findLostToken asks the voters of the system range whether a history that they have discarded issued token.
func (r *renewer) findLostToken(token system.OwnerToken) bool {
	if r.isKnownLostToken(token) {
		return true
	}
	isLost := isTokenOfLostHistory(r.guard.lostHistory.Load(), token) ||
		r.hasOtherVoter(func(view memberView) bool { return isTokenOfLostHistory(view.LostHistory, token) })
	if isLost {
		r.guard.replaceWriter()
		r.lostToken.Store(&token)
		r.guard.options.Logger.Warn("the bucket holds the ownership token of a history that a rollback has lost; "+
			"the cluster replaces it and pins its objects", "token", token.Sequence)
	}
	return isLost
}

// isKnownLostToken reports whether findLostToken has succeeded for token.
func (r *renewer) isKnownLostToken(token system.OwnerToken) bool {
	lostToken := r.lostToken.Load()
	return lostToken != nil && *lostToken == token
}
