package kv

import (
	"fmt"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

type spanTestRequest struct {
	Span    keyspace.Span `cbor:"1,keyasint"`
	Restore *struct{ Sequence uint64 }
}

type ticketTestRequest struct{}

func (ticketTestRequest) CheckTicket() error { return nil }

func declareCommand[Request, Response any](rights Rights, audit Audit, fence Fence, memory Memory) (failure string) {
	const name = "test.command"
	defer func() {
		delete(declarations, name)
		if value := recover(); value != nil {
			failure = fmt.Sprint(value)
		}
	}()
	NewCommand[Request, Response](name, rights, audit, fence, memory)
	return ""
}

func TestDeclarationNeedsEachRule(t *testing.T) {
	type page struct{ Entries []struct{ Value []byte } }
	declare, unfenced := declareCommand[spanTestRequest, Empty], NoFence("reason")
	for index, test := range []struct{ failure, expected string }{
		{declare(ForSpanAdmin, AuditName, FenceByField("Restore.Sequence"), MetadataMemory), ""},
		{declareCommand[ticketTestRequest, page](ForUsers, NoAudit("reason"), FenceByTicket, OwnMemoryLimit("reason")), ""},

		{declare(0, AuditName, unfenced, MetadataMemory), "no rights"},
		{declareCommand[string, Empty](ForSpanReader, AuditName, unfenced, MetadataMemory), "rights are on a span"},

		{declare(ForNodes, Audit{}, unfenced, MetadataMemory), "neither an audit record"},
		{declare(ForNodes, NoAudit(""), unfenced, MetadataMemory), "neither an audit record"},
		{declare(ForNodes, AuditArguments(FormatFields[string]), unfenced, MetadataMemory), "describes string"},

		{declare(ForNodes, AuditName, Fence{}, MetadataMemory), "neither a fence"},
		{declare(ForNodes, AuditName, NoFence(""), MetadataMemory), "neither a fence"},
		{declare(ForNodes, AuditName, FenceByField("Restore.Epoch"), MetadataMemory), "lacks"},
		{declare(ForNodes, AuditName, FenceByTicket, MetadataMemory), "need each other"},
		{declareCommand[ticketTestRequest, Empty](ForNodes, AuditName, unfenced, MetadataMemory), "need each other"},

		{declare(ForNodes, AuditName, unfenced, Memory{}), "neither a memory budget"},
		{declare(ForNodes, AuditName, unfenced, OwnMemoryLimit("")), "neither a memory budget"},
		{declare(ForNodes, AuditName, unfenced, ValueMemory), "only a query"},
		{declareCommand[Empty, []byte](ForNodes, AuditName, unfenced, MetadataMemory), "holds bytes"},
		{declareCommand[Empty, *page](ForNodes, AuditName, unfenced, MetadataMemory), "holds bytes"},
	} {
		if !strings.Contains(test.failure, test.expected) || (test.failure == "") != (test.expected == "") {
			t.Errorf("declaration %d fails with %q, expected %q", index, test.failure, test.expected)
		}
	}
}

func TestOnlyConstructorsDeclareMethods(t *testing.T) {
	if (Method[Empty, Empty]{}).IsDeclared() || NewUndeclaredMethod[Empty, Empty](GetRoutes.Name).IsDeclared() || !GetRoutes.IsDeclared() {
		t.Error("expected only the result of NewQuery to be declared")
	}
}
