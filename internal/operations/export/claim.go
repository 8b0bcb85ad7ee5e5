package export

import (
	"errors"
	"fmt"
	"strings"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

const (
	// claimName is the record whose conditional creation gives the destination to one plan.
	claimName = "claim"
	// A plan's marker has planPrefix and its ID as the name. Release 0.4 knows only the markers, and they also decide
	// between two exports that each replace a truncated claim.
	planPrefix = "plan-"
)

// claimDestination records the plan, unless the destination has files of another export or program.
func (e *Exporter) claimDestination() error {
	// A process stores its plan before any file, so this order never takes a concurrent part's file for a foreign one.
	existingName, err := e.findAnyFile()
	if err != nil {
		return err
	}
	hasMarker, err := e.checkMarkers()
	if err != nil {
		return err
	}
	claim, err := e.readRecord(claimName)
	if errors.Is(err, errNoRecord) || objstore.IsDamage(err) {
		if existingName != "" && !hasMarker {
			return kv.NewError(kv.StatusInvalid, "the destination already has the file %.200q; use an empty one", existingName)
		}
		claim, err = e.createClaim()
	}
	if err != nil {
		return fmt.Errorf("%s/%s: %w", progressDirectory, claimName, err)
	} else if claim.PlanID != e.plan.id {
		return newOtherExportError(planPrefix + claim.PlanID)
	} else if hasMarker {
		return nil
	}
	if err := e.options.Destination.WriteFile(progressDirectory+"/"+planPrefix+e.plan.id, encodeJSON(e.newManifest(nil))); err != nil {
		return err
	}
	_, err = e.checkMarkers()
	return err
}

// findAnyFile returns the name of a data file or manifest in the destination, or "".
func (e *Exporter) findAnyFile() (string, error) {
	fileSizes, err := e.options.Destination.ListFiles("")
	if err != nil {
		return "", err
	}
	for name := range fileSizes {
		if strings.HasPrefix(name, filePrefix) {
			return name, nil
		}
	}
	size, err := e.findFile("", ManifestName)
	if size < 0 {
		return "", err
	}
	return ManifestName, err
}

// createClaim returns the claim that the destination has afterwards, which may be another plan's.
func (e *Exporter) createClaim() (progressRecord, error) {
	name, data := progressDirectory+"/"+claimName, encodeRecord(progressRecord{PlanID: e.plan.id})
	if err := e.options.Destination.CreateFile(name, data); err != nil && !errors.Is(err, objstore.ErrConflict) {
		return progressRecord{}, err
	}
	if claim, err := e.readRecord(claimName); !objstore.IsDamage(err) && !errors.Is(err, errNoRecord) {
		return claim, err
	} else if err := e.options.Destination.WriteFile(name, data); err != nil {
		return progressRecord{}, err
	}
	return e.readRecord(claimName)
}

func (e *Exporter) checkMarkers() (hasMarker bool, _ error) {
	records, err := e.options.Destination.ListFiles(progressDirectory)
	for name := range records {
		if name == planPrefix+e.plan.id {
			hasMarker = true
		} else if strings.HasPrefix(name, planPrefix) {
			return false, newOtherExportError(name)
		}
	}
	return hasMarker, err
}

func newOtherExportError(markerName string) error {
	return kv.NewError(kv.StatusInvalid,
		"the destination has an export of another snapshot, selection, format, file size or release (see %s/%.80s); use an empty one", progressDirectory, markerName)
}

// writeFile first checks the marker, since a paused process can outlast its export and find another in the destination.
func (e *Exporter) writeFile(name string, data []byte) error {
	size, err := e.findFile(progressDirectory, planPrefix+e.plan.id)
	if err == nil && size < 0 {
		err = fmt.Errorf("%s/%s%s was deleted while the export ran", progressDirectory, planPrefix, e.plan.id)
	} else if err == nil {
		err = e.options.Destination.WriteFile(name, data)
	}
	if err != nil {
		return fmt.Errorf("write file %s: %w", name, err)
	}
	return nil
}
