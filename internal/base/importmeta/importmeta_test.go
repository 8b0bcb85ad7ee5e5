package importmeta

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func applyRecord(t *testing.T, c Catalog, record Record) Catalog {
	t.Helper()
	next, err := c.ApplyChange(Change{ReadSequence: c.Sequence, Record: record})
	if err != nil {
		t.Fatalf("record %+v is refused: %v", record, err)
	}
	return next
}

func TestChangeMustHaveReadTheLastChangeOfItsKeys(t *testing.T) {
	c := applyRecord(t, Catalog{}, Record{ID: 1, Prefix: "m/", Phase: PhaseAborted})
	for prefix, isSuperseded := range map[keyspace.Key]bool{"": true, "m/": true, "m/1": true, "n/": false} {
		if _, err := c.ApplyChange(Change{Record: Record{ID: 2, Prefix: prefix, Phase: PhaseBeginning}}); errors.Is(err, ErrSuperseded) != isSuperseded {
			t.Errorf("a delayed begin of prefix %q has the error %v", prefix, err)
		}
	}
	for id := uint64(2); c.Records[0].ID == 1; id++ {
		c = applyRecord(t, c, Record{ID: id, Prefix: "n/", Phase: PhaseAborted})
	}
	if _, err := c.ApplyChange(Change{Record: Record{ID: 1 << 40, Prefix: "m/", Phase: PhaseBeginning}}); !errors.Is(err, ErrSuperseded) {
		t.Errorf("once the abort's record is dropped, a delayed begin has the error %v", err)
	}
}

func TestInvalidChangeIsRefused(t *testing.T) {
	c := applyRecord(t, Catalog{}, Record{ID: 1, Prefix: "a/", Phase: PhaseOpen})
	c = applyRecord(t, c, Record{ID: 2, Prefix: "b/", Phase: PhaseFinished})
	for _, record := range []Record{
		{ID: 1, Prefix: "a/", Phase: PhaseBeginning}, {ID: 2, Prefix: "b/", Phase: PhaseAborted}, {ID: 1, Prefix: "b/", Phase: PhaseAborted},
		{ID: 3, Prefix: "a/1", Phase: PhaseBeginning}, {ID: 3, Prefix: "c/"}, {Prefix: "c/", Phase: PhaseOpen},
	} {
		if _, err := c.ApplyChange(Change{ReadSequence: c.Sequence, Record: record}); err == nil {
			t.Errorf("record %+v is accepted", record)
		}
	}
}

func TestOneUserCannotUseUpTheLimitOfOpenImports(t *testing.T) {
	var c Catalog
	openImports := func(userName string) (err error) {
		for err == nil {
			prefix := keyspace.Key(fmt.Sprintf("%04096d", c.Sequence))
			c, err = c.ApplyChange(Change{ReadSequence: c.Sequence, Record: Record{ID: uint64(c.Sequence) + 1, Prefix: prefix, Phase: PhaseOpen, UserName: userName}})
		}
		return err
	}
	if err := openImports("alice"); len(c.Records) != 7 || !strings.Contains(err.Error(), `user "alice"`) {
		t.Errorf("a user has opened %d imports before the error %v, expected 7", len(c.Records), err)
	}
	if err := openImports("root"); len(c.Records) != 63 || !strings.Contains(err.Error(), "the cluster") {
		t.Errorf("%d imports are open at the error %v, expected 63", len(c.Records), err)
	}
}

func TestFinishedRecordOutlastsAbortsAndImportsOfOtherUsers(t *testing.T) {
	c := applyRecord(t, Catalog{}, Record{ID: 1, Prefix: "m/", Phase: PhaseFinished, UserName: "alice"})
	c = applyRecord(t, c, Record{ID: 2, Prefix: "o/", Phase: PhaseBeginning})
	readSequence, prefix := c.Sequence, keyspace.Key(strings.Repeat("n", 4096))
	for id := uint64(10); id < 100; id += 2 {
		c = applyRecord(t, c, Record{ID: id, Prefix: prefix, Phase: PhaseAborted, UserName: "alice"})
		c = applyRecord(t, c, Record{ID: id + 1, Prefix: prefix, Phase: PhaseFinished, UserName: "bob"})
	}
	if c.Records[0].ID != 1 || len(c.Records) > 20 {
		t.Errorf("the oldest of %d records is %d, expected 1 of at most 20", len(c.Records), c.Records[0].ID)
	}
	if _, err := c.ApplyChange(Change{ReadSequence: readSequence, Record: Record{ID: 2, Prefix: "o/", Phase: PhaseOpen}}); err != nil {
		t.Errorf("the dropped records of other keys refuse a change: %v", err)
	}
}
