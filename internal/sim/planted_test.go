//go:build planted

package sim

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"
)

var (
	plantedFirstSeed   = flag.Int("first-seed", 1, "the first seed for each planted bug")
	plantedSeedCount   = flag.Int("seeds", 2000, "the number of seeds after which a planted bug has survived")
	plantedWorkerCount = flag.Int("workers", runtime.GOMAXPROCS(0), "the number of seeds that run in parallel")
)

// sourceEdit replaces the only occurrence of before in a file under internal/.
type sourceEdit struct{ path, before, after string }

var plantedBugs = []struct {
	name  string
	edits []sourceEdit
}{
	{"acknowledge before sync", []sourceEdit{
		{"consensus/core.go", "output.SyncedMessages = append(output.SyncedMessages, c.newAcknowledgement())", "output.Messages = append(output.Messages, c.newAcknowledgement())"},
	}},
	{"no WAL sync", []sourceEdit{
		// The checkpoint store uses the same package, and keeps its syncs.
		{"wal/segment_write.go", "return s.file.Sync()", `if l.options.Directory == "wal" { return nil }; return s.file.Sync()`},
	}},
	{"no sync in a recycled WAL segment", []sourceEdit{
		{"wal/segment_write.go", "vfs.Synced", `vfs.Durability(l.options.Directory != "wal")`},
	}},
	{"trust the page cache after a failed sync", []sourceEdit{
		{"wal/recovery.go", "file.ReadSynced(p.data)", "func() error { _, err := file.ReadAt(p.data, 0); return err }()"},
	}},
	{"free the WAL records of unapplied entries", []sourceEdit{
		{"multiraft/checkpoint.go", "s.oldestSequence = j.tailSequence", ""},
	}},
	{"retention leaves hot copies visible", []sourceEdit{
		{"rangestate/expiry.go", "min(removed[i].NewestGeneration, s.OpenGeneration-1)", "min(removed[i].NewestGeneration, 0)"},
	}},
	{"retention removes the newest runs", []sourceEdit{
		{"manifest/expiry.go", "!cutoff.isExpired(reference) || slices.ContainsFunc(runs[index+1:], isOverlapped)", "index > 0 || isOverlapped(nil)"},
		// Only a revived value may then fail the run.
		{"sim/workload_retention.go", "} else if c.hasHadWrongMajority {", "} else {"},
	}},
	{"retention trusts stepped clocks", []sourceEdit{
		{"quorumclock/quorumclock.go", "Interval{min(stepped, unstepped, corrected), max(stepped, unstepped, corrected)}", "Interval{stepped, stepped + 0*corrected}"},
	}},
	{"read without ReadIndex", []sourceEdit{
		{"replica/read.go", "readRound{id: reads.lastRound, calls: reads.queued}", "readRound{id: reads.lastRound, calls: reads.queued, index: r.applied.Index}"},
	}},
	{"no span check after the wait of a read", []sourceEdit{
		{"replica/read.go", "case !r.isOwnerOf(call):", "case call.Kind != kv.KindGet && !r.isOwnerOf(call):"},
	}},
	{"widen a reference at merge", []sourceEdit{
		{"manifest/run.go", "last.Table != first.Table || last.Span.End != first.Span.Start", "last.Table != first.Table"},
	}},
	{"drop a tombstone early", []sourceEdit{
		{"tiering/packer.go", "isTombstone && !source.older.MayContain(key)", "isTombstone && (source.replaced != nil || !source.older.MayContain(key))"},
	}},
	{"evict a pending table", []sourceEdit{
		{"engine/pending.go", "state.IsUploaded(reference.Generation, reference.Span)", "reference.Generation < state.OpenGeneration"},
	}},
	{"forget a kept recovery point", []sourceEdit{
		{"gc/collector.go", "slices.Concat(found.lastCopies, state.Recovery.Points)",
			"slices.Concat(found.lastCopies, state.Recovery.Points[min(1, len(state.Recovery.Points)-1):])"},
	}},
	{"keep hot data in a recovered span", []sourceEdit{
		{"replica/apply.go", "r.deleteLocalSpan(span)", "_ = span"},
	}},
	{"drop an unapplied expiry in a recovery", []sourceEdit{
		{"recovery/log_tail.go", "	if deleted := command.DeleteRange; deleted != nil {",
			"	if command.ExpireData != nil { return false, nil }; if deleted := command.DeleteRange; deleted != nil {"},
	}},
	{"skip the GC epoch check", []sourceEdit{
		{"rangestate/apply.go", "object.GCEpoch+1 < s.GCEpoch", "false"},
	}},
	{"thaw on timeout", []sourceEdit{
		// The leader thaws the right range when its commit is slow, without an abort in the left log.
		{"multiraft/merge.go", "_, err = s.commitCommand(rangestate.Command{CommitMerge: &rangestate.CommitMerge{Attempt: attempt}})",
			"if _, err = s.propose(&rangestate.Command{CommitMerge: &rangestate.CommitMerge{Attempt: attempt}}).Wait(deadline); err != nil { _ = s.finishAbortedMerge(state) }"},
	}},
	{"commit a merge on a majority", []sourceEdit{
		{"multiraft/merge.go", "sched.RunParallel(m.Scheduler, len(members), len(members),", "sched.RunParallel(m.Scheduler, len(members)/2+1, len(members),"},
	}},
	{"no deduplication", []sourceEdit{
		{"rangestate/write.go", "case !isNew:", "case !isNew && false:"},
	}},
	{"accept an obsolete ticket", []sourceEdit{
		{"system/command.go", "ticket != nil {", "ticket != nil && false {"},
	}},
	{"split at an obsolete epoch", []sourceEdit{
		{"admin/split.go", "Epoch: route.Descriptor.Epoch}", "Epoch: 0 * route.Descriptor.Epoch}"},
	}},
	{"forget a vote at split", []sourceEdit{
		{"replica/checkpoint.go", "current.HardState, _ = r.group.GetPersisted(0)", "current.HardState = consensus.HardState{}"},
	}},
	{"truncate past an unsettled split", []sourceEdit{
		{"replica/snapshot.go", "case state.HasUnsettledSplit() &&", "case false &&"},
	}},
	{"refuse a snapshot that a majority needs", []sourceEdit{
		{"multiraft/snapshot_receive.go", "err != nil && offer.IsRequired", "false"},
	}},
	{"init without an answer", []sourceEdit{
		{"bootstrap/guard.go", "case answer.err != nil:", "case false:"},
	}},
	{"init without an announcement", []sourceEdit{
		{"bootstrap/guard.go", "identity.NodeID == 0 && attempt != nil", "false && attempt != nil"},
	}},
	{"join at any address", []sourceEdit{
		{"control/service.go", "case owner.Token == node.Token:", "case true:"},
	}},
	{"ready before the repair", []sourceEdit{
		{"node/readiness.go", "member.Address == n.config.Address", "false"},
	}},
	{"start a copy beside its original", []sourceEdit{
		{"ownership/probe.go", "case view.ClusterID != clusterID:", "case true:"},
	}},
	{"use the original's addresses in a copy", []sourceEdit{
		{"system/address_epoch.go", "node.AddressEpoch < epoch", "node.AddressEpoch < 0"},
	}},
	{"take ownership without a delay", []sourceEdit{
		{"ownership/takeover.go", "r.unchangedCount > movedTakeoverTicks", "true"},
	}},
	{"delete without the ownership token", []sourceEdit{
		{"objstore/client.go", "c.options.AuthorizeDelete != nil", "false"},
	}},
	{"record the boot of a copy", []sourceEdit{
		{"peer/copies.go", "!m.options.IsOwner()", "false"},
	}},
	{"trust an old disk", []sourceEdit{
		{"peer/history.go", "case number == 0:", "case true:"},
	}},
	{"confirm a disk on silence", []sourceEdit{
		{"peer/confirmation.go", "case m.machineState == recordCurrent:", "case true:"},
	}},
	{"trust any disk on a machine that did not reboot", []sourceEdit{
		{"peer/machine.go", `"this machine"); err != nil {`, `"this machine"); false {`},
	}},
	{"retire without a majority", []sourceEdit{
		{"node/retire.go", "\t\t\treturn err == nil\n", "\t\t\treturn true\n"},
	}},
	{"delete retired files before the repair", []sourceEdit{
		{"node/retire.go", "err == nil && retirement.IsFullyReplicated(status)", "err == nil"},
	}},
}

// writeOverlay returns a file for the -overlay flag of go build. The source tree does not change.
func writeOverlay(t *testing.T, edits []sourceEdit) string {
	directory, replacements := t.TempDir(), map[string]string{}
	writeFile := func(name string, data []byte) string {
		path := filepath.Join(directory, strings.ReplaceAll(name, "/", "_"))
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	for _, edit := range edits {
		path := filepath.Join("..", edit.path)
		source, err := os.ReadFile(path)
		if count := strings.Count(string(source), edit.before); count != 1 {
			t.Errorf("%s contains %q %d times, expected once; read error: %v", edit.path, edit.before, count, err)
		}
		replacements[path] = writeFile(edit.path, []byte(strings.Replace(string(source), edit.before, edit.after, 1)))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		t.Fatal(err)
	}
	return writeFile("overlay.json", overlay)
}

// findFirstFailure returns the lowest failing seed of the simulator that overlay modifies, and its violation.
func findFirstFailure(t *testing.T, overlay string) (seed int, violation string) {
	output, err := exec.Command("go", "run", "-overlay", overlay, "../../cmd/tierkv-sim", "-max-failures", "1",
		"-seed", fmt.Sprint(*plantedFirstSeed), "-count", fmt.Sprint(*plantedSeedCount), "-workers", fmt.Sprint(*plantedWorkerCount)).CombinedOutput()
	// Seeds start in order and those in progress finish, so no lower seed is missing.
	for _, match := range regexp.MustCompile(`(?m)^seed (\d+) failed at [\d.]+ s: (.{0,160})`).FindAllStringSubmatch(string(output), -1) {
		if failedSeed, _ := strconv.Atoi(match[1]); violation == "" || failedSeed < seed {
			seed, violation = failedSeed, match[2]
		}
	}
	if violation == "" {
		t.Fatalf("no seed failed; exit error: %v; output:\n%s", err, output)
	}
	return seed, violation
}

func TestSimulatorFindsPlantedBugs(t *testing.T) {
	var overlays []string
	for _, bug := range plantedBugs {
		overlays = append(overlays, writeOverlay(t, bug.edits))
	}
	if t.Failed() {
		t.FailNow()
	}
	for index, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			seed, violation := findFirstFailure(t, overlays[index])
			t.Logf("found after %d seeds: %s", seed-*plantedFirstSeed+1, violation)
			if result := Run(Options{Seed: uint64(seed)}); result.Err != nil {
				t.Errorf("without the planted bug, %s", result.FormatFailure())
			}
		})
	}
}
