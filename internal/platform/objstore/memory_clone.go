package objstore

import "maps"

// Clone returns an independent bucket with the same objects and no faults.
func (m *Memory) Clone() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := NewMemory(m.clock)
	clone.objects = maps.Clone(m.objects)
	return clone
}
