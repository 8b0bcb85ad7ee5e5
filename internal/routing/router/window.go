package router

import (
	"slices"
	"sort"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/prefetch"
)

// requestClass selects a connection's queue and in-flight window. Each class has its own, so that requests that wait
// at the node block neither unrelated requests nor those that would finish them.
type requestClass uint8

const (
	classUrgent          requestClass = iota // see kv.Method
	classMethod                              // may wait for other methods, but is too small to fill its window
	classLargeMethod                         // such as a snapshot offer, which is answered after the whole transfer
	classConditional                         // is refused if it would wait for the bucket, unless the node lacks support
	classColdConditional                     // follows that refusal
	classData
	classCount
	// firstDataClass and the following classes have no methods.
	firstDataClass = classConditional
)

// maxSmallMethodSize is the largest request of classMethod, in bytes.
const maxSmallMethodSize = 4 << 10

func (o *Operation) getClass() requestClass {
	switch {
	case o.isUrgent:
		return classUrgent
	case o.isMethod() && len(o.Request.Value) > maxSmallMethodSize:
		return classLargeMethod
	case o.isMethod():
		return classMethod
	case o.Request.Condition != kv.ConditionNone && o.attempts.mayWaitForBucket:
		return classColdConditional
	case o.Request.Condition != kv.ConditionNone && !o.Request.Condition.IsNewer():
		// A newest-wins write rarely waits.
		return classConditional
	default:
		return classData
	}
}

// sendQueues holds the unsent operations of each class, in sending order.
type sendQueues [classCount][]*Operation

func (q *sendQueues) addOperation(operation *Operation) {
	queue := &q[operation.getClass()]
	*queue = append(*queue, operation)
}

// prependOperations puts operations that have priority behind the earlier ones of that kind.
func (q *sendQueues) prependOperations(operations *sendQueues) {
	for class, added := range operations {
		if len(added) == 0 {
			continue
		}
		index := sort.Search(len(q[class]), func(i int) bool { return !q[class][i].attempts.hasPriority() })
		q[class] = slices.Insert(q[class], index, added...)
	}
}

func (q *sendQueues) isEmpty() bool {
	return !slices.ContainsFunc(q[:], func(queue []*Operation) bool { return len(queue) > 0 })
}

func (q *sendQueues) removeFirst(class requestClass, count int) {
	if queue := q[class]; len(queue) > 2*count {
		clear(queue[:count])
		q[class] = queue[count:]
	} else {
		q[class] = slices.Delete(queue, 0, count)
	}
}

// takeSelected moves the operations of class that isSelected selects to selected.
func (q *sendQueues) takeSelected(selected []*Operation, class requestClass, isSelected func(*Operation) bool) []*Operation {
	queue := q[class]
	kept := queue[:0]
	for index, operation := range queue {
		if ahead := index + prefetchDistance; ahead < len(queue) {
			prefetch.LoadValue(queue[ahead])
		}
		if isSelected(operation) {
			selected = append(selected, operation)
		} else if len(kept) == index {
			kept = queue[:index+1] // A store would cost a write barrier.
		} else {
			kept = append(kept, operation)
		}
	}
	clear(queue[len(kept):])
	q[class] = kept
	return selected
}

// listSendable returns the queues whose windows are not full, and their total length. It requires the mutex.
func (c *connection) listSendable() (sendable sendQueues, operationCount int) {
	for class, queue := range c.queued {
		if c.getFreeWeight(requestClass(class)) > 0 {
			sendable[class], operationCount = queue, operationCount+len(queue)
		}
	}
	return sendable, operationCount
}
