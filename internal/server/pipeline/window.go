package pipeline

import "github.com/curlew-grid/tierkv/internal/routing/rpc"

// Windows bounds a caller's reads in flight by the sizes of its values. It can outlive a pipeline.
type Windows struct{ hot, bucket window }

// NewWindows returns the windows of a caller whose values are unknown.
func NewWindows() *Windows {
	return &Windows{hot: window{size: rpc.NewWindow()}, bucket: window{size: rpc.NewWindow()}}
}

type window struct {
	size rpc.Window
	// finishedCount reads have left the window since it was adjusted, with values of up to largestSize bytes.
	finishedCount, largestSize int
}

func (w *window) getSize() int { return int(w.size) }

func (w *window) recordRead(valueSize int) {
	w.finishedCount, w.largestSize = w.finishedCount+1, max(w.largestSize, valueSize)
	if w.finishedCount >= w.getSize() {
		w.size.Adjust(w.finishedCount, w.largestSize)
		w.finishedCount, w.largestSize = 0, 0
	} else {
		w.size.Adjust(0, w.largestSize)
	}
}
