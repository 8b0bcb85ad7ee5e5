package node_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

// fuzzedMethods leaves out control.set_node_state, which may legitimately stop a node.
var fuzzedMethods = strings.Fields(`
	cold.announce_blocks cold.copy_cached control.allocate_range_ids control.change_user control.describe_node control.describe_placement
	control.get_system_state control.hold_ranges control.join control.report control.set_bucket_label control.set_settings control.wait_system_version
	gc.advance_epoch gc.get_manifest gc.repair_objects gc.run_collection gc.select_released_files node.await_frozen node.evict_span node.flush_range node.get_routes node.get_status
	node.initialize node.install_snapshot node.read_snapshot range.change_replicas range.describe range.merge range.repair_replica range.set_frozen
	range.split range.transfer_leadership tiering.compact_range tiering.rebuild_reference tiering.reclaim_objects tiering.tier_range
	import.begin_range import.compare_rows import.describe_range import.end_range import.load_rows import.upload_range upgrade.commit_version upgrade.get_versions upgrade.mark_directory
	backup.copy_object backup.copy_with_kms_key node.read_clock retention.change_rules retention.get_rules retention.preview_range tiering.has_protected_job
	ownership.restart_takeover ownership.describe_member ownership.get_status ownership.renew_token verify.check_range verify.get_digest
	ownership.accept_bucket ownership.change_bucket ownership.get_endpoint ownership.get_endpoint_vote
	ownership.get_history ownership.read_leader_history gc.list_deletions gc.read_replica_content ownership.grant_lease ownership.get_object_version recovery.store_fence
	recovery.apply_fence recovery.check_source recovery.commit_command recovery.confirm_pin recovery.create_range
	recovery.create_system_range recovery.extract_piece recovery.list_replicas recovery.load_entry recovery.read_summary
	backup.check_version tiering.export_range backup.fence_range range.fence backup.get_restore backup.list_objects backup.load_manifest backup.measure_range backup.read_object backup.write_object
	gc.check_object gc.store_point gc.unpin_objects recovery.check_entry recovery.check_last_copies recovery.check_owner_record fencing.cancel_attempts fencing.get_sequence
	control.list_route_changes control.pause_balancing control.plan_stripes control.probe_links control.set_restore node.list_lags range.explain_key telemetry.get_activity
	tiering.rebuild_from_removed_copy node.has_unchecked_copies`)

// The target passes one request to every method, as a node method and as a range method of both first ranges. No node may panic or stop.
func FuzzMethodRequest(f *testing.F) {
	emptyMap := map[int]any{}
	for _, request := range []any{
		nil, -1, emptyMap, []any{nil}, map[int]any{1: emptyMap}, map[int]any{1: []any{nil}}, map[int]any{1: []any{emptyMap}},
		map[int]any{1: 2, 2: []any{}}, map[int]any{1: 2, 2: []any{emptyMap}}, map[int]any{1: 2, 2: emptyMap}, map[int]any{1: 1, 2: -1},
		map[int]any{100: map[int]any{2: 1}, 101: map[int]any{1: []any{emptyMap}}},
	} {
		f.Add(codec.Marshal(request))
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
			c.PutValue("value", "k")
			c.TierAll()
			for _, method := range fuzzedMethods {
				for _, target := range []kv.Request{{Kind: kv.KindNodeMethod}, {Kind: kv.KindRangeMethod}, {Kind: kv.KindRangeMethod, Key: []byte("k")}} {
					target.Method, target.Value = method, request
					c.Router.Execute(target, c.Now().Add(100*time.Millisecond))
				}
			}
			c.Sleep(2 * time.Second)
		})
	})
}
