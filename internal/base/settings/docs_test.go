package settings

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
)

var shouldUpdate = flag.Bool("update", false, "rewrite the table in docs/settings.md")

func TestReferenceListsEverySetting(t *testing.T) {
	const path, header = "../../../docs/settings.md", "| Name | Default | Meaning |\n|---|---|---|\n"
	page, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	introduction, _, _ := strings.Cut(string(page), header)
	expected := introduction + header
	for _, entry := range GetDefaults().ListEntries() {
		expected += fmt.Sprintf("| `%s` | `%s` | %s |\n", entry.Name, entry.Default, entry.Description)
	}
	if *shouldUpdate {
		if err := os.WriteFile(path, []byte(expected), 0o666); err != nil {
			t.Fatal(err)
		}
	} else if string(page) != expected {
		t.Fatalf("%s is out of date; run go test ./internal/base/settings -update", path)
	}
}
