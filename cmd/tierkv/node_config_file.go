package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

// applyConfigFile sets the flags that are not set yet from a YAML file.
func applyConfigFile(flags *pflag.FlagSet, path string) error {
	values, err := readConfigFile(path)
	if err != nil {
		return err
	}
	namesByFlag := map[*pflag.Flag]string{}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		value, flag := values[name], flags.Lookup(strings.ReplaceAll(name, "_", "-"))
		if flag == nil || flag.Name == "config" || flag.Name == "help" {
			return fmt.Errorf("line %d: unknown setting %q", value.Line, name)
		}
		if otherName, isRepeated := namesByFlag[flag]; isRepeated {
			return fmt.Errorf("line %d: setting %q is already defined as %q", value.Line, name, otherName)
		}
		namesByFlag[flag] = name
		text, err := decodeConfigValue(&value, flag.Name == "join")
		if err == nil && !flag.Changed {
			err = flags.Set(flag.Name, text)
		}
		if err != nil {
			return fmt.Errorf("line %d: setting %q: %w", value.Line, name, err)
		}
	}
	return nil
}

// readConfigFile returns the file's only document that is not empty.
func readConfigFile(path string) (values map[string]yaml.Node, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := yaml.NewDecoder(file); ; {
		var document yaml.Node
		var documentValues map[string]yaml.Node
		if err = decoder.Decode(&document); err == nil {
			err = document.Decode(&documentValues)
		}
		switch {
		case errors.Is(err, io.EOF):
			return values, nil
		case err != nil:
			return nil, fmt.Errorf("expected lines of the form `name: value`: %w", err)
		case len(values) == 0:
			values = documentValues
		case len(documentValues) > 0:
			return nil, fmt.Errorf("line %d: a second YAML document starts; remove the `---`", document.Line)
		}
	}
}

// decodeConfigValue returns a scalar, or the items of a list joined by commas.
func decodeConfigValue(value *yaml.Node, isListAllowed bool) (string, error) {
	items := []*yaml.Node{value}
	if value.Kind == yaml.SequenceNode && isListAllowed {
		items = value.Content
	}
	texts := make([]string, len(items))
	for index, item := range items {
		if item.ShortTag() == "!!null" {
			return "", errors.New(`has no value; remove it, or write "" for an empty one`)
		}
		if err := item.Decode(&texts[index]); err != nil {
			return "", err
		}
	}
	return strings.Join(texts, ","), nil
}
