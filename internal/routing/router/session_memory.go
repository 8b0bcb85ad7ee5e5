package router

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/memorybudget"
)

const (
	// weightCopyCount converts a request's weight to memory. That covers its call, and the copies of a write in the log and the WAL.
	weightCopyCount = 3
	// guaranteedWeight of each memoryClass is admitted from every stream, whatever the others hold.
	guaranteedWeight = 4 << 10
	// Requests above maxSmallWeight have accounts for all streams, since one for each of 1,000 streams would be too much.
	// Those above maxMediumWeight have separate ones.
	maxSmallWeight, maxMediumWeight = 5 << 10, 128 << 10
	// refusalWeight limits a stream to 24,576 unread refusals.
	refusalWeight = 4 << 10
)

// memoryClass separates requests that wait for different things, so that a stalled kind causes no refusals of another.
type memoryClass uint8

const (
	memoryPlainWrite memoryClass = iota
	memoryRead
	memoryOtherWrite
	// memoryAmbiguous is for the retries of writes in doubt, whose refusal could leave their outcome unknown.
	memoryAmbiguous
	memoryMethod
	memoryClassCount
)

type classWeights [memoryClassCount]int64

func getMemoryClass(request *kv.Request) memoryClass {
	switch kind := request.Kind; {
	case kind == kv.KindNodeMethod || kind == kv.KindRangeMethod:
		return memoryMethod
	case !kind.IsWrite():
		return memoryRead
	case request.IsAmbiguous:
		return memoryAmbiguous
	case (kind == kv.KindPut || kind == kv.KindDelete) && request.Condition == kv.ConditionNone:
		return memoryPlainWrite
	default:
		return memoryOtherWrite
	}
}

// RequestMemory counts the requests of a node's streams against its budget.
type RequestMemory struct {
	budget        *memorybudget.Budget
	medium, large [memoryClassCount]*memorybudget.Account
}

// NewRequestMemory takes a nil budget for no limit.
func NewRequestMemory(budget *memorybudget.Budget) *RequestMemory {
	m := &RequestMemory{budget: budget}
	for class := range memoryClassCount {
		m.medium[class], m.large[class] = budget.NewAccount(weightCopyCount, maxMediumWeight), budget.NewAccount(weightCopyCount, 0)
	}
	return m
}

// BudgetedStream is the node's end of a Stream whose requests are refused if they do not fit in memory.
// A local stream is none: its requests were counted when they reached the node.
type BudgetedStream interface {
	GetRequestMemory() (memory *RequestMemory, isFromNode bool)
}

// sessionMemory has the accounts of a session. The zero value has no limit.
type sessionMemory struct {
	shared     RequestMemory
	accounts   [memoryClassCount]*memorybudget.Account
	isFromNode bool
}

func newSessionMemory(stream Stream) (m sessionMemory) {
	if budgeted, isBudgeted := stream.(BudgetedStream); isBudgeted {
		shared, isFromNode := budgeted.GetRequestMemory()
		m.shared, m.isFromNode = *shared, isFromNode
		for class := range memoryClassCount {
			m.accounts[class] = shared.budget.NewAccount(weightCopyCount, guaranteedWeight)
		}
	}
	return m
}

// admitRequest adds a small request to pending, for addWeights. It counts a larger one at once, in the account that it returns.
func (m *sessionMemory) admitRequest(request *kv.Request, class memoryClass, weight int64, pending *classWeights) (_ *memorybudget.Account, isAdmitted bool) {
	// The cluster's own work, such as a snapshot or a lease, has its own limits.
	isRequired := m.isFromNode && class == memoryMethod && !request.IsValueMethod()
	if weight <= maxSmallWeight || m.shared.budget == nil {
		if isAdmitted = isRequired || m.accounts[class].CanAddAfter(pending[class], weight); isAdmitted {
			pending[class] += weight
		}
		return nil, isAdmitted
	}
	account := m.shared.large[class]
	if weight <= maxMediumWeight {
		account = m.shared.medium[class]
	}
	if isRequired {
		account.Add(weight)
	}
	return account, isRequired || account.TryAdd(weight)
}

// admitPuts adds the first puts that fit to pending, and returns their number and weight.
func (m *sessionMemory) admitPuts(puts []kv.Put, pending *classWeights) (count int, weight int64) {
	for i := range puts {
		weight += getPutWeight(1, puts[i].GetDataSize())
	}
	count = len(puts)
	for account := m.accounts[memoryPlainWrite]; count > 0; count-- {
		lastWeight := getPutWeight(1, puts[count-1].GetDataSize())
		if account.CanAddAfter(pending[memoryPlainWrite]+weight-lastWeight, lastWeight) {
			break
		}
		weight -= lastWeight
	}
	pending[memoryPlainWrite] += weight
	return count, weight
}

// addWeights takes a sign of 1, or -1 for a release.
func (m *sessionMemory) addWeights(weights *classWeights, sign int64) {
	for class, weight := range weights {
		m.accounts[class].Add(sign * weight)
	}
}

// releaseBatch releases the memory of responses that are sent, or never will be.
func (m *sessionMemory) releaseBatch(batch *responseBatch) {
	m.addWeights(&batch.heldWeights, -1)
	batch.heldWeights = classWeights{}
}

// refuseRequest answers a request of the frame without submitting it.
func (f *decodedFrame) refuseRequest(tag uint64) {
	f.refusals = kv.AppendResponse(f.refusals, tag, &kv.OverloadedResponse)
	f.refusalCount++
}

// refusePuts refuses the puts of the batch after the first keptCount.
func (f *decodedFrame) refusePuts(keptCount int) {
	refused := f.puts.Puts[keptCount:]
	if len(refused) == 0 {
		return
	}
	for i := range refused {
		f.refuseRequest(uint64(refused[i].Tag))
	}
	clear(refused)
	if f.puts.Puts = f.puts.Puts[:keptCount]; keptCount == 0 {
		f.calls = slices.DeleteFunc(f.calls, func(call *kv.Call) bool { return call.Batch != nil })
	}
}

func (c *sessionCall) releaseSharedAccount() {
	c.sharedAccount.Add(-c.weight)
	c.sharedAccount = nil
}

// releaseSharedAccounts is for calls that will not be submitted.
func releaseSharedAccounts(calls []*kv.Call) {
	for _, call := range calls {
		if own, isOwn := call.Completer.(*sessionCall); isOwn {
			own.releaseSharedAccount()
		}
	}
}
