package expiry

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func TestSegmentsFollowTheLongestPrefix(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawKey := func() (key keyspace.Key) {
		for range random.IntN(4) {
			key += []keyspace.Key{"\x00", "a", "b", "\xff"}[random.IntN(4)]
		}
		return key
	}
	var rules Rules
	model := map[keyspace.Key]Duration{}
	for range 2000 {
		change := Rule{drawKey(), []Duration{0, 0, 0, day, 2 * day, Forever}[random.IntN(6)]}
		rules, _ = rules.ApplyChange(change)
		model[change.Prefix] = change.Duration
		key, expected, actual := drawKey(), Forever, Forever
		for length := range len(key) + 1 {
			if duration := model[key[:length]]; duration != 0 {
				expected = duration
			}
		}
		for _, segment := range rules.ListSegments().SelectOverlapping(keyspace.Span{Start: key, End: key + "\x00"}) {
			actual = segment.Duration
		}
		if actual != expected {
			t.Fatalf("key %q has duration %s under %q, expected %s", key, actual, rules, expected)
		}
	}
}

func TestInvalidRulesAreRefused(t *testing.T) {
	for _, rule := range []Rule{{"a", -day}, {"a", 1}, {keyspace.Key(strings.Repeat("a", MaxPrefixSize+1)), day}} {
		if _, err := (Rules{}).ApplyChange(rule); err == nil {
			t.Errorf("rule %q was accepted", rule)
		}
	}
	if _, err := make(Rules, MaxRuleCount).ApplyChange(Rule{"a", day}); err == nil {
		t.Error("a rule above MaxRuleCount was accepted")
	}
}

func TestYearsIncludeEveryLeapDay(t *testing.T) {
	for text, expected := range map[string]Duration{"1y": 366 * day, "4y": 1461 * day, "7y": 2557 * day, "0y": 0, "1.5y": 0, "300y": 0} {
		if duration, err := ParseDuration(text); duration != expected || (err != nil) != (expected == 0) {
			t.Errorf("ParseDuration(%q) = %s, %v, expected %s", text, duration, err, expected)
		}
	}
}

func FuzzParseDuration(f *testing.F) {
	for _, text := range []string{"7y", "255y", "365d", "0d", "-1d", "999999d", "1.5d", "12h", "0", "10ms", "forever", "2400000h", ""} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if duration, err := ParseDuration(text); err == nil {
			if parsed, _ := ParseDuration(duration.String()); duration < minDuration || parsed != duration {
				t.Errorf("%q gives %d, which prints as %s", text, duration, duration)
			}
		}
	})
}
