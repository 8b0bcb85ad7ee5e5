package rowtemplate

import (
	"encoding/json"
	"math/big"
	"strings"
	"testing"
)

func TestNumbersAreConvertedExactly(t *testing.T) {
	checkFilters(t, "", [][3]string{
		{"number", " 1.50e+3 ", "1.50e+3"}, {"number", "+007", "7"}, {"number", "-.5", "-0.5"},
		{"number", "", "error: not a JSON number"}, {"number", "-", "error: not a JSON number"},
		{"number", "1.", "error: not a JSON number"}, {"number", "1,234", "error: `number comma`"},
		{"number comma", "0,560", "0.560"}, {"number comma", "1.234", "error: with a decimal comma"},
		{"number comma grouped", "1.234.567,8", "1234567.8"}, {"number comma grouped", "1\u202f234", "1234"},
		{"number comma grouped", "0.123", "error: decimal comma"}, {"number grouped", "1,23", "error: not a JSON number"},
		{"scale 1000", "1.005", "1005"}, {"scale 1000", "0.0001", "0.1"}, {"scale 1000", "-0.000", "0"},
		{"scale 1000", "12", "12000"}, {"scale 0.001", "5", "0.005"}, {"scale -0.25", "1.5E1", "-3.75"},
		{"scale 1000", "9007199254740.993", "9007199254740993"}, {"scale 1000", "1e999", "error: exponent"},
		{"scale 1000", "1,5", "error: `number comma`"}, {"number comma|scale 1000", "1,5", "1500"},
		{"scale 1000|round", "1.9220001", "1922"}, {"round", "-99.5", "-100"}, {"round 1", "0.05", "0.1"}, {"round", "0.05", "0"},
		{"number|default null", " ", "null"}, {"default 0|number|json", "", `"0"`}, {"default 0|number", "7", "7"},
		{`remove =|remove "`, `="5414"`, "5414"}, {"remove kWh|number", "0.5 kWh", "0.5"}, {"json", "\xe9", "error: not UTF-8"},
	})
}

func TestFiltersDoNotAllocate(t *testing.T) {
	zone, _ := LoadTimeZone("Europe/Berlin")
	template, record := parseTemplate(t, Options{TimeZone: zone}, "{{a|time mdy}}{{b|number comma|scale 1000|round|json}}")
	record.SetField(0, []byte("Oct 29, 2023 1:00 PM"))
	record.SetField(1, []byte("1,2345"))
	var output []byte
	allocationCount := testing.AllocsPerRun(10, func() { output, _ = template.AppendText(output[:0], record) })
	if allocationCount > 0 || string(output) != `20231029120000"1235"` {
		t.Errorf("the text is %q after %v allocations", output, allocationCount)
	}
}

func FuzzScaleMatchesRationalArithmetic(f *testing.F) {
	f.Add("-12.50e-3")
	f.Add("+0999.9996")
	f.Fuzz(func(t *testing.T, text string) {
		isNumber := json.Valid([]byte(text)) && strings.Trim(text, "0123456789+-.eE") == ""
		if isJSONNumber([]byte(text)) != isNumber {
			t.Fatalf("%q is taken for a JSON number: %v", text, !isNumber)
		}
		number, _ := applyFilters(t, "", "number grouped", text)
		scaled, err := applyFilters(t, "", "scale 2.5e2", number)
		if err != nil {
			return
		}
		expected, _ := new(big.Rat).SetString(number)
		expected.Mul(expected, big.NewRat(250, 1))
		rounded, _ := applyFilters(t, "", "scale 250|round 2", number)
		expectedRounded, _ := new(big.Rat).SetString(expected.FloatString(2))
		if actual, _ := new(big.Rat).SetString(scaled); actual.Cmp(expected) != 0 {
			t.Fatalf("%q gives %q, expected %v", text, scaled, expected)
		}
		if actual, isValid := new(big.Rat).SetString(rounded); isValid && actual.Cmp(expectedRounded) != 0 {
			t.Fatalf("%q is rounded to %q, expected %v", text, rounded, expectedRounded)
		}
	})
}
