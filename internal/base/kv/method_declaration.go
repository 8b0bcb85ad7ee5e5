package kv

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// Method names a control operation and fixes its request and response types, which travel as CBOR.
// Only NewQuery and NewCommand make one that a node can serve.
type Method[Request, Response any] struct{ *declaration }

// declaration is unexported so that no other package can fill in a Method.
type declaration = Declaration

// Declaration holds what the router and a node's listeners must know about a method. It is immutable.
type Declaration struct {
	Name   string
	Rights Rights
	Audit  Audit
	Fence  Fence
	Memory Memory
	// IsReadOnly makes a timeout StatusRetry and never StatusUnknown.
	IsReadOnly bool
	// IsUrgent makes a router send the method before its queue and beyond its limit in flight.
	IsUrgent bool
}

// MethodOption changes how a router sends a method.
type MethodOption uint8

const (
	// Urgent is for a small and rare method.
	Urgent MethodOption = iota + 1
	// Repeatable is for a command whose caller need not know whether an attempt has taken effect. It sets IsReadOnly.
	Repeatable
)

// declarations is complete once the packages are initialized, and is not written later.
var declarations = map[string]*Declaration{}

// NewQuery declares a method without an effect, which therefore needs neither a fence nor an audit record.
// Like NewCommand, it is for a package-level variable, and panics if the declaration is invalid.
func NewQuery[Request, Response any](
	name string, rights Rights, memory Memory, options ...MethodOption,
) Method[Request, Response] {
	const reason = "it has no effect"
	return NewCommand[Request, Response](name, rights, NoAudit(reason), NoFence(reason), memory, append(options, Repeatable)...)
}

// NewCommand declares a method with an effect.
func NewCommand[Request, Response any](
	name string, rights Rights, audit Audit, fence Fence, memory Memory, options ...MethodOption,
) Method[Request, Response] {
	declared := &Declaration{
		Name: name, Rights: rights, Audit: audit, Fence: fence, Memory: memory,
		IsReadOnly: slices.Contains(options, Repeatable), IsUrgent: slices.Contains(options, Urgent),
	}
	if err := declared.validate(reflect.TypeFor[Request](), reflect.TypeFor[Response]()); err != nil {
		panic(fmt.Sprintf("the declaration of method %q is invalid: %v", name, err))
	}
	declarations[name] = declared
	return Method[Request, Response]{declared}
}

// NewUndeclaredMethod lets a test call a method by name, with any types. No node can serve the result.
func NewUndeclaredMethod[Request, Response any](name string) Method[Request, Response] {
	return Method[Request, Response]{&Declaration{Name: name}}
}

// IsDeclared reports whether NewQuery or NewCommand has returned the method.
func (m Method[Request, Response]) IsDeclared() bool {
	return m.declaration != nil && declarations[m.Name] == m.declaration
}

// FindDeclaration returns nil unless the request calls a method that this program declares.
func (r *Request) FindDeclaration() *Declaration {
	if r.Kind != KindRangeMethod && r.Kind != KindNodeMethod {
		return nil
	}
	return declarations[r.Method]
}

// IsValueMethod reports whether the request calls a method that has ValueMemory.
func (r *Request) IsValueMethod() bool {
	declared := r.FindDeclaration()
	return declared != nil && declared.Memory == ValueMemory
}

// ListMethodNames returns the names of the methods that this program declares, in order.
func ListMethodNames() []string { return slices.Sorted(maps.Keys(declarations)) }

func (d *Declaration) validate(request, response reflect.Type) error {
	if _, isTaken := declarations[d.Name]; isTaken || d.Name == "" {
		return errors.New("the name is empty or already declared")
	}
	return errors.Join(
		d.Rights.validate(request), d.Audit.validate(request), d.Fence.validate(request), d.Memory.validate(response, d.IsReadOnly))
}

// hasSpanField reports whether requests have a keyspace.Span under the CBOR key 1, where access looks for it.
func hasSpanField(request reflect.Type) bool {
	return request.Kind() == reflect.Struct && slices.ContainsFunc(reflect.VisibleFields(request), func(field reflect.StructField) bool {
		return field.Type == reflect.TypeFor[keyspace.Span]() && strings.HasPrefix(field.Tag.Get("cbor"), "1,")
	})
}

// hasField takes a path of field names with dots between them.
func hasField(owner reflect.Type, path string) bool {
	for name := range strings.SplitSeq(path, ".") {
		if owner.Kind() == reflect.Pointer {
			owner = owner.Elem()
		}
		if owner.Kind() != reflect.Struct {
			return false
		}
		field, isFound := owner.FieldByName(name)
		if !isFound {
			return false
		}
		owner = field.Type
	}
	return true
}

// holdsBytes reports whether a []byte, the type of values and of stored data, is within depth levels of structs.
func holdsBytes(owner reflect.Type, depth int) bool {
	switch owner.Kind() {
	case reflect.Slice:
		return owner.Elem().Kind() == reflect.Uint8 || holdsBytes(owner.Elem(), depth)
	case reflect.Pointer, reflect.Map:
		return holdsBytes(owner.Elem(), depth)
	case reflect.Struct:
		for index := 0; depth > 0 && index < owner.NumField(); index++ {
			if holdsBytes(owner.Field(index).Type, depth-1) {
				return true
			}
		}
		return false
	default:
		return false
	}
}
