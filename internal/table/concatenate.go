package table

// Concatenate yields the entries of count disjoint inputs, from 0 for Forward and from count-1 for Reverse.
// It calls open when an input is reached, so a scan that stops early opens no more inputs than it needs.
func Concatenate(direction Direction, count int, open func(inputIndex int) (Iterator, error)) Iterator {
	return &concatenation{direction: direction, endInput: count, open: open}
}

type concatenation struct {
	direction            Direction
	firstInput, endInput int
	open                 func(int) (Iterator, error)
	current              Iterator
	err                  error
}

func (it *concatenation) Next() bool {
	for it.err == nil {
		switch {
		case it.current == nil && it.firstInput >= it.endInput:
			return false
		case it.current == nil:
			it.current, it.err = it.open(takeIndex(&it.firstInput, &it.endInput, it.direction))
		case it.current.Next():
			return true
		default:
			it.current, it.err = nil, it.current.GetError()
		}
	}
	return false
}

func (it *concatenation) GetEntry() (key, value []byte, isTombstone bool) {
	return it.current.GetEntry()
}

func (it *concatenation) GetError() error { return it.err }
