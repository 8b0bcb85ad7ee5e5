package keyselect

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func TestSelectionMatchesItsDefinition(t *testing.T) {
	keyGenerator := rapid.Custom(func(t *rapid.T) keyspace.Key {
		return keyspace.Key(rapid.SliceOfN(rapid.SampledFrom([]byte("\x00./0a\xff")), 0, 5).Draw(t, "key"))
	})
	spanGenerator := rapid.Custom(func(t *rapid.T) keyspace.Span {
		return keyspace.Span{Start: keyGenerator.Draw(t, "start"), End: keyGenerator.Draw(t, "end")}
	})
	containsKey := func(spans []keyspace.Span, key keyspace.Key) bool {
		return slices.ContainsFunc(spans, func(span keyspace.Span) bool { return span.ContainsKey(key) })
	}
	rapid.Check(t, func(t *rapid.T) {
		spans, groupSpans := rapid.SliceOfN(spanGenerator, 0, 4).Draw(t, "spans"), rapid.SliceOfN(spanGenerator, 0, 3).Draw(t, "groupSpans")
		rules := rapid.SampledFrom([]keygroup.Rules{{{ComponentCount: 1}}, {{Prefix: "/", ComponentCount: 2}, {Prefix: "a", ComponentCount: 1}}}).Draw(t, "rules")
		bounds, selection := spanGenerator.Draw(t, "bounds"), New(spans...)
		if len(groupSpans) > 0 {
			selection = selection.RestrictGroups(rules, groupSpans)
		}
		matcher, clippedMatcher := selection.NewMatcher(), selection.Clip(bounds).NewMatcher()
		for _, key := range slices.Sorted(slices.Values(rapid.SliceOfN(keyGenerator, 100, 100).Draw(t, "keys"))) {
			group := rules.FindGroup([]byte(key))
			expected := key != "" && containsKey(spans, key) && (len(groupSpans) == 0 || group != nil && containsKey(groupSpans, key[len(group):]))
			isInBounds := expected && bounds.ContainsKey(key)
			if matcher.MatchKey([]byte(key)) != expected || clippedMatcher.MatchKey([]byte(key)) != isInBounds || isInBounds && !selection.MayOverlap(bounds) {
				t.Fatalf("selection %+v misclassifies key %q, expected %t", selection, key, expected)
			}
		}
	})
}

func TestOtherMonthsOfAGroupDoNotOverlap(t *testing.T) {
	selection := New(keyspace.Span{}).RestrictGroups(keygroup.Rules{{Prefix: "m/", ComponentCount: 2}}, []keyspace.Span{keyspace.NewPrefixSpan("h/02")})
	for span, expected := range map[keyspace.Span]bool{
		{Start: "m/1/h/01", End: "m/1/h/02"}: false, {Start: "m/1/h/03", End: "m/10"}: false, {Start: "a", End: "m/"}: false, {Start: "n"}: false,
		{Start: "m/1/h/01", End: "m/1/h/020"}: true, {Start: "m/1/h/03", End: "m/3/h/01"}: true,
	} {
		if selection.MayOverlap(span) != expected {
			t.Errorf("MayOverlap(%s) is not %t", span, expected)
		}
	}
}
