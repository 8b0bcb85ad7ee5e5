package access

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

func applyChanges(t testing.TB, users Users, changes ...Change) Users {
	t.Helper()
	for _, change := range changes {
		var err error
		if users, err = users.ApplyChange(&change); err != nil {
			t.Fatal(err)
		}
	}
	return users
}

func newTestPrincipal(t testing.TB, grants ...Grant) *Principal {
	users := applyChanges(t, nil, Change{Name: "alice", IsCreate: true})
	for _, grant := range grants {
		users = applyChanges(t, users, Change{Name: "alice", Grant: &grant})
	}
	return NewIndex(users).FindByName("alice")
}

// listKeys returns all sorted keys of up to maxSize bytes of an alphabet with adjacent letters and both extremes.
func listKeys(maxSize int) []string {
	keys := []string{""}
	for index := 0; len(keys[index]) < maxSize; index++ {
		for _, letter := range []string{"\x00", "a", "b", "c", "\xff"} {
			keys = append(keys, keys[index]+letter)
		}
	}
	slices.Sort(keys)
	return keys
}

func TestRightsAgreeWithPrefixMatching(t *testing.T) {
	random, prefixes, keys := rand.New(rand.NewPCG(1, 1)), listKeys(2), listKeys(3)[1:]
	for range 300 {
		grants := make([]Grant, random.IntN(8))
		for index := range grants {
			grants[index] = Grant{keyspace.Key(prefixes[random.IntN(len(prefixes))]), Right(1 + random.IntN(allRights))}
		}
		hasRight := func(key string, rights Right) bool {
			return slices.ContainsFunc(grants, func(grant Grant) bool {
				return grant.Rights&rights != 0 && strings.HasPrefix(key, string(grant.Prefix))
			})
		}
		principal := newTestPrincipal(t, grants...)
		for index, key := range keys {
			canRead, canWrite := hasRight(key, RightRead|RightAdmin), hasRight(key, RightWriteKeys|RightWrite|RightAdmin)
			for request, expected := range map[*kv.Request]bool{
				{Kind: kv.KindGet}: canRead, {Kind: kv.KindPut}: canWrite, {Kind: kv.KindDelete, Condition: kv.ConditionPresent}: canWrite,
				{Kind: kv.KindPut, Condition: kv.ConditionEquals}: canRead && canWrite, {Kind: kv.KindRangeMethod, Method: "range.split"}: hasRight(key, RightAdmin),
			} {
				if request.Key = []byte(key); (principal.Authorize(request) == nil) != expected {
					t.Fatalf("grants %q, request %+v: expected authorization %t", grants, request, expected)
				}
			}
			endIndex := min(index+1+random.IntN(40), len(keys))
			scan := kv.Request{Kind: kv.KindScan, Key: []byte(key)}
			if endIndex < len(keys) {
				scan.End = []byte(keys[endIndex])
			}
			if principal.Authorize(&scan) == nil && slices.ContainsFunc(keys[index:endIndex], func(key string) bool { return !hasRight(key, RightRead|RightAdmin) }) {
				t.Fatalf("grants %q allow a scan from %q to %q", grants, scan.Key, scan.End)
			}
		}
		for _, grant := range grants {
			span := keyspace.NewPrefixSpan(grant.Prefix)
			if err := principal.Authorize(&kv.Request{Kind: kv.KindScan, Key: []byte(span.Start), End: []byte(span.End)}); err != nil && grant.Rights&(RightRead|RightAdmin) != 0 {
				t.Fatalf("grants %q: %v", grants, err)
			}
		}
	}
}

func TestMethodsAreDeniedUnlessListed(t *testing.T) {
	principals := []*Principal{
		newTestPrincipal(t, Grant{Rights: RightRead | RightWrite}), newTestPrincipal(t, Grant{Prefix: "m/", Rights: RightAdmin}), rootPrincipal, NodePrincipal,
	}
	for request, firstAllowedIndex := range map[*kv.Request]int{
		{Kind: kv.KindNodeMethod, Method: kv.GetRoutes.Name}:                          0,
		{Kind: kv.KindRangeMethod, Method: "range.split", Key: []byte("m/1")}:         1,
		{Kind: kv.KindRangeMethod, Method: "range.split", Key: []byte("n")}:           2,
		{Kind: kv.KindNodeMethod, Method: "range.split", Key: []byte("m/1")}:          2,
		{Kind: kv.KindRangeMethod, Method: "control.change_user", Key: []byte("m/1")}: 2,
		{Kind: kv.KindRangeMethod, Method: "control.join"}:                            3,
		{Kind: kv.KindNodeMethod, Method: "node.install_snapshot"}:                    3,
		{Kind: kv.KindNodeMethod, Method: "unlisted"}:                                 3,
		{Kind: 200, Key: []byte("m/1")}:                                               3,
	} {
		for index, principal := range principals {
			expected := kv.StatusDenied
			if index >= firstAllowedIndex {
				expected = kv.StatusOK
			}
			if actual := kv.GetStatus(principal.Authorize(request)); actual != expected {
				t.Errorf("principal %d, request %+v: status is %s, expected %s", index, request, actual, expected)
			}
		}
	}
}

func TestChangesAreIdempotentAndLeaveTheirInputIntact(t *testing.T) {
	hash := HashToken("token")
	var history []Users
	var descriptions []string
	var users Users
	for _, change := range []Change{
		{Name: "b", IsCreate: true}, {Name: "a", IsCreate: true}, {Name: "b", Grant: &Grant{"x", RightRead}}, {Name: "b", Grant: &Grant{"x", RightWrite}},
		{Name: "b", Grant: &Grant{"w", RightAdmin}}, {Name: "b", AddToken: &hash}, {Name: "b", Revoke: &Grant{"x", RightRead}},
		{Name: "b", Revoke: &Grant{"w", RightAdmin}}, {Name: "b", RemoveToken: &hash}, {Name: "a", IsDelete: true},
	} {
		users = applyChanges(t, users, change)
		if repeated := applyChanges(t, users, change); !reflect.DeepEqual(repeated, users) {
			t.Errorf("repeating %+v gave %v, expected %v", change, repeated, users)
		}
		history, descriptions = append(history, users), append(descriptions, fmt.Sprint(users))
	}
	for index, earlier := range history {
		if fmt.Sprint(earlier) != descriptions[index] {
			t.Errorf("version %d changed from %s to %v", index, descriptions[index], earlier)
		}
	}
	if expected := "[{b [{x write}] [] 0}]"; fmt.Sprint(users) != expected {
		t.Errorf("users are %v, expected %s", users, expected)
	}
}

func TestInvalidChangesNameTheirCause(t *testing.T) {
	users := applyChanges(t, nil, Change{Name: "a", IsCreate: true})
	for index := range MaxUserCount - 1 {
		users = applyChanges(t, users, Change{Name: fmt.Sprint("user", index), IsCreate: true},
			Change{Name: "a", Grant: &Grant{keyspace.Key(fmt.Sprint(index % MaxGrantCount)), RightRead}},
			Change{Name: "a", AddToken: new(HashToken(fmt.Sprint(index % MaxTokenCount)))})
	}
	for expected, change := range map[string]Change{
		"built in": {Name: RootUser, IsCreate: true}, "letters": {Name: "../a", IsCreate: true}, "does not exist": {Name: "b", Grant: &Grant{"", RightRead}},
		"no known variant": {Name: "a"}, "not a set": {Name: "a", Grant: &Grant{"", allRights + 1}},
		"prefix has 257 bytes": {Name: "a", Grant: &Grant{keyspace.Key(strings.Repeat("k", MaxPrefixSize+1)), RightRead}},
		"1000 users":           {Name: "b", IsCreate: true}, "64 prefixes": {Name: "a", Grant: &Grant{"x", RightRead}}, "16 tokens": {Name: "a", AddToken: &TokenHash{}},
	} {
		if _, err := users.ApplyChange(&change); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%+v gave %v, expected %q", change, err, expected)
		}
	}
}

func FuzzParseRights(f *testing.F) {
	f.Add("admin,read")
	f.Add("read,,write")
	f.Fuzz(func(t *testing.T, text string) {
		if rights, err := ParseRights(text); err == nil {
			if parsed, err := ParseRights(rights.String()); err != nil || parsed != rights {
				t.Errorf("%q gave %q, which parses as %q with error %v", text, rights, parsed, err)
			}
		}
	})
}

func BenchmarkAuthorizePut(b *testing.B) {
	manyGrants := []Grant{{"m/", RightWrite}}
	for index := range MaxGrantCount - 1 {
		manyGrants = append(manyGrants, Grant{keyspace.Key(fmt.Sprintf("k%02d/", index)), RightWrite})
	}
	for name, grants := range map[string][]Grant{"all keys": {{Rights: RightWrite}}, "one prefix": manyGrants[:1], "64 prefixes": manyGrants} {
		principal, request := newTestPrincipal(b, grants...), kv.Request{Kind: kv.KindPut, Key: []byte("m/0012345678/20270106T160000")}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := principal.Authorize(&request); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
