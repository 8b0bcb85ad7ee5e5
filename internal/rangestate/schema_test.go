package rangestate

import (
	"flag"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/version"
)

var shouldWriteSchema = flag.Bool("write-schema", false, "store the schema of the current cluster version")

// addFields adds a line for each encoded field that is reachable from valueType.
func addFields(lines []string, valueType reflect.Type) []string {
	switch valueType.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		return addFields(lines, valueType.Elem())
	case reflect.Struct:
		for field := range valueType.Fields() {
			line := fmt.Sprintf("%s.%s %s %q\n", valueType, field.Name, field.Type, field.Tag.Get("cbor"))
			if field.IsExported() && !slices.Contains(lines, line) {
				lines = addFields(append(lines, line), field.Type)
			}
		}
	}
	return lines
}

func TestSchemaChangesOnlyWithClusterVersion(t *testing.T) {
	actual := addFields(addFields(nil, reflect.TypeFor[Command]()), reflect.TypeFor[State]())
	slices.Sort(actual)
	path := fmt.Sprintf("testdata/cluster-version-%d.txt", version.Cluster)
	if *shouldWriteSchema {
		if err := os.WriteFile(path, []byte(strings.Join(actual, "")), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	stored, err := os.ReadFile(path)
	if err != nil {
		t.Fatalf("%v; `make schema` writes it", err)
	}
	expected := slices.Collect(strings.Lines(strings.ReplaceAll(string(stored), "\r", "")))
	for _, line := range slices.Concat(actual, expected) {
		if slices.Contains(actual, line) != slices.Contains(expected, line) {
			t.Errorf("only one of the code and %s has the field %s", path, line)
		}
	}
	if t.Failed() {
		t.Log("raise version.Cluster and version.DataDirectory unless they are unreleased, and run `make schema`")
	}
}
