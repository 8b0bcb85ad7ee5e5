package kafkaclient

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const leaveTimeout = 5 * time.Second

// Member is a client in the consumer group. It commits nothing by itself.
//
// It also holds a lease: a time before which the coordinator gives none of its partitions to another member, unless
// this one has released them. A heartbeat that is answered without an error restarts the session timeout, and shows
// that no rebalance had begun, whose timeout is longer. franz-go does not report its heartbeats, so Member sends
// its own.
//
// A heartbeat alone proves too little: a broker that is cut off from its cluster still answers as the coordinator, and
// one that is loading the group answers any member without an error. So the sink also needs a commit.
type Member struct {
	*kgo.Client
	group          string
	sessionTimeout time.Duration
	stopRenewals   context.CancelFunc
	renewals       sync.WaitGroup

	mutex      sync.Mutex
	leaseEnd   time.Time
	renewalErr error
}

// JoinGroup returns at once, and joins in the background. options must name the topics.
func (d *Dialer) JoinGroup(options ...kgo.Opt) (*Member, error) {
	heartbeatInterval := d.sessionTimeout / heartbeatsPerSession
	// Added partitions are noticed at a refresh of the metadata, which franz-go does only every 5 minutes.
	metadataAge := min(d.sessionTimeout, defaultSessionTimeout)
	client, err := d.NewClient(append(options,
		kgo.MetadataMaxAge(metadataAge), kgo.MetadataMinAge(metadataAge/heartbeatsPerSession),
		kgo.ConsumerGroup(d.group), kgo.DisableAutoCommit(), kgo.SessionTimeout(d.sessionTimeout),
		kgo.HeartbeatInterval(heartbeatInterval), kgo.RebalanceTimeout(max(d.sessionTimeout, minRebalanceTimeout)))...)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	m := &Member{Client: client, group: d.group, sessionTimeout: d.sessionTimeout, stopRenewals: cancel}
	m.renewalErr = errors.New("it has not joined yet")
	m.renewals.Go(func() {
		for ctx.Err() == nil {
			m.RenewLease(ctx)
			if _, err := m.GetLeaseEnd(); err != nil {
				Sleep(ctx, minBackoff)
			} else {
				Sleep(ctx, heartbeatInterval)
			}
		}
	})
	return m, nil
}

// RenewLease sends one heartbeat, as the Member also does periodically.
func (m *Member) RenewLease(ctx context.Context) {
	request := kmsg.NewPtrHeartbeatRequest()
	request.Group = m.group
	request.MemberID, request.Generation = m.GroupMetadata()
	if request.Generation < 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, m.sessionTimeout)
	defer cancel()
	sendTime := time.Now()
	response, err := request.RequestWith(ctx, m.Client)
	if err == nil {
		err = kerr.ErrorForCode(response.ErrorCode)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err != nil {
		m.renewalErr = err
		return
	}
	m.leaseEnd = sendTime.Add(m.GetLeaseDuration())
	m.renewalErr = errors.New("no heartbeat was answered in time")
}

// GetLeaseDuration leaves a tenth of the session timeout for the difference between the rates of the clocks.
func (m *Member) GetLeaseDuration() time.Duration { return m.sessionTimeout - m.sessionTimeout/10 }

// GetLeaseEnd fails if the lease has ended.
func (m *Member) GetLeaseEnd() (time.Time, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !time.Now().Before(m.leaseEnd) {
		return time.Time{}, fmt.Errorf("the membership of the Kafka group %q is not confirmed: %w", m.group, m.renewalErr)
	}
	return m.leaseEnd, nil
}

// Close leaves the group, so that the other members need not wait for the session timeout.
func (m *Member) Close() {
	m.stopRenewals()
	m.renewals.Wait()
	m.AllowRebalance()
	ctx, cancel := context.WithTimeout(context.Background(), leaveTimeout)
	defer cancel()
	_ = m.LeaveGroupContext(ctx) // After a failure, the session times out.
	m.Client.Close()
}
