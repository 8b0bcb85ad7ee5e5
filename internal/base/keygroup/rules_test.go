package keygroup

import (
	"fmt"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

var testRules = Rules{{"a", 1}, {"m/", 3}, {"n/1/", 2}}

func TestFindGroup(t *testing.T) {
	for key, expected := range map[string]string{
		"m/1/2/state": "m/1/2/", "m/1/2/h/3/4": "m/1/2/", "m/1/2/": "m/1/2/", "m///x": "m///", "ab/c": "ab/", "n/1/x": "n/1/",
		"": "", "0/": "", "ab": "", "b/c": "", "m": "", "m/1/2": "", "m0/1/2/3": "", "n/2/x": "",
	} {
		if actual := string(testRules.FindGroup([]byte(key))); actual != expected {
			t.Errorf("key %q is in group %q, expected %q", key, actual, expected)
		}
	}
}

func TestSelectSplitKey(t *testing.T) {
	for span, expected := range map[keyspace.Span]keyspace.Key{
		{Start: "m/"}: "m/1/2/", {Start: "m/1/2/"}: "m/1/20", {Start: "m/1/2/", End: "m/1/20"}: "",
	} {
		if key, isFound := testRules.SelectSplitKey("m/1/2/h", span); isFound != (expected != "") || isFound && key != expected {
			t.Errorf("span %s gave key %q and isFound=%t, expected %q", span, key, isFound, expected)
		}
	}
}

func TestApplyChangeRefusesInvalidRules(t *testing.T) {
	for _, rule := range []Rule{{"", 1}, {"m/1/", 4}, {"n", 1}, {"x/y", 1}, {"x/", -1}, {"x/", 65}, {keyspace.Key(make([]byte, 257)), 1}} {
		if _, err := testRules.ApplyChange(rule); err == nil {
			t.Errorf("rule %+v was accepted", rule)
		}
	}
	var rules Rules
	for index := range MaxRuleCount + 1 {
		var err error
		if rules, err = rules.ApplyChange(Rule{keyspace.Key(fmt.Sprint(index, "/")), 1}); (err != nil) != (index == MaxRuleCount) {
			t.Fatalf("rule %d gave %v", index, err)
		}
	}
}
