package tiering

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
	"github.com/curlew-grid/tierkv/internal/tiering/cold"
)

// RunStore uploads and reads runs for ranges that have no leader to commit them.
type RunStore struct{ service *service }

// NewRunStore takes the arguments of Start.
func NewRunStore(services *nodeapi.Services, reader *cold.Reader, options Options) RunStore {
	s := &service{Services: services, options: options.applyDefaults(), reader: reader}
	s.metrics.uploadBytes = promauto.With(services.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "tierkv_recovery_upload_bytes_total", Help: "Bytes of objects written from replicas without a majority.",
	})
	return RunStore{s}
}

// StoreRun uploads entries as a run that can be added on top of the manifest of state.
func (s RunStore) StoreRun(state *rangestate.State, entries table.Iterator) (run manifest.Run, _ error) {
	// The buffers are not released for reuse, since no task would free them later.
	packer := s.service.newPacker(objstore.PriorityUpload, s.service.metrics.uploadBytes, 0, admission.Upload)
	err := packer.writeRun(state, runSource{entries: entries, older: state.Manifest}, &run)
	if err == nil {
		err = packer.storeObject()
	}
	return run, err
}

// OpenManifest returns the newest entry of each key of m, including tombstones. The caller closes it.
func (s RunStore) OpenManifest(m manifest.Manifest) table.Iterator {
	inputs, runs := &inputReader{service: s.service}, make([]table.Iterator, len(m.Runs))
	for index, run := range m.Runs {
		runs[index] = inputs.openRun(run, m.Deletions, s.service.options.ObjectSize/256)
	}
	return table.Merge(table.Forward, runs...)
}
