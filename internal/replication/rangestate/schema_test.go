package rangestate

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/version"
)

var shouldWriteSchema = flag.Bool("write-schema", false, "store the schema of the current cluster version")

// schemaField is an encoded field of the struct owner.
type schemaField struct {
	reflect.StructField
	owner reflect.Type
}

// addFields adds each encoded field that is reachable from valueType, under its line in a schema file.
func addFields(fields map[string]schemaField, valueType reflect.Type) {
	switch valueType.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		addFields(fields, valueType.Elem())
	case reflect.Struct:
		for field := range valueType.Fields() {
			line := fmt.Sprintf("%s.%s %s %q\n", valueType, field.Name, field.Type, field.Tag.Get("cbor"))
			if _, isAdded := fields[line]; field.IsExported() && !isAdded {
				fields[line] = schemaField{field, valueType}
				addFields(fields, field.Type)
			}
		}
	}
}

func listFields() map[string]schemaField {
	fields := map[string]schemaField{}
	addFields(fields, reflect.TypeFor[Command]())
	addFields(fields, reflect.TypeFor[State]())
	return fields
}

func getSchemaPath(clusterVersion int) string {
	return fmt.Sprintf("testdata/cluster-version-%d.txt", clusterVersion)
}

func readSchema(t *testing.T, clusterVersion int) []string {
	stored, err := os.ReadFile(getSchemaPath(clusterVersion))
	if err != nil {
		t.Fatalf("%v; `make schema` writes it", err)
	}
	return slices.Collect(strings.Lines(strings.ReplaceAll(string(stored), "\r", "")))
}

func TestSchemaChangesOnlyWithClusterVersion(t *testing.T) {
	actual, path := slices.Sorted(maps.Keys(listFields())), getSchemaPath(version.Cluster)
	if *shouldWriteSchema {
		if err := os.WriteFile(path, []byte(strings.Join(actual, "")), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	expected := readSchema(t, version.Cluster)
	for _, line := range slices.Concat(actual, expected) {
		if slices.Contains(actual, line) != slices.Contains(expected, line) {
			t.Errorf("only one of the code and %s has the field %s", path, line)
		}
	}
	if t.Failed() {
		t.Log("raise version.Cluster unless it is unreleased, and run `make schema`")
	}
}

func TestSchemaExtendsPreviousClusterVersion(t *testing.T) {
	fields, previous := listFields(), readSchema(t, version.PreviousCluster)
	isPreviousType := map[reflect.Type]bool{}
	for _, line := range previous {
		field, isFound := fields[line]
		if !isFound {
			t.Errorf("the code lacks the released field %s", line)
		}
		isPreviousType[field.owner] = true
		delete(fields, line)
	}
	for line, field := range fields {
		tag := field.Tag.Get("cbor")
		if !isPreviousType[field.owner] || tag == "-" {
			continue
		}
		if version.GetFieldVersion(field.StructField) != version.Cluster || !strings.Contains(tag, ",omit") {
			t.Errorf(`expected omitempty or omitzero and the tag since:"%d" on the new field %s`, version.Cluster, line)
		}
	}
}
