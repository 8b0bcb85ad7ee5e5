package router

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/kv"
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
		// A newest-wins write rarely waits, and needs the throttle of classData.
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
		index := 0
		for index < len(q[class]) && q[class][index].attempts.hasPriority() {
			index++
		}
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

// listSendable returns the queues whose windows are not full, and their total length. It requires the mutex.
func (c *connection) listSendable() (sendable sendQueues, operationCount int) {
	for class, queue := range c.queued {
		if c.getFreeWeight(requestClass(class)) > 0 {
			sendable[class], operationCount = queue, operationCount+len(queue)
		}
	}
	return sendable, operationCount
}
