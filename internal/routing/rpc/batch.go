package rpc

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// ExecuteBatch is Execute for requests that run concurrently. It returns their responses in order.
// A key is read once however often it is repeated, since a later get could otherwise return an older value.
func ExecuteBatch(ctx context.Context, r *router.Router, requests []kv.Request, deadline time.Time) []kv.Response {
	var inFlight sync.WaitGroup
	completer := router.CompleterFunc(func(*router.Operation) { inFlight.Done() })
	operations, submitted := make([]router.Operation, len(requests)), make([]*router.Operation, 0, len(requests))
	sourceIndexes := findSourceIndexes(requests)
	for i := range operations {
		if operation := &operations[i]; sourceIndexes[i] == i {
			operation.Request, operation.Deadline, operation.Completer, operation.Response = requests[i], deadline, completer, unsentResponse
			submitted = append(submitted, operation)
		}
	}
	if ctx.Err() == nil {
		inFlight.Add(len(submitted))
		r.Submit(submitted...)
		defer context.AfterFunc(ctx, func() {
			for _, operation := range submitted {
				cancelOperation(ctx, r, operation)
			}
		})()
		inFlight.Wait()
	}
	responses := make([]kv.Response, len(requests))
	for i, sourceIndex := range sourceIndexes {
		if responses[i] = operations[sourceIndex].Response; sourceIndex != i {
			responses[i].Value = bytes.Clone(responses[i].Value)
		}
	}
	return responses
}

// findSourceIndexes returns for each get the index of the first get of its key, and for each other request its own.
func findSourceIndexes(requests []kv.Request) []int {
	indexes, indexByKey := make([]int, len(requests)), map[string]int{}
	for i := range requests {
		if indexes[i] = i; requests[i].Kind != kv.KindGet {
			continue
		}
		if firstIndex, isRepeated := indexByKey[string(requests[i].Key)]; isRepeated {
			indexes[i] = firstIndex
		} else {
			indexByKey[string(requests[i].Key)] = i
		}
	}
	return indexes
}

const (
	initialWindow    = 32
	minWindow        = 4
	maxWindow        = 512
	targetWindowSize = 16 << 20
)

// Window is the number of a batch's requests that a forwarding node has in flight. It shrinks when values are large,
// so that their responses total about targetWindowSize.
type Window int

// NewWindow returns the window for requests of which nothing is known.
func NewWindow() Window { return initialWindow }

// Adjust follows the completion of requestCount requests whose largest value had largestSize bytes.
func (w *Window) Adjust(requestCount, largestSize int) {
	if requestCount >= int(*w) {
		*w = min(4**w, maxWindow)
	}
	*w = max(min(*w, Window(targetWindowSize/max(largestSize, 1))), minWindow)
}
