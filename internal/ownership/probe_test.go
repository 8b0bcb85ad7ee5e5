package ownership

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/router"
	"github.com/curlew-grid/tierkv/internal/sched"
	"github.com/curlew-grid/tierkv/internal/system"
	"github.com/curlew-grid/tierkv/internal/testcheck"
)

// mockPeer answers each call at each address with view.
type mockPeer struct {
	scheduler sched.Scheduler
	view      memberView
}

func (p mockPeer) Dial(string) (router.Stream, error) { return router.DialLocal(p.scheduler, p), nil }

func (p mockPeer) Submit(calls []*kv.Call) {
	for _, call := range calls {
		call.Complete(kv.Response{Status: kv.StatusOK, Value: codec.Marshal(p.view)})
	}
}

// f6a8410 and 911430a send neither IsSettled nor IsOwner.
func TestKnownIssueMoveDuringUpgradeNeedsBucket(t *testing.T) {
	testcheck.ExpectTriggeredFailure(t, "a moved node needs the bucket although all other members run", func(isEarlierRelease bool) (needsBucket bool) {
		err := sched.NewSimulation(0).Run(func(process *sched.Process) {
			view := memberView{NodeID: 2, Address: "peer", MemberAddresses: []string{"peer", "former", "peer"}, IsSettled: !isEarlierRelease}
			guard := Guard{formerAddress: "former", options: Options{
				Scheduler: process, Dialer: mockPeer{process, view}, NodeID: 1, JoinAddresses: []string{"peer"},
				GetSystemState: func() *system.State { return &system.State{} },
			}}
			needsBucket = !guard.areOtherMembersSettled()
		})
		if err != nil {
			t.Fatal(err)
		}
		return needsBucket
	})
}
