package columnar

import (
	"encoding/binary"
	"slices"
)

// columnName identifies a column within a side. occurrence counts the item's earlier fields with the same prefix.
type columnName struct {
	fieldType
	prefixID, occurrence int32
}

// openColumn collects the fields of one column.
type openColumn struct {
	fieldType
	cells
	prefix []byte
	// corrections holds the format of each decimal, or the correction of each float.
	corrections []int64
	opaque      []byte

	isFloat, isConstant, isSource, isPredicted bool
	style                                      decimalStyle
}

type openTemplate struct {
	columnIndexes []uint16
	// successorID is the other template that last followed this one.
	successorID int
	// isOpenEnded marks a template that ends in opaque bytes of any length. It would match items that have a better one.
	isOpenEnded bool
}

// templateBuilder distributes the items of a block to columns, one side at a time.
type templateBuilder struct {
	splitter
	layout      layout
	columns     []openColumn
	columnLimit int

	// The other fields describe the current side.
	templates          []openTemplate
	templateIDs        []int64 // of each row
	templateFieldCount int
	templatesBySyntax  map[string]int
	columnsByName      map[columnName]uint16
	prefixIDs          map[string]int32
	occurrences        []int32 // by prefix ID
	syntax             []byte
}

// addSide adds the items of one side, with nil for a tombstone. It returns false if most of them have no common templates.
func (b *templateBuilder) addSide(items [][]byte) bool {
	if b.prefixIDs == nil {
		b.templatesBySyntax, b.columnsByName, b.prefixIDs = map[string]int{}, map[columnName]uint16{}, map[string]int32{}
	}
	clear(b.templatesBySyntax)
	clear(b.columnsByName)
	clear(b.prefixIDs)
	b.templates, b.templateIDs = append(b.templates[:0], openTemplate{isOpenEnded: true}), b.templateIDs[:0]
	b.layout.isInferred, b.templateFieldCount, b.occurrences = false, 0, b.occurrences[:0]
	id, overflowCount := tombstoneTemplate, 0
	for row, item := range items {
		if item == nil {
			b.templateIDs = append(b.templateIDs, tombstoneTemplate)
			continue
		}
		if previousID := id; !b.matchTemplate(id, item) {
			if id = b.templates[id].successorID; !b.matchTemplate(id, item) {
				b.splitItem(item, items)
				if id = b.findTemplate(len(b.templates) < 8+len(items)/4 && b.hasSpaceForFields()); id < 0 {
					if overflowCount++; overflowCount > len(items)/4 {
						return false
					}
					b.fields = b.fields[:0]
					b.addField(0, kindOpaque, 0)
					id = b.findTemplate(true)
				}
				b.templates[previousID].successorID = id
			}
		}
		b.addRow(row, id, item)
	}
	return true
}

// hasSpaceForFields leaves each side one column and one template field for the items that are stored as opaque bytes.
func (b *templateBuilder) hasSpaceForFields() bool {
	return len(b.columns)+len(b.fields)+sideCount <= b.columnLimit && b.templateFieldCount+len(b.fields) < maxTemplateFieldCount
}

func (b *templateBuilder) splitItem(item []byte, items [][]byte) {
	if b.splitSelfDescribing(item) {
		b.addLiteral(len(item))
		return
	}
	if !b.layout.isInferred {
		b.layout.inferTypes(items, &b.splitter)
		b.item, b.fields = item, b.fields[:0]
	}
	b.layout.splitItem(&b.splitter)
}

// matchTemplate sets the content of b.fields if item has the template. That is several times faster than splitItem.
func (b *templateBuilder) matchTemplate(id int, item []byte) bool {
	template, offset := &b.templates[id], 0
	if template.isOpenEnded {
		return false
	}
	b.fields = resizeSlice(b.fields, len(template.columnIndexes))
	for i, columnIndex := range template.columnIndexes {
		column, matched := &b.columns[columnIndex], &b.fields[i]
		start := offset + len(column.prefix)
		if start > offset && (start > len(item) || string(item[offset:start]) != string(column.prefix)) {
			return false
		}
		var length int
		if matched.number, matched.format, length = column.parseField(item[start:]); length < 0 {
			return false
		}
		offset = start + length
		matched.start, matched.end = start, offset
	}
	return offset == len(item)
}

// findTemplate returns the ID of the template of b.fields. If that is new, it is added if mayAdd is set, and otherwise the ID is -1.
func (b *templateBuilder) findTemplate(mayAdd bool) int {
	syntax := b.syntax[:0]
	for i := range b.fields {
		f := &b.fields[i]
		syntax = binary.LittleEndian.AppendUint64(syntax, uint64(f.start-f.prefixStart)<<40|uint64(f.kind)<<32|uint64(f.parameter))
		syntax = append(syntax, b.item[f.prefixStart:f.start]...)
	}
	b.syntax = syntax
	if id, isKnown := b.templatesBySyntax[string(syntax)]; isKnown {
		return id
	} else if !mayAdd {
		return -1
	}
	added := openTemplate{columnIndexes: make([]uint16, len(b.fields))}
	clear(b.occurrences)
	for i := range b.fields {
		added.columnIndexes[i], added.isOpenEnded = b.findColumn(&b.fields[i]), b.fields[i].fieldType == fieldType{kind: kindOpaque}
	}
	b.templatesBySyntax[string(syntax)] = len(b.templates)
	b.templates, b.templateFieldCount = append(b.templates, added), b.templateFieldCount+len(b.fields)
	return len(b.templates) - 1
}

// findColumn returns the index of the column of the item's next field, and adds that column if it is new.
func (b *templateBuilder) findColumn(f *field) uint16 {
	prefix := b.item[f.prefixStart:f.start]
	prefixID, isKnown := b.prefixIDs[string(prefix)]
	if !isKnown {
		prefixID = int32(len(b.occurrences))
		b.prefixIDs[string(prefix)], b.occurrences = prefixID, append(b.occurrences, 0)
	}
	name := columnName{f.fieldType, prefixID, b.occurrences[prefixID]}
	b.occurrences[prefixID]++
	index, isKnown := b.columnsByName[name]
	if !isKnown {
		index = uint16(len(b.columns))
		b.columnsByName[name], b.columns = index, slices.Grow(b.columns, 1)[:index+1]
		c := &b.columns[index]
		*c = openColumn{
			fieldType: f.fieldType, prefix: prefix, cells: cells{c.rows[:0], c.numbers[:0]}, corrections: c.corrections[:0], opaque: c.opaque[:0],
		}
	}
	return index
}

func (b *templateBuilder) addRow(row, templateID int, item []byte) {
	b.templateIDs = append(b.templateIDs, int64(templateID))
	for i, columnIndex := range b.templates[templateID].columnIndexes {
		column, f := &b.columns[columnIndex], &b.fields[i]
		switch column.kind {
		case kindLiteral:
			continue
		case kindDecimal:
			column.corrections = append(column.corrections, int64(f.format))
		case kindOpaque:
			column.opaque = append(column.opaque, item[f.start:f.end]...)
		default:
		}
		column.rows = append(column.rows, uint16(row))
		column.numbers = append(column.numbers, f.number)
	}
}
