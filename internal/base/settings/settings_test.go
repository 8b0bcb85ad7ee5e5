package settings

import (
	"errors"
	"reflect"
	"testing"
)

func TestEveryFieldHasOneDefinition(t *testing.T) {
	if fieldCount := reflect.TypeFor[Settings]().NumField(); fieldCount != len(definitions) {
		t.Fatalf("Settings has %d fields and %d definitions", fieldCount, len(definitions))
	}
	var rebuilt Settings
	for _, entry := range GetDefaults().ListEntries() {
		if err := rebuilt.Set(entry.Name, entry.Value); err != nil {
			t.Fatal(err)
		}
	}
	if rebuilt != GetDefaults() {
		t.Fatalf("settings rebuilt from text = %+v, expected %+v", rebuilt, GetDefaults())
	}
}

func TestSetNormalizesValues(t *testing.T) {
	for _, test := range []struct{ name, text, expected string }{
		{"disk_limit", "256MiB", "256MiB"},
		{"disk_limit", "1.5 GiB", "1536MiB"},
		{"disk_limit", "0", "0"},
		{"block_cache_size", "1MB", "1000000"},
		{"hot_retention", "90s\r\n", "1m30s"},
		{"auto_split", "0", "false"},
		{"replicas", "5", "5"},
	} {
		values := GetDefaults()
		if err := values.Set(test.name, test.text); err != nil {
			t.Fatal(err)
		}
		if actual, err := values.Get(test.name); err != nil || actual != test.expected {
			t.Errorf("%s=%q: Get = %q, %v, expected %q", test.name, test.text, actual, err, test.expected)
		}
	}
}

func TestParseAssignmentsRejectsInvalidInput(t *testing.T) {
	for _, argument := range []string{
		"replicas", "replica=3", "replicas=4", "replicas=", "disk_limit=255MiB", "disk_limit=-1", "disk_limit=9EiB",
		"hot_retention=5", "hot_retention=-1s", "auto_merge=maybe", "split_load=1", "upload_size=1",
	} {
		if _, err := ParseAssignments([]string{argument}); !errors.Is(err, ErrInvalid) {
			t.Errorf("ParseAssignments(%q) = %v, expected ErrInvalid", argument, err)
		}
	}
}

func FuzzSet(f *testing.F) {
	for _, entry := range GetDefaults().ListEntries() {
		f.Add(entry.Name, entry.Value)
	}
	f.Fuzz(func(t *testing.T, name, text string) {
		values := GetDefaults()
		if err := values.Set(name, text); err != nil {
			if values != GetDefaults() {
				t.Fatalf("rejected %s=%q changed the settings", name, text)
			}
			return
		}
		formatted, _ := values.Get(name)
		reparsed := GetDefaults()
		if err := reparsed.Set(name, formatted); err != nil || reparsed != values {
			t.Fatalf("%s=%q formats as %q, which does not parse to the same value: %v", name, text, formatted, err)
		}
	})
}
