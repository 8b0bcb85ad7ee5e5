package peer

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/version"
)

var samplePosition = position{Boot: boot{Number: 1, ID: 99}, Sequence: 7}

func encodeFrame(header frameHeader, payload []byte) []byte {
	return slices.Concat(encodeFrameHeader(header, payload), payload)
}

func TestDamagedAndMisaddressedFramesAreDiscarded(t *testing.T) {
	runThreeNodes(t, func(cluster *testCluster, a, b, c *testNode) {
		header := frameHeader{clusterVersion: version.Cluster, kind: frameMessages, clusterID: a.options.ClusterID, from: b.id, to: a.id, position: b.getPosition()}
		valid := encodeFrame(header, []byte("payload"))
		for index := range valid {
			damaged := slices.Clone(valid)
			damaged[index] ^= 1
			a.HandleFrame(damaged)
			a.HandleFrame(valid[:index])
		}
		c.HandleFrame(valid)
		header.clusterID = keyspace.ClusterID{2}
		a.HandleFrame(encodeFrame(header, []byte("other cluster")))
		a.HandleFrame(valid)
		cluster.requireTrue(slices.Equal(a.payloads, []string{"payload"}) && len(c.payloads) == 0, "delivered %q and %q", a.payloads, c.payloads)
	})
}

func TestFramesOfOtherReleaseAreDiscardedAndLoggedOnce(t *testing.T) {
	runThreeNodes(t, func(cluster *testCluster, a, b, _ *testNode) {
		var log strings.Builder
		a.options.Logger = slog.New(slog.NewTextHandler(&log, nil))
		frame := encodeFrame(frameHeader{clusterVersion: version.Cluster, kind: frameMessages, clusterID: a.options.ClusterID, from: b.id, to: a.id, position: b.getPosition()}, []byte("payload"))
		frame[0] = 99
		a.HandleFrame(frame)
		a.HandleFrame(frame)
		cluster.requireTrue(len(a.payloads) == 0 && strings.Count(log.String(), "has format version 99") == 1, "delivered %q and logged %q", a.payloads, log.String())
	})
}

func TestFrameOfOtherClusterVersionIsRefused(t *testing.T) {
	frame := encodeFrame(frameHeader{clusterVersion: version.Cluster, kind: frameMessages, position: samplePosition}, nil)
	frame[envelopeSize+1]++
	_, _, err := decodeFrame(sealEnvelopeOfVersion(frame, nil, version.Peer))
	if !errors.As(err, new(*version.UnsupportedError)) {
		t.Errorf("decodeFrame returned %v, expected an unsupported version", err)
	}
}

func TestDamagedSavedStateIsCorrupt(t *testing.T) {
	runThreeNodes(t, func(cluster *testCluster, a, _, _ *testNode) {
		options := a.buildOptions()
		options.Saved = slices.Clone(options.Saved)
		options.Saved[len(options.Saved)-1] ^= 1
		_, err := Start(options)
		cluster.requireTrue(errors.Is(err, codec.ErrCorrupt), "Start returned %v", err)
	})
}

// FuzzHandleFrame repairs the checksum of its input, so that mutations reach the fields and the heartbeat handler.
func FuzzHandleFrame(f *testing.F) {
	header := frameHeader{clusterVersion: version.Cluster, kind: frameHeartbeat, clusterID: keyspace.ClusterID{1}, from: 2, to: 1, position: samplePosition}
	f.Add(encodeFrame(header, codec.Marshal(heartbeat{Tick: 3, Address: "node2", Witnessed: samplePosition})))
	f.Fuzz(func(t *testing.T, frame []byte) {
		if len(frame) >= envelopeSize {
			frame = sealEnvelopeOfVersion(slices.Clone(frame), nil, version.Peer)
		}
		if header, payload, err := decodeFrame(frame); err == nil && !bytes.Equal(encodeFrame(header, payload), frame) {
			t.Fatalf("header %+v does not encode to its source", header)
		}
		runCluster(t, 1, 1, func(cluster *testCluster) {
			cluster.nodes[0].startProcess()
			cluster.process.Sleep(DefaultHeartbeatInterval)
			cluster.nodes[0].HandleFrame(frame)
			cluster.process.Sleep(DefaultSuspicionTimeout)
		})
	})
}

func FuzzDecodeRecords(f *testing.F) {
	f.Add(encodeWitnessObject(samplePosition))
	f.Add(encodeSavedState(&savedState{History: bootHistory{{BootID: 99}}, Peers: []savedPeer{{ID: 2, Witnessed: samplePosition}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) >= envelopeSize {
			data = sealEnvelope(slices.Clone(data), nil)
		}
		_, witnessErr := decodeWitnessObject(data)
		_, stateErr := decodeSavedState(data)
		for _, err := range []error{witnessErr, stateErr} {
			if err != nil && !errors.Is(err, codec.ErrCorrupt) {
				t.Fatalf("error %v does not wrap ErrCorrupt", err)
			}
		}
	})
}
