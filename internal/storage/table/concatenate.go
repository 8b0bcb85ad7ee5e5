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
	current              stepper
	err                  error
}

func (it *concatenation) Next() bool { return StepToEntry(it) }

func (it *concatenation) Step() Position {
	for it.err == nil {
		if it.current.iterator != nil {
			if position := it.current.stepIterator(); position != AtEnd {
				return position
			}
			it.current, it.err = stepper{}, it.current.iterator.GetError()
			continue
		}
		if it.firstInput >= it.endInput {
			break
		}
		var opened Iterator
		if opened, it.err = it.open(takeIndex(&it.firstInput, &it.endInput, it.direction)); it.err == nil {
			it.current = newStepper(opened)
		}
	}
	return AtEnd
}

func (it *concatenation) Close() {
	Close(it.current.iterator)
	it.current, it.firstInput = stepper{}, it.endInput
}

func (it *concatenation) GetEntry() (key, value []byte, isTombstone bool) {
	return it.current.iterator.GetEntry()
}

func (it *concatenation) GetWriteOrder() int64 {
	if orderer, isKnown := it.current.iterator.(WriteOrderer); isKnown {
		return orderer.GetWriteOrder()
	}
	return 0
}

func (it *concatenation) GetError() error { return it.err }
