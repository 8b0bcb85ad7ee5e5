package kafkasink

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/kafkaclient"
)

// keyGroupCache holds the store's rules as last read. It is thread-safe.
type keyGroupCache struct {
	mutex sync.Mutex
	rules keygroup.Rules
	// hasAdmittedWrite is set once a record has satisfied rules, which shows that they suit the templates.
	hasAdmittedWrite bool
}

// checkKeyGroup returns the error with which a leader would refuse request.
func checkKeyGroup(rules keygroup.Rules, request *kv.Request) error {
	if request.Kind != kv.KindAtomic {
		return nil
	}
	group := rules.FindGroup(request.Key)
	for cursor := request.OpenMutations(); cursor.Next(); {
		if err := keygroup.CheckMember(group, cursor.Key); err != nil {
			return err
		}
	}
	return nil
}

// findRefusedRequest returns the first request of b that rules refuse, or nil, and whether they admit an atomic one.
func findRefusedRequest(b *batch, rules keygroup.Rules) (refused *kv.Request, hasAdmittedWrite bool) {
	for index := range b.writes {
		request := &b.writes[index].operation.Request
		isAdmitted := checkKeyGroup(rules, request) == nil
		hasAdmittedWrite = hasAdmittedWrite || (isAdmitted && request.Kind == kv.KindAtomic)
		if !isAdmitted && refused == nil {
			refused = request
		}
	}
	return refused, hasAdmittedWrite
}

func (c *keyGroupCache) getRules() keygroup.Rules {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.rules
}

// storeRules reports whether rules have admitted a write, now or earlier.
func (c *keyGroupCache) storeRules(rules keygroup.Rules, hasAdmittedWrite bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasAdmittedWrite = hasAdmittedWrite || (c.hasAdmittedWrite && slices.Equal(c.rules, rules))
	c.rules = rules
	return c.hasAdmittedWrite
}

func isFatalLoadError(err error) bool {
	return errors.Is(err, kafkaclient.ErrInvalidInput) || isFatalStoreError(err)
}

// loadBatch is loadRecords, except that a record whose keys are not in one key group is bad too. It fails while no
// record has satisfied the current rules, since a wrong rule must not send a whole topic to the dead-letter topic.
func (s *Sink) loadBatch(b *batch, records []*kgo.Record, stopsAtBadRecord bool) (recordCount int, err error) {
	b.checkRequest = nil
	recordCount = b.loadRecords(records, stopsAtBadRecord)
	rules := s.keyGroups.getRules()
	refused, hasAdmittedWrite := findRefusedRequest(b, rules)
	if refused != nil {
		rules, err = s.readKeyGroups(refused.Key)
		if err != nil {
			return 0, err
		}
		refused, hasAdmittedWrite = findRefusedRequest(b, rules)
	}
	hasAdmittedWrite = s.keyGroups.storeRules(rules, hasAdmittedWrite)
	switch {
	case refused == nil:
		return recordCount, nil
	case len(rules) == 0:
		return 0, fmt.Errorf("%w: %w", kafkaclient.ErrInvalidInput, checkKeyGroup(rules, refused))
	case !hasAdmittedWrite && !stopsAtBadRecord:
		return 0, fmt.Errorf("no record has fitted the key group rules yet: %w", checkKeyGroup(rules, refused))
	}
	b.checkRequest = func(request *kv.Request) error { return checkKeyGroup(rules, request) }
	return b.loadRecords(records, stopsAtBadRecord), nil
}
