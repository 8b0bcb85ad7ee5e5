package ownership

import (
	"fmt"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// skippedSequenceCount exceeds the tokens that a lost history can issue.
const skippedSequenceCount = 1 << 32

func readOwnRecord(services *nodeapi.Services, deadline time.Time) (ownerRecord, error) {
	record, err := readStoredRecord(services.Objects, services.ClusterID, deadline)
	if err == nil && record.Successor != (keyspace.ClusterID{}) {
		err = fmt.Errorf("this cluster has been recovered as cluster %s", record.Successor)
	}
	return record, err
}

// ContinueStoredHistory returns a history that includes the stored token, and no later token of that token's history.
func ContinueStoredHistory(services *nodeapi.Services, deadline time.Time) (system.Ownership, error) {
	record, err := readOwnRecord(services, deadline)
	skipped := system.OwnerToken{Sequence: record.Token.Sequence + skippedSequenceCount}
	return system.Ownership{LastTokens: []system.OwnerToken{record.Token, skipped}}, err
}
