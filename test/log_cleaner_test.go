package test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

// removeFiles removes the selected files of every data directory.
func (c *testCluster) removeFiles(isSelected func(fs.FileInfo) bool) {
	for _, node := range c.Nodes {
		requireNoError(c.t, filepath.Walk(node.DataDirectory, func(path string, info fs.FileInfo, err error) error {
			if err == nil && !info.IsDir() && isSelected(info) {
				err = os.Remove(path)
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		}))
	}
}

func TestClusterSurvivesFileCleaners(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	load := c.startLoad(loadOptions{})
	load.waitForProgress(100)
	c.removeFiles(func(info fs.FileInfo) bool { return filepath.Ext(info.Name()) == ".log" })
	load.waitForProgress(100)
	for _, node := range c.Nodes {
		node.Stop()
	}
	c.removeFiles(func(info fs.FileInfo) bool { return info.Size() == 0 })
	c.restartNodes(c.Nodes...)
	load.waitForProgress(100)
	load.stopAndCheck()
}
