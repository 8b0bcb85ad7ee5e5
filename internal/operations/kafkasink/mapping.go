package kafkasink

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/rowtemplate"
)

const timestampLayout = "2006-01-02T15:04:05.000Z"

// recordColumns append the text of the columns that do not come from a record's JSON. A nil result is a null.
var recordColumns = map[string]func(buffer []byte, record *kgo.Record) []byte{
	"@key":       func(buffer []byte, r *kgo.Record) []byte { return appendNullable(buffer, r.Key) },
	"@value":     func(buffer []byte, r *kgo.Record) []byte { return appendNullable(buffer, r.Value) },
	"@topic":     func(buffer []byte, r *kgo.Record) []byte { return append(buffer, r.Topic...) },
	"@partition": func(buffer []byte, r *kgo.Record) []byte { return strconv.AppendInt(buffer, int64(r.Partition), 10) },
	"@offset":    func(buffer []byte, r *kgo.Record) []byte { return strconv.AppendInt(buffer, r.Offset, 10) },
	"@timestamp": func(buffer []byte, r *kgo.Record) []byte {
		if r.Timestamp.UnixMilli() < 0 {
			return nil // Kafka's -1 means that the record has none.
		}
		return r.Timestamp.UTC().AppendFormat(buffer, timestampLayout)
	},
}

func appendNullable(buffer, field []byte) []byte {
	if field == nil {
		return nil
	}
	return append(buffer, field...)
}

// mapping turns records into mutations. It is immutable.
type mapping struct {
	set               *rowtemplate.Set
	prefix            []byte
	puts, deletes     []mutationTemplate
	ignoresTombstones bool
	// usedColumns are those of recordColumns that a template names.
	usedColumns []usedColumn
	readsJSON   bool
}

type mutationTemplate struct {
	// value is nil in a delete.
	key, value *rowtemplate.Template
	condition  kv.Condition
}

type usedColumn struct {
	index      int
	appendText func([]byte, *kgo.Record) []byte
}

func newMapping(config *Config) (_ *mapping, err error) {
	options := rowtemplate.Options{ExternalColumns: slices.Sorted(maps.Keys(recordColumns))}
	if config.TimeZone != "" {
		options.TimeZone, err = rowtemplate.LoadTimeZone(config.TimeZone)
		if err != nil {
			return nil, fmt.Errorf("time_zone: %w", err)
		}
	}
	m := &mapping{set: rowtemplate.NewSet(options), prefix: []byte(config.Prefix)}
	m.ignoresTombstones = config.IgnoresTombstones
	for index, write := range config.Writes {
		put, err := m.parsePut(write)
		if err != nil {
			return nil, fmt.Errorf("item %d of writes: %w", index+1, err)
		}
		m.puts = append(m.puts, put)
	}
	for index, text := range config.TombstoneKeys {
		key, err := m.parseKey(text)
		if err == nil && slices.ContainsFunc(key.GetColumns(), needsRecordValue) {
			err = fmt.Errorf("the key names %q, but a tombstone has no value; use {{@key}}", key.GetColumns())
		}
		if err != nil {
			return nil, fmt.Errorf("item %d of tombstone_keys: %w", index+1, err)
		}
		m.deletes = append(m.deletes, mutationTemplate{key: key})
	}
	for index, column := range m.set.GetColumns() {
		switch appendText := recordColumns[column]; {
		case appendText != nil:
			m.usedColumns = append(m.usedColumns, usedColumn{index, appendText})
		case slices.Contains(options.ExternalColumns, strings.ToLower(column)):
			return nil, fmt.Errorf("a template names the column %q, expected it in lower case", column)
		default:
			m.readsJSON = true
		}
	}
	return m, nil
}

func needsRecordValue(column string) bool { return column == "@value" || recordColumns[column] == nil }

func (m *mapping) parseKey(text string) (*rowtemplate.Template, error) {
	key, err := m.set.ParseTemplate(text)
	if err == nil && len(key.GetColumns()) == 0 {
		err = fmt.Errorf("the key %.200q names no column, expected placeholders such as {{meter}}", text)
	}
	return key, err
}

func (m *mapping) parsePut(write WriteConfig) (put mutationTemplate, err error) {
	if write.Value == nil {
		return put, errors.New(`it has no value; write "" for an empty one`)
	}
	if write.VersionSize != nil {
		put.condition, err = kv.NewNewerCondition(*write.VersionSize)
		if err != nil {
			return put, fmt.Errorf("if_newer: %w", err)
		}
		// All versions would be equal, so a late report would replace a newer one.
		if constant, _, _ := strings.Cut(*write.Value, "{{"); len(constant) >= *write.VersionSize {
			return put, fmt.Errorf("if_newer is %d, but the value starts with %d constant bytes; count those too",
				*write.VersionSize, len(constant))
		}
	}
	put.key, err = m.parseKey(write.Key)
	if err != nil {
		return put, err
	}
	put.value, err = m.set.ParseTemplate(*write.Value)
	return put, err
}

// renderer applies a mapping to one record at a time, without allocation. It is not thread-safe.
type renderer struct {
	mapping       *mapping
	fields        *rowtemplate.Record
	columnBuffers [][]byte
	text          []byte
	mutations     []kv.Mutation
}

func (m *mapping) newRenderer() *renderer {
	r := &renderer{mapping: m, fields: m.set.NewRecord()}
	for range m.usedColumns {
		r.columnBuffers = append(r.columnBuffers, make([]byte, 0, len(timestampLayout)))
	}
	return r
}

// renderRecord returns valid mutations of distinct keys, or none for a record that is ignored. They are valid until
// the next call. An error depends only on the record and the configuration.
func (r *renderer) renderRecord(record *kgo.Record) ([]kv.Mutation, error) {
	templates, err := r.loadRecord(record)
	if err != nil {
		return nil, err
	}
	r.text = r.text[:0]
	r.mutations = r.mutations[:0]
	for _, template := range templates {
		mutation := kv.Mutation{Condition: template.condition, IsDelete: template.value == nil}
		mutation.Key, err = r.renderText(template.key)
		if err == nil && !mutation.IsDelete {
			mutation.Value, err = r.renderText(template.value)
		}
		if err == nil {
			err = r.checkMutation(&mutation)
		}
		if err != nil {
			return nil, err
		}
		r.mutations = append(r.mutations, mutation)
	}
	return r.mutations, nil
}

// loadRecord returns the templates that apply to record.
func (r *renderer) loadRecord(record *kgo.Record) ([]mutationTemplate, error) {
	m := r.mapping
	for index, column := range m.usedColumns {
		text := column.appendText(r.columnBuffers[index][:0], record)
		if text == nil {
			r.fields.SetNull(column.index)
			continue
		}
		r.columnBuffers[index] = text
		r.fields.SetField(column.index, text)
	}
	switch isTombstone := record.Value == nil; {
	case isTombstone && len(m.deletes) == 0 && !m.ignoresTombstones:
		return nil, errors.New("the record is a tombstone, but neither tombstone_keys nor ignore_tombstones is set")
	case isTombstone:
		return m.deletes, nil
	case m.readsJSON:
		return m.puts, r.fields.ReadJSON(record.Value)
	}
	return m.puts, nil
}

func (r *renderer) renderText(template *rowtemplate.Template) ([]byte, error) {
	start := len(r.text)
	text, err := template.AppendText(r.text, r.fields)
	if err != nil {
		return nil, err
	}
	r.text = text
	return text[start:], nil
}

func (r *renderer) checkMutation(mutation *kv.Mutation) error {
	if !bytes.HasPrefix(mutation.Key, r.mapping.prefix) {
		return fmt.Errorf("the key %.200q does not start with the prefix %.200q", mutation.Key, r.mapping.prefix)
	}
	for index := range r.mutations {
		if bytes.Equal(r.mutations[index].Key, mutation.Key) {
			return fmt.Errorf("two templates give the key %.200q", mutation.Key)
		}
	}
	return mutation.Validate()
}
