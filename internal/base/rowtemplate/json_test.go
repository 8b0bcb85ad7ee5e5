package rowtemplate

import (
	"encoding/json"
	"strings"
	"testing"
)

func parseTemplate(t testing.TB, options Options, text string) (*Template, *Record) {
	t.Helper()
	set := NewSet(options)
	template, err := set.ParseTemplate(text)
	if err != nil {
		t.Fatal(err)
	}
	return template, set.NewRecord()
}

func TestJSONRecordSuppliesNestedAndExternalColumns(t *testing.T) {
	template, record := parseTemplate(t, Options{ExternalColumns: []string{"@key"}}, "{{@key}}/{{a.b.c}}/{{a}}/{{x.y}}/{{id}}")
	input := []byte(` {"@key": "ignored", "A" : {"b":{"c":"\u00e9"}}, "x.y": 1.50, "id_hex": "41", "z": {"id": 1}} `)
	record.SetField(record.set.FindColumn("@key"), []byte("k"))
	record.SetField(record.set.FindColumn("@unused"), []byte("u"))
	var output []byte
	allocationCount := testing.AllocsPerRun(10, func() {
		err := record.ReadJSON(input)
		if err == nil {
			output, err = template.AppendText(output[:0], record)
		}
		if expected := `k/é/{"b":{"c":"\u00e9"}}/1.50/A`; err != nil || string(output) != expected {
			t.Fatalf("the text is %q and the error is %v, expected %q", output, err, expected)
		}
	})
	if allocationCount > 0 {
		t.Errorf("a record takes %v allocations, expected none", allocationCount)
	}
}

func TestInvalidJSONRecordNamesTheCause(t *testing.T) {
	template, record := parseTemplate(t, Options{}, "{{a.b}}")
	for input, expected := range map[string]string{
		``:                      "expected one JSON object",
		`[1]`:                   "expected one JSON object",
		`{"a":{"b":1}`:          "one whole JSON object",
		`{"a":{"b":1}}}`:        "continues with",
		`{"a":{"b":null}}`:      `"a.b" is null`,
		`{"a":1}`:               `lacks "a.b"`,
		`{"a":{"b":1},"a.b":2}`: "two members",
	} {
		err := record.ReadJSON([]byte(input))
		if err == nil {
			_, err = template.AppendText(nil, record)
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gives the error %v, expected %q", input, err, expected)
		}
	}
}

func FuzzReadJSON(f *testing.F) {
	f.Add(`{"a":{"b":"\n"},"c":[{}]}`)
	f.Fuzz(func(t *testing.T, input string) {
		_, record := parseTemplate(t, Options{}, "{{a.b}}")
		isValid := json.Valid([]byte(strings.TrimSpace(strings.TrimPrefix(input, "\ufeff"))))
		if record.ReadJSON([]byte(input)) == nil && !isValid {
			t.Fatalf("the invalid JSON %q is accepted", input)
		}
	})
}
