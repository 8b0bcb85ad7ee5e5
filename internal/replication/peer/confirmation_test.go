package peer

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

func (n *testNode) shutDown() {
	err := n.RecordShutdown(time.Time{})
	n.cluster.requireTrue(err == nil, "record the shutdown of node %d: %v", n.id, err)
	n.process.Kill()
}

// runWithoutWitness passes a running node whose peers are down for the rest of the test.
func runWithoutWitness(t *testing.T, test func(cluster *testCluster, node, leader *testNode)) {
	t.Helper()
	runThreeNodes(t, func(cluster *testCluster, a, b, c *testNode) {
		b.acknowledgeWrite(a)
		cluster.killNodes(a, c)
		cluster.process.Sleep(time.Second)
		test(cluster, b, a)
	})
}

func TestProcessCrashNeedsNeitherPeersNorBucket(t *testing.T) {
	runWithoutWitness(t, func(cluster *testCluster, node, _ *testNode) {
		cluster.setBucketDown(true)
		// The kills hit every step of a start.
		for uptime := range 8 {
			node.process.Kill()
			node.startProcess()
			cluster.process.Sleep(time.Duration(uptime) * time.Millisecond)
		}
		cluster.process.Sleep(settleTime)
		cluster.requireConfirmed(node)
	})
}

func TestRestoredDiskIsConfirmedByNoRestart(t *testing.T) {
	for _, hasRebooted := range []bool{false, true} {
		runWithoutWitness(t, func(cluster *testCluster, node, leader *testNode) {
			diskCopy := node.disk
			node.acknowledgeWrite(leader)
			node.process.Kill()
			if node.disk = diskCopy; hasRebooted {
				node.volatile = nil
			}
			for range 3 {
				cluster.startNodes(node)
				cluster.requireUnconfirmed(node)
				cluster.requireTrue((node.GetRollbackError() == nil) == hasRebooted, "the objection is %v", node.GetRollbackError())
				cluster.requireTrue(node.RecordShutdown(time.Time{}) != nil, "an unconfirmed node recorded its shutdown")
				node.process.Kill()
			}
			cluster.startNodes(node)
			node.ConfirmByOperator()
			cluster.requireConfirmed(node)
		})
	}
}

func TestLateSurveyKeepsConfirmationOfOperator(t *testing.T) {
	runWithoutWitness(t, func(cluster *testCluster, node, _ *testNode) {
		node.process.Kill()
		node.volatile = nil
		cluster.startNodes(node)
		cluster.requireUnconfirmed(node)
		node.ConfirmByOperator()
		node.ConfirmByVoters()
		cluster.requireTrue(node.IsDiskComplete(), "the survey has replaced the operator's confirmation")
	})
}

func TestCleanShutdownConfirmsOneBoot(t *testing.T) {
	runWithoutWitness(t, func(cluster *testCluster, node, _ *testNode) {
		node.shutDown()
		cluster.killNodes(node)
		cluster.startNodes(node)
		cluster.requireConfirmed(node)
		cluster.killNodes(node)
		cluster.startNodes(node)
		cluster.requireUnconfirmed(node)
	})
}

// A copy taken after a clean shutdown matches both the stop object and the record of the machine that wrote it.
func TestCleanShutdownConfirmsOneCopy(t *testing.T) {
	runWithoutWitness(t, func(cluster *testCluster, node, leader *testNode) {
		node.shutDown()
		diskCopy, firstMachine, bucket := node.disk, node.volatile, cluster.bucket
		node.volatile, node.isOwner = nil, func() bool { return false }
		cluster.startNodes(node)
		cluster.requireConfirmed(node)
		node.acknowledgeWrite(leader)
		cluster.killNodes(node)

		for _, changeBucket := range []func(){
			func() { cluster.bucket = objstore.NewMemory(cluster.process) },
			func() { cluster.setBucketDown(true) },
			func() { cluster.bucket = bucket },
		} {
			changeBucket()
			node.disk, node.volatile = diskCopy, firstMachine.Clone()
			cluster.startNodes(node)
			cluster.requireUnconfirmed(node)
			cluster.killNodes(node)
		}
	})
}

func TestStopObjectExposesCopyOfRunningNode(t *testing.T) {
	runWithoutWitness(t, func(cluster *testCluster, node, leader *testNode) {
		diskCopy := node.disk
		node.acknowledgeWrite(leader)
		node.shutDown()
		node.disk, node.volatile = diskCopy, nil
		cluster.startNodes(node)
		cluster.requireRetired(node)
	})
}

func TestMachineOverrulesPeersThatForgotLastWrite(t *testing.T) {
	runThreeNodes(t, func(cluster *testCluster, a, b, c *testNode) {
		diskCopy := b.disk
		b.acknowledgeWrite(a)
		b.process.Kill()
		cluster.killNodes(a, c)
		b.disk = diskCopy
		cluster.startNodes(a, b, c)
		cluster.requireUnconfirmed(b)
	})
}

func TestMachineRecordOfEarlierBootProvesNothing(t *testing.T) {
	runThreeNodes(t, func(cluster *testCluster, a, b, c *testNode) {
		firstMachine := b.volatile
		cluster.killNodes(b)
		cluster.startNodes(b)
		diskCopy := b.disk
		b.acknowledgeWrite(a)
		cluster.killNodes(a, b, c)
		b.disk, b.volatile = diskCopy, firstMachine
		cluster.startNodes(b, c)
		cluster.requireUnconfirmed(b)
	})
}

func FuzzDecodeMachineRecord(f *testing.F) {
	f.Add(encodeMachineRecord(nil, machineRecord{position: samplePosition, nextBootID: 5, state: recordCurrent}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if record, err := decodeMachineRecord(data); err == nil {
			if again, err := decodeMachineRecord(encodeMachineRecord(nil, record)); err != nil || again != record {
				t.Errorf("record %+v became %+v with error %v", record, again, err)
			}
		}
	})
}

func TestJointConfigurationNeedsWitnessesOfBothSides(t *testing.T) {
	runCluster(t, 1, 4, func(cluster *testCluster) {
		cluster.startNodes(cluster.nodes...)
		node, first, second, absent := cluster.nodes[0], cluster.nodes[1], cluster.nodes[2], cluster.nodes[3]
		cluster.killNodes(node, absent)
		cluster.startNodes(node)
		const voter, outgoing, incoming, learner = keyspace.RoleVoter, keyspace.RoleOutgoing, keyspace.RoleIncoming, keyspace.RoleLearner
		for _, test := range []struct {
			name string
			// roles are those of node, first, second and absent.
			roles      [4]keyspace.Role
			isExpected bool
		}{
			{"only the old side has witnesses", [4]keyspace.Role{incoming, voter, outgoing, voter}, false},
			{"only the new side has witnesses", [4]keyspace.Role{outgoing, voter, incoming, voter}, false},
			{"the node replaces the absent voter", [4]keyspace.Role{incoming, voter, voter, outgoing}, true},
			{"the node replaces an only voter that is a witness", [4]keyspace.Role{incoming, outgoing, learner, learner}, true},
			{"the node replaces an only voter that is absent", [4]keyspace.Role{incoming, learner, learner, outgoing}, false},
			{"the node is the only voter", [4]keyspace.Role{voter, learner, learner, learner}, false},
			{"both other voters are witnesses", [4]keyspace.Role{voter, voter, voter, learner}, true},
		} {
			var descriptor keyspace.Descriptor
			for index, member := range []*testNode{node, first, second, absent} {
				descriptor.Replicas = append(descriptor.Replicas, keyspace.Replica{NodeID: member.id, Role: test.roles[index]})
			}
			if actual := node.HasWitnessInEveryMajority(&descriptor); actual != test.isExpected {
				t.Errorf("%s: HasWitnessInEveryMajority is %t, expected %t", test.name, actual, test.isExpected)
			}
		}
	})
}
