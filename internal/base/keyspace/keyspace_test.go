package keyspace

import (
	"math/rand/v2"
	"strings"
	"testing"
)

var testKeys = []Key{"", "\x00", "a", "a\x00", "a\xff", "a\xff\xff", "b", "c", "\xff", "\xff\xff"}

func TestSpanOperationsAgreeWithMembership(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawSpan := func() Span { return Span{testKeys[random.IntN(len(testKeys))], testKeys[random.IntN(len(testKeys))]} }
	for range 2000 {
		a, b := drawSpan(), drawSpan()
		hasCommonKey := false
		for _, key := range testKeys {
			isInA, isInB := a.Contains([]byte(key)), b.ContainsKey(key)
			hasCommonKey = hasCommonKey || isInA && isInB
			if a.Intersect(b).ContainsKey(key) != (isInA && isInB) {
				t.Fatalf("%s intersected with %s is wrong at %q", a, b, key)
			}
			if (isInA || isInB) && !a.Enclose(b).ContainsKey(key) {
				t.Fatalf("%s enclosed with %s lacks %q", a, b, key)
			}
		}
		if a.Overlaps(b) != hasCommonKey {
			t.Fatalf("%s overlaps %s: got %t, expected %t", a, b, !hasCommonKey, hasCommonKey)
		}
	}
}

func TestPrefixSpanHoldsExactlyThePrefixedKeys(t *testing.T) {
	for _, prefix := range testKeys {
		for _, key := range testKeys {
			if expected := strings.HasPrefix(string(key), string(prefix)); NewPrefixSpan(prefix).ContainsKey(key) != expected {
				t.Errorf("span of prefix %q contains %q: expected %t", prefix, key, expected)
			}
		}
	}
}

func TestJointQuorumNeedsBothMajorities(t *testing.T) {
	descriptor := Descriptor{Replicas: []Replica{{ID: 1}, {ID: 2}, {ID: 3, Role: RoleOutgoing}, {ID: 4, Role: RoleIncoming}, {ID: 5, Role: RoleLearner}}}
	for members, expected := range map[string]bool{"12": true, "134": true, "13": false, "14": false, "345": false, "15": false} {
		actual := descriptor.HasQuorum(func(replica Replica) bool { return strings.ContainsRune(members, '0'+rune(replica.ID)) })
		if actual != expected {
			t.Errorf("quorum of members %s: got %t, expected %t", members, actual, expected)
		}
	}
}
