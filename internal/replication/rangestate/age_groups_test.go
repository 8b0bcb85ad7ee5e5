package rangestate

import "testing"

// The decoder's limit of 32 nested levels must not bound the number of age groups.
func TestCompactionOfManyAgeGroups(t *testing.T) {
	r := newTestRange(t)
	for tableID := range int64(40) {
		r.uploadTable(tableID)
	}
	command := r.planCompaction(0, r.Manifest.Runs[0])
	for _, run := range r.Manifest.Runs[1:] {
		command.CommitCompaction.Older = append(command.CommitCompaction.Older, *r.planCompaction(0, run).CommitCompaction)
	}
	decoded, err := DecodeCommand(EncodeCommand(&command))
	if err != nil {
		t.Fatal(err)
	}
	r.requireAccepted(*decoded)
	for reference := range r.Manifest.ListReferences() {
		if expected := command.CommitCompaction.Output[0].Table; reference.Table != expected {
			t.Fatalf("the manifest has table %+v, expected only %+v", reference.Table, expected)
		}
	}
}
