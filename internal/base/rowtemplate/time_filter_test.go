package rowtemplate

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// applyFilters returns the result of the filters for a text in the column a. The column b has the text after a |.
func applyFilters(t testing.TB, zoneName, filters, text string) (string, error) {
	t.Helper()
	var options Options
	if zoneName != "" {
		zone, err := LoadTimeZone(zoneName)
		if err != nil {
			t.Fatal(err)
		}
		options.TimeZone = zone
	}
	template, record := parseTemplate(t, options, "<{{a|"+filters+"}}>")
	first, second, _ := strings.Cut(text, "|")
	record.SetField(0, []byte(first))
	record.SetField(record.set.FindColumn("b"), []byte(second))
	output, err := template.AppendText(nil, record)
	return strings.TrimSuffix(strings.TrimPrefix(string(output), "<"), ">"), err
}

// checkFilters takes cases of filters, a text, and the expected result or "error: " and a part of the message.
func checkFilters(t *testing.T, zoneName string, cases [][3]string) {
	t.Helper()
	for _, test := range cases {
		actual, err := applyFilters(t, zoneName, test[0], test[1])
		message, expectsError := strings.CutPrefix(test[2], "error: ")
		if expectsError && err != nil && strings.Contains(err.Error(), message) {
			continue
		}
		if err != nil || actual != test[2] {
			t.Errorf("%q of %q gives %q and the error %v, expected %q", test[0], test[1], actual, err, test[2])
		}
	}
}

func TestTimeFilterGuessesNoOrder(t *testing.T) {
	for _, test := range [][3]string{
		{"", "2025-01-31 23:30:00", "20250131233000"}, {"", "2025-02-01T00:30+01:00", "20250131233000"}, {"", "2025-01-31T23:30:00.000Z", "20250131233000"},
		{"", "2025-01-31 22:30:00-01", "20250131233000"}, {"", "2025-01-31T18:00:00-0530", "20250131233000"},
		{"", "2025/1/31", "20250131000000"}, {"dmy", "1.2.2025 3:04", "20250201030400"},
		{"mdy", "01/02/2025", "20250102000000"}, {"", "01/02/2025", ""}, {"mdy", "31/01/2025", ""}, {"", "45688.98", ""}, {"", "2025-01-31 23:30:00.5", ""},
		{"dmy", "31.01.2027 23:30-24:00", ""}, {"dmy", "31.01.2027 08:00-09:00", ""}, {"", "2027-01-31 23:45-00:00", ""}, {"", "2027-01-31 0800-0900", ""},
		{"", "2027-01-31T08:00-08:30", ""}, {"", "2027-01-31T12:00-13:00", ""}, {"", "2027-01-31 23:30:00+24:00", ""}, {"", "2027-01-31 08:00:00-08:30:00", ""},
		{"", "2027-01-31T04:00-05:00", "20270131090000"}, {"", "2027-01-31T04:00-03:30", "20270131073000"}, {"dmy", "31.01.2027 08:00+01:00", "20270131070000"},
	} {
		if actual, err := applyFilters(t, "", "time "+test[0], test[1]); actual != test[2] || (err != nil) != (test[2] == "") {
			t.Errorf("%q gives %q and the error %v", test, actual, err)
		}
	}
}

func TestTimeFilterTakesTheSpellingsOfExports(t *testing.T) {
	checkFilters(t, "", [][3]string{
		{"time mdy", "09/04/2024 01:00:00 PM", "20240904130000"},
		{"time mdy", "09/04/2024 12:00:00 AM", "20240904000000"},
		{"time mdy", "9/4/24 12:30pm", "20240904123000"},
		{"time mdy", "Sep 4, 2024, 1\u202fp.m.", "20240904130000"},
		{"time mdy", "09/04/2024 13:00 PM", "error: not a time"},
		{"time dmy", "04-SEP-99 1:00", "19990904010000"},
		{"time dmy", "29.02.2023", "error: not a time"},
		{"time", "2022/07/01 24:00", "20220702000000"},
		{"time", "2022-12-31T24:00:00+01:00", "20221231230000"},
		{"time", "2022/07/01 24:01", "error: not a time"},
		{"time", "2022-07-01 23:59:60", "error: not a time"},
		{"time", "2022-07-01 1", "error: not a time"},
		{"time", "2022-07-01 12:00:00 +0200", "20220701100000"},
		{"time", "2022-07-01 12:00 GMT+2", "20220701100000"},
		{"time", "2022-07-01 12:00:00 UTC", "20220701120000"},
		{"time", "2022-07-01 12:00:00 CEST", "error: needs the name of the time zone"},
		{"time", "2022-07-01 08:00:00 - 09:00", "error: not a time"},
		{"time", "9999-12-31 24:00", "error: the year in UTC"},
		{"time", "20220701", "20220701000000"},
		{"time", "202207011230", "20220701123000"},
		{"time", "20220701T123015Z", "20220701123015"},
		{"time", "220701123015", "error: not a time"},
		{"time", "2022070112", "error: not a time"},
		{"time", "1388530800", "20131231230000"},
		{"time", "1388530800000", "20131231230000"},
		{"time", "1701011230", "error: `time unix`"},
		{"time unix", "1701011230.0", "20231126150710"},
		{"time unix", "1388530800000", "error: `time unixms`"},
		{"time unixms", "1388530800", "error: `time unix`"},
		{"time unixms", "1388530800050", "error: has a fraction"},
		{"time unixms floor", "1388530800999", "20131231230000"},
		{"time unixms ms", "1388530800050", "20131231230000050"},
		{"time ms", "2022-07-01T12:00:00.1234Z", "error: has a fraction"},
		{"time ms floor", "2022-07-01T12:00:00.1234Z", "20220701120000123"},
		{"time excel", "45688,979166667", "20250131233000"},
		{"time excel", "NaN", "error: count of days"},
		{"join b|time dmy", "16/12/2006|17:24:00", "20061216172400"},
		{"time|period 60 b", "2023-10-29|25", "error: expected 1 to 24"},
	})
}

func TestLocalTimesFollowBothClockChanges(t *testing.T) {
	checkFilters(t, "Europe/Berlin", [][3]string{
		{"time", "2023-03-26 01:59:59", "20230326005959"},
		{"time", "2023-03-26 02:00", "error: does not exist in Europe/Berlin"},
		{"time", "2023-03-26 03:00", "20230326010000"},
		{"time end", "2023-03-26 02:00", "20230326010000"},
		{"time end", "2023-03-26 03:00", "error: does not exist"},
		{"time", "2023-10-29 02:00", "error: occurs twice"},
		{"time", "2023-10-29 03:00", "20231029020000"},
		{"time end", "2023-10-29 02:00", "20231029000000"},
		{"time", "2023-10-29 02:30 CEST", "20231029003000"},
		{"time", "2023-10-29 02:30 CET", "20231029013000"},
		{"time", "2023-10-29 03:00 CEST", "20231029010000"},
		{"time", "2023-07-01 02:30 CET", "error: does not use"},
		{"time", "2023-10-29 02:30+01:00", "20231029013000"},
		{"time", "2023-10-29 24:00", "20231029230000"},
		{"time", "2048-12-31 12:00", "20481231110000"},
		{"time|period 60 b", "2023-10-29|25", "20231029220000"},
		{"time|period 30 b", "2023-03-26|47", "error: expected 1 to 46"},
		{"time|period 30 b", "2023-03-26 01:00|1", "error: not the start of a day"},
	})
	checkFilters(t, "America/Havana", [][3]string{
		{"time", "2023-03-12", "20230312050000"}, {"time", "2023-11-05", "20231105040000"},
		{"time|period 60 b", "2023-03-12|23", "20230313030000"},
	})
	checkFilters(t, "-03:30", [][3]string{{"time", "2023-10-29 02:00", "20231029053000"}})
	for _, name := range []string{"", "Local", "localtime", "EST", "Etc/GMT+1", "Europe/Nowhere", "+15:00"} {
		if _, err := LoadTimeZone(name); err == nil {
			t.Errorf("the time zone %q is accepted", name)
		}
	}
}

func TestEveryLocalTimeHasItsInstantOrIsRefusedAsRepeated(t *testing.T) {
	for _, name := range []string{"America/New_York", "America/Santiago", "Australia/Lord_Howe", "Europe/Dublin", "Africa/Casablanca", "Pacific/Chatham"} {
		zone, _ := LoadTimeZone(name)
		template, record := parseTemplate(t, Options{TimeZone: zone}, "{{a|time}}")
		instants := map[string][]string{}
		for instant := time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC); instant.Year() == 2024; instant = instant.Add(30 * time.Minute) {
			local := instant.In(zone).Format(time.DateTime)
			instants[local] = append(instants[local], instant.Format("20060102150405"))
		}
		for local, expected := range instants {
			record.SetField(0, []byte(local))
			actual, err := template.AppendText(nil, record)
			isRefused := err != nil && MayHoldRepeatedHour([]byte("m/7/"+local))
			if isRefused != (len(expected) == 2) || (!isRefused && string(actual) != expected[0]) {
				t.Fatalf("%s in %s gives %q and the error %v, expected %q", local, name, actual, err, expected)
			}
		}
	}
}

func TestRepeatedHoursAreFoundInKeys(t *testing.T) {
	for key, expected := range map[string]bool{
		"m/00000042/h/20231029020000": true, "m/1/29.10.2023 02:15": true, "m/1/11/5/2023 1:00 AM": true,
		"m/1/20231029030000": true, "m/1/20231029120000": false, "m/1/20230115020000": false, "m/1": false,
		"m/1/29.10.23 2:00": true, "m/1/11/5/23 1:00": true, "m/1/29-Oct-2023 02:00": true, "m/1/Nov 5, 23 1 AM": true,
		"m/1/20231028220000/02:00": true, "m/1/29.10.23 12:00": false, "m/1/29-Jan-2023 02:00": false,
	} {
		if MayHoldRepeatedHour([]byte(key)) != expected {
			t.Errorf("key %q gives %v", key, !expected)
		}
	}
}

func FuzzTimeFilter(f *testing.F) {
	f.Add("2025-01-31T23:30:00+01:00")
	f.Add("Jan 1, 25 1:00 pm CET")
	f.Fuzz(func(t *testing.T, text string) {
		for _, argument := range []string{"", "dmy", "mdy end", "unix", "unixms", "excel"} {
			actual, err := applyFilters(t, "Europe/Berlin", fmt.Sprint("time ", argument, " floor"), text)
			converted, parseErr := time.Parse("20060102150405", actual)
			if err == nil && parseErr != nil {
				t.Fatalf("%q gives %q", text, actual)
			}
			if expected, rfcErr := time.Parse(time.RFC3339, text); err == nil && rfcErr == nil && converted.Unix() != expected.Unix() {
				t.Fatalf("%q gives %q, expected %v", text, actual, expected)
			}
		}
	})
}
