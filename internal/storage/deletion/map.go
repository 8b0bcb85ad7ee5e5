// Package deletion records range deletions, so that applying one touches no table.
//
// Deletions are numbered in log order. Every table records the last deletion that preceded its writing. It holds no
// entry that this deletion or an earlier one removed, and no write that follows a later one. So an entry is visible
// unless a deletion with a higher number than its table's contains its key.
package deletion

import (
	"iter"
	"slices"
	"sort"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

const maxChildCount = 16

// Number orders the range deletions of a key. It starts at 1.
type Number uint64

// Map gives each key the number of its newest range deletion. It is immutable, and the zero value is empty.
// A change shares all but a logarithmic part of the map's memory, so views and checkpoints copy nothing.
type Map struct {
	root *node
	last Number
}

// node is a deleted span, or a subtree of a B-tree of disjoint ones with their enclosing span and extreme numbers.
type node struct {
	span                 keyspace.Span
	minNumber, maxNumber Number
	spanCount            int
	size                 Size
	// hasGap is set if some key of span is in no deleted span.
	hasGap   bool
	children []*node
}

func newLeaf(span keyspace.Span, number Number) *node {
	return &node{span: span, minNumber: number, maxNumber: number, spanCount: 1, size: MeasureSpan(span)}
}

func (n *node) isLeaf() bool { return n.children == nil }

// groupNodes returns as few parents of siblings as possible, evenly filled.
func groupNodes(siblings []*node) (parents []*node) {
	for parentCount := (len(siblings) + maxChildCount - 1) / maxChildCount; parentCount > 0; parentCount-- {
		// A shared array would keep the replaced children of one parent alive through the other.
		children := slices.Clone(siblings[:len(siblings)/parentCount])
		parent := &node{children: children, minNumber: children[0].minNumber}
		parent.span = keyspace.Span{Start: children[0].span.Start, End: children[len(children)-1].span.End}
		for i, child := range children {
			parent.hasGap = parent.hasGap || child.hasGap || i > 0 && children[i-1].span.End != child.span.Start
			parent.minNumber = min(parent.minNumber, child.minNumber)
			parent.maxNumber = max(parent.maxNumber, child.maxNumber)
			parent.spanCount += child.spanCount
			parent.size = parent.size.Add(child.size)
		}
		parents, siblings = append(parents, parent), siblings[len(children):]
	}
	return parents
}

func newMap(siblings []*node, last Number) Map {
	for len(siblings) > 1 {
		siblings = groupNodes(siblings)
	}
	if len(siblings) == 0 {
		return Map{last: last}
	}
	root := siblings[0]
	for len(root.children) == 1 {
		root = root.children[0]
	}
	return Map{root: root, last: last}
}

// findOverlapping returns the indexes [first, end) of the siblings that overlap span, which is not empty.
func findOverlapping(siblings []*node, span keyspace.Span) (first, end int) {
	first = sort.Search(len(siblings), func(i int) bool {
		return siblings[i].span.End == "" || siblings[i].span.End > span.Start
	})
	end = sort.Search(len(siblings), func(i int) bool { return span.End != "" && siblings[i].span.Start >= span.End })
	return first, end
}

// replaceSpan returns siblings with their content inside span replaced by leaves. Underfull nodes are not joined:
// they add no height, and Prune rebuilds the tree.
func replaceSpan(siblings []*node, span keyspace.Span, leaves ...*node) []*node {
	first, end := findOverlapping(siblings, span)
	var before, after []*node
	if !siblings[0].isLeaf() {
		first = min(first, len(siblings)-1)
		before = groupNodes(replaceSpan(siblings[first].children, span, leaves...))
		if end, leaves = max(end, first+1), nil; end > first+1 {
			after = groupNodes(replaceSpan(siblings[end-1].children, span))
		}
	} else if first < end {
		if leaf := siblings[first]; leaf.span.Start < span.Start {
			before = []*node{newLeaf(keyspace.Span{Start: leaf.span.Start, End: span.Start}, leaf.maxNumber)}
		}
		if leaf := siblings[end-1]; span.End != "" && leaf.span.ContainsKey(span.End) {
			after = []*node{newLeaf(keyspace.Span{Start: span.End, End: leaf.span.End}, leaf.maxNumber)}
		}
	}
	return slices.Concat(siblings[:first], before, leaves, after, siblings[end:])
}

// Add returns the map with a deletion of span, which gets the next number.
func (m Map) Add(span keyspace.Span) Map { return m.AddNumbered(span, m.last+1) }

// AddNumbered is Add with a number that is at least GetLast.
func (m Map) AddNumbered(span keyspace.Span, number Number) Map {
	switch {
	case span.IsEmpty():
		return m
	case m.root == nil:
		return Map{root: newLeaf(span, number), last: number}
	}
	return newMap(replaceSpan([]*node{m.root}, span, newLeaf(span, number)), number)
}

// GetLast returns the number of the newest deletion, even if it was pruned or clipped. It never falls.
func (m Map) GetLast() Number { return m.last }

// IsZero reports whether no deletion was ever added.
func (m Map) IsZero() bool { return m.last == 0 }

// CountSpans returns the number of disjoint spans in the map.
func (m Map) CountSpans() int {
	if m.root == nil {
		return 0
	}
	return m.root.spanCount
}

// Find returns the number of the newest deletion of key, or zero. Tables with a lower number do not supply key.
func (m Map) Find(key []byte) Number {
	for n := m.root; n != nil && n.span.Contains(key); {
		if n.isLeaf() {
			return n.maxNumber
		}
		children := n.children
		n = children[sort.Search(len(children), func(i int) bool { return string(children[i].span.Start) > string(key) })-1]
	}
	return 0
}

// findDeleted returns the first, or else the last, node that overlaps span and whose keys all have numbers above seen.
func (n *node) findDeleted(span keyspace.Span, seen Number, isFirst bool) *node {
	if n == nil || n.maxNumber <= seen || !n.span.Overlaps(span) {
		return nil
	}
	if n.minNumber > seen && !n.hasGap {
		return n
	}
	first, end := findOverlapping(n.children, span)
	for offset := range end - first {
		index := end - 1 - offset
		if isFirst {
			index = first + offset
		}
		if leaf := n.children[index].findDeleted(span, seen, isFirst); leaf != nil {
			return leaf
		}
	}
	return nil
}

// OverlapsSpan reports whether a deletion above seen removes any key of span.
func (m Map) OverlapsSpan(span keyspace.Span, seen Number) bool {
	return m.root.findDeleted(span, seen, true) != nil
}

// CoversSpan reports whether the deletions above seen remove all keys of span.
func (m Map) CoversSpan(span keyspace.Span, seen Number) bool {
	for {
		deleted := m.root.findDeleted(span, seen, true)
		if deleted == nil || deleted.span.Start > span.Start {
			return false
		}
		if deleted.span.ContainsSpan(span) {
			return true
		}
		span.Start = deleted.span.End
	}
}

// appendLeaves appends, clipped to span, the deleted spans with numbers above seen.
func (n *node) appendLeaves(leaves []*node, span keyspace.Span, seen Number) []*node {
	switch {
	case n == nil || n.maxNumber <= seen || !n.span.Overlaps(span):
		return leaves
	case n.isLeaf() && span.ContainsSpan(n.span):
		return append(leaves, n)
	case n.isLeaf():
		return append(leaves, newLeaf(n.span.Intersect(span), n.maxNumber))
	}
	for _, child := range n.children {
		leaves = child.appendLeaves(leaves, span, seen)
	}
	return leaves
}

// Clip returns the part of the map inside span.
func (m Map) Clip(span keyspace.Span) Map {
	if m.root == nil || span.ContainsSpan(m.root.span) {
		return m
	}
	return newMap(m.root.appendLeaves(nil, span, 0), m.last)
}

// Concatenate joins the maps of two ranges that merge. All spans of left must precede those of right.
// Numbers are compared only within one key, so both sides keep theirs.
func Concatenate(left, right Map) Map {
	leaves := right.root.appendLeaves(left.root.appendLeaves(nil, keyspace.Span{}, 0), keyspace.Span{}, 0)
	return newMap(leaves, max(left.last, right.last))
}

// IsInside reports whether every deleted span lies in span.
func (m Map) IsInside(span keyspace.Span) bool {
	return m.root == nil || span.ContainsSpan(m.root.span)
}

// Prune drops the deletions that precede every table with deleted keys. tables yields the span and number of each.
func (m Map) Prune(tables iter.Seq2[keyspace.Span, Number]) Map {
	if m.root == nil {
		return m
	}
	minSeen := m.last
	for span, seen := range tables {
		if seen < minSeen && m.OverlapsSpan(span, seen) {
			minSeen = seen
		}
	}
	if minSeen < m.root.minNumber {
		return m
	}
	return newMap(m.root.appendLeaves(nil, keyspace.Span{}, minSeen), m.last)
}

// KeepSpans returns m, which Prune has made of original, with those deletions of original that follow the number of
// each kept span. The kept spans are sorted and disjoint.
func (m Map) KeepSpans(original Map, kept iter.Seq2[keyspace.Span, Number]) Map {
	minSeen := m.last
	if m.root != nil {
		minSeen = m.root.minNumber - 1
	}
	var leaves []*node
	var start keyspace.Key
	for span, seen := range kept {
		if start < span.Start {
			leaves = m.root.appendLeaves(leaves, keyspace.Span{Start: start, End: span.Start}, 0)
		}
		if leaves, start = original.root.appendLeaves(leaves, span, min(seen, minSeen)), span.End; start == "" {
			return newMap(leaves, m.last)
		}
	}
	return newMap(m.root.appendLeaves(leaves, keyspace.Span{Start: start}, 0), m.last)
}

// IsRewriteDue reports whether the map is large enough to justify rewriting tableBytes so that it can be pruned.
// Each deletion pays for a fixed number of bytes, which keeps the total cost linear in the number of deletions.
func (m Map) IsRewriteDue(tableBytes int64) bool {
	// A span with long bounds counts as several.
	const bytesPerSpan, minSpanCount = 32 << 10, 64
	return m.GetSize().MemoryBytes >= min(max(tableBytes/bytesPerSpan, minSpanCount)*minSpanMemoryBytes, rewriteDueBytes)
}
