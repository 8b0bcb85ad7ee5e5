package system

import "testing"

func TestOwnershipRecognizesExactlyItsOwnTokens(t *testing.T) {
	issueTokens := func(o *Ownership, writers ...byte) (tokens []OwnerToken) {
		for _, writer := range writers {
			o.issueToken(Token{writer})
			tokens = append(tokens, o.GetNewestToken())
		}
		return tokens
	}
	requireForeign := func(o Ownership, tokens []OwnerToken, expected bool) {
		t.Helper()
		for _, token := range tokens {
			if o.IsForeign(token) != expected {
				t.Errorf("IsForeign(%v) is not %t in %v", token, expected, o)
			}
		}
	}
	var original Ownership
	shared := issueTokens(&original, 1, 1, 2, 1)
	fork := original
	originalTokens, forkTokens := issueTokens(&original, 1, 2), issueTokens(&fork, 3, 3, 3, 4)
	requireForeign(original, append(shared, originalTokens...), false)
	requireForeign(fork, append(shared, forkTokens...), false)
	requireForeign(original, forkTokens, true)
	requireForeign(fork, originalTokens, true)
	requireForeign(Ownership{}, shared, true)

	for range maxWriterCount {
		originalTokens = append(originalTokens, issueTokens(&original, 5, 6)...)
	}
	requireForeign(original, append(shared, originalTokens...), false)
	if len(original.LastTokens) != maxWriterCount {
		t.Errorf("LastTokens has %d elements, expected %d", len(original.LastTokens), maxWriterCount)
	}
}
