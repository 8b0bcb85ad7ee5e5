package pipeline

import (
	"hash/maphash"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// maxAtomicSize ends a pipeline, since an atomic write holds a copy of its input.
const maxAtomicSize = 1 << 20

// CanAddCommand reports false if the command must wait for the end of this pipeline. A step follows the steps of
// only one key, so an atomic write shares none of its keys with another command.
func (p *Pipeline) CanAddCommand(request *kv.Request, keys [][]byte) bool {
	if request.Kind != kv.KindAtomic {
		return len(p.atomicKeys) == 0 || !slices.ContainsFunc(keys, func(key []byte) bool { return p.atomicKeys[maphash.Bytes(hashSeed, key)] })
	}
	cursor := request.OpenMutations()
	for cursor.Next() {
		if keyHash := maphash.Bytes(hashSeed, cursor.Key); p.atomicKeys[keyHash] || p.lastSteps[keyHash] != nil {
			return false
		}
	}
	return p.atomicSize < maxAtomicSize
}

func (p *Pipeline) addAtomicKeys(request *kv.Request) {
	if p.atomicKeys == nil {
		p.atomicKeys = map[uint64]bool{}
	}
	cursor := request.OpenMutations()
	for cursor.Next() {
		p.atomicKeys[maphash.Bytes(hashSeed, cursor.Key)] = true
	}
	p.atomicSize += len(request.Value)
}
