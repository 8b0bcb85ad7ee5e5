package prefetch

import "iter"

// stageLength is the number of items that a loop handles while one level of pointers of a later item is loading.
const stageLength = 3

// Iterate yields the indexes below count. Some iterations ahead of each it calls loadFirst, and then loadSecond,
// which may follow the pointers that loadFirst has loaded.
func Iterate(count int, loadFirst, loadSecond func(index int)) iter.Seq[int] {
	return func(yield func(int) bool) {
		for index := -2 * stageLength; index < count; index++ {
			if ahead := index + 2*stageLength; ahead < count {
				loadFirst(ahead)
			}
			if ahead := index + stageLength; uint(ahead) < uint(count) {
				loadSecond(ahead)
			}
			if index >= 0 && !yield(index) {
				return
			}
		}
	}
}
