package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/control"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	maxStallDuration = 6 * time.Second
	// commandBoundary is above all keys of the workload, so nothing else splits there.
	commandBoundary keyspace.Key = "z"
	// baseColdSize is above the default, and too large to cause a split.
	baseColdSize = 1 << 40
)

// commandRegister is something that only one task changes, with commands that set it to 0 or 1. It is 0 at first.
type commandRegister struct {
	name       string
	writeValue func(r *router.Router, value int64, deadline time.Time) error
	readValue  func(r *router.Router, deadline time.Time) (int64, error)
	// mayBeCleared is set if others can set it to 0.
	mayBeCleared bool
}

var commandRegisters = []commandRegister{
	{name: "setting", writeValue: writeSetting, readValue: readSetting},
	{name: "user", writeValue: writeUser, readValue: readUser},
	{name: "boundary", writeValue: writeBoundary, readValue: readBoundary, mayBeCleared: true},
}

var stalledMethods = []string{control.SetSettings.Name, control.ChangeUser.Name, nodeapi.SplitRange.Name, nodeapi.MergeRange.Name}

// runDelayedCommands changes registers over connections that stall at a change, which the router then repeats
// elsewhere. Each register must keep the value of its last successful command, or have that of a later one.
func (c *client) runDelayedCommands() {
	dialer := &stallingDialer{client: c}
	r := router.New(router.Options{Scheduler: c.process, Dialer: dialer, Endpoints: c.listAddresses()})
	defer r.Close()
	random, allowedValues := c.process.Random(), make([][2]bool, len(commandRegisters))
	for index := range allowedValues {
		allowedValues[index][0] = true
	}
	checkRegisters := func() {
		for index, register := range commandRegisters {
			value, err := register.readValue(c.router, c.getDeadline(time.Second))
			if err == nil && !allowedValues[index][value] && (value != 0 || !register.mayBeCleared) {
				c.failRun("the %s has value %d, although the last command has set it to %d", register.name, value, 1-value)
			}
		}
	}
	for !c.isQuiescing {
		index := random.IntN(len(commandRegisters))
		register := commandRegisters[index]
		firstValue := encodeBool(register.mayBeCleared || drawBool(random))
		for _, value := range []int64{firstValue, 1 - firstValue} {
			// The first command stalls once, so that the second can finish before that attempt arrives.
			dialer.shouldStall = value == firstValue || random.IntN(8) == 0
			err := register.writeValue(r, value, c.getDeadline(drawDuration(random, 500*time.Millisecond, 10*time.Second)))
			allowedValues[index][value], allowedValues[index][1-value] = true, allowedValues[index][1-value] && err != nil
			c.coverage[fmt.Sprintf("operator sets the %s: succeeded %t", register.name, err == nil)]++
			c.logger.Debug("operator", "register", register.name, "value", value, "error", err)
		}
		c.process.Sleep(drawDuration(random, time.Second, maxStallDuration))
		checkRegisters()
	}
	c.process.Sleep(maxStallDuration)
	checkRegisters()
}

// stallingDialer opens streams that can stall at a request of stalledMethods, and deliver it seconds later.
type stallingDialer struct {
	*client
	// shouldStall selects the next such request.
	shouldStall bool
}

type stallingStream struct {
	*streamEnd
	dialer *stallingDialer
}

// Dial implements router.Dialer.
func (d *stallingDialer) Dial(address string) (router.Stream, error) {
	stream, err := socket{d.host, d.process}.Dial(address)
	if end, isOpen := stream.(*streamEnd); isOpen {
		return stallingStream{end, d}, nil
	}
	return nil, err
}

// Send implements router.Stream.
func (s stallingStream) Send(frame []byte) error {
	hasMethod := func(method string) bool { return bytes.Contains(frame, []byte(method)) }
	if d := s.dialer; d.shouldStall && slices.ContainsFunc(stalledMethods, hasMethod) {
		d.coverage["fault: stalled command"]++
		d.shouldStall = false
		s.stalledUntil = d.simulation.GetElapsedTime() + drawDuration(d.process.Random(), 2*time.Second, maxStallDuration)
	}
	return s.streamEnd.Send(frame)
}

func encodeBool(isSet bool) int64 {
	if isSet {
		return 1
	}
	return 0
}

func writeSetting(r *router.Router, value int64, deadline time.Time) error {
	return admin.SetSetting(r, "split_cold_size", strconv.FormatInt(baseColdSize<<value, 10), deadline)
}

func readSetting(r *router.Router, deadline time.Time) (int64, error) {
	state, err := admin.GetSystemState(r, deadline)
	return encodeBool(err == nil && state.Settings.SplitColdSize == baseColdSize<<1), err
}

func writeUser(r *router.Router, value int64, deadline time.Time) error {
	_, err := admin.ChangeUser(r, access.Change{Name: "user", IsCreate: value == 1, IsDelete: value == 0}, deadline)
	return err
}

func readUser(r *router.Router, deadline time.Time) (int64, error) {
	state, err := admin.GetSystemState(r, deadline)
	return encodeBool(err == nil && len(state.Users) > 0), err
}

func writeBoundary(r *router.Router, value int64, deadline time.Time) error {
	if value == 1 {
		return admin.SplitKeys(r, []keyspace.Key{commandBoundary}, deadline)
	}
	return admin.MergeAt(r, commandBoundary, deadline)
}

func readBoundary(r *router.Router, deadline time.Time) (int64, error) {
	route, err := router.CallRange(r, nodeapi.DescribeRange, commandBoundary, kv.Empty{}, deadline)
	return encodeBool(route.Descriptor.Span.Start == commandBoundary), err
}
