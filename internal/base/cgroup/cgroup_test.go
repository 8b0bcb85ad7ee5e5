package cgroup

import (
	"math"
	"testing"
	"testing/fstest"
)

func readTestLimits(memberships string, files map[string]string) Limits {
	root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(memberships)}}
	for name, content := range files {
		root[mountPoint+"/"+name] = &fstest.MapFile{Data: []byte(content + "\n")}
	}
	return readLimits(root)
}

func TestLimitsAreLeastOfAllAncestors(t *testing.T) {
	for _, test := range []struct {
		memberships string
		files       map[string]string
		expected    Limits
	}{
		{"", nil, Limits{math.MaxInt64, math.Inf(1)}},
		{"0::/a/b\n", map[string]string{"a/b/memory.high": "max", "a/memory.high": "4096", "a/b/cpu.max": "100000 100000", "a/cpu.max": "max 100000"}, Limits{4096, 1}},
		{"2:cpu,cpuacct:/docker/a\n0::/\n", map[string]string{"cpu,cpuacct/cpu.cfs_quota_us": "50000", "cpu,cpuacct/cpu.cfs_period_us": "100000"}, Limits{math.MaxInt64, 0.5}},
		{"1:cpu:/\n", map[string]string{"cpu/cpu.cfs_quota_us": "-1", "cpu/cpu.cfs_period_us": "100000"}, Limits{math.MaxInt64, math.Inf(1)}},
	} {
		if limits := readTestLimits(test.memberships, test.files); limits != test.expected {
			t.Errorf("files %v gave %+v, expected %+v", test.files, limits, test.expected)
		}
	}
}

func FuzzReadLimits(f *testing.F) {
	f.Add("0::/a\n", "100000 100000")
	f.Fuzz(func(t *testing.T, memberships, content string) {
		if limits := readTestLimits(memberships, map[string]string{"cpu.max": content, "memory.high": content}); !(limits.CoreCount > 0) {
			t.Errorf("CoreCount is %v, expected a positive number", limits.CoreCount)
		}
	})
}
