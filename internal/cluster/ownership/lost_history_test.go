package ownership

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/replication/system"
)

func TestIsTokenOfLostHistory(t *testing.T) {
	first, second, other := system.Token{1}, system.Token{2}, system.Token{3}
	history := &system.Ownership{LastTokens: []system.OwnerToken{{Writer: first, Sequence: 5}, {Writer: second, Sequence: 9}}}
	for token, expected := range map[system.OwnerToken]bool{
		{Writer: first, Sequence: 5}:   true,
		{Writer: first, Sequence: 6}:   false,
		{Writer: second, Sequence: 5}:  false,
		{Writer: second, Sequence: 9}:  true,
		{Writer: second, Sequence: 10}: true,
		{Writer: second, Sequence: 11}: false,
		{Writer: other, Sequence: 9}:   false,
		{Writer: other, Sequence: 10}:  false,
	} {
		if isTokenOfLostHistory(history, token) != expected || isTokenOfLostHistory(nil, token) {
			t.Errorf("token %+v: expected %t with the history, and false without one", token, expected)
		}
	}
}
