package devcluster

import (
	"encoding/json"
	"path/filepath"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// DescriptionFileName is the file, in the data directory, that describes a running cluster to scripts.
const DescriptionFileName = "cluster.json"

// Description is the content of DescriptionFileName.
type Description struct {
	Nodes       []NodeDescription      `json:"nodes"`
	ObjectStore ObjectStoreDescription `json:"object_store"`
}

// ProcessDescription tells a script how to signal a process and how to start it again.
type ProcessDescription struct {
	PID           int      `json:"pid"`
	DataDirectory string   `json:"data_dir"`
	LogPath       string   `json:"log_file"`
	Command       []string `json:"command"`
}

// NodeDescription describes one node.
type NodeDescription struct {
	ID          keyspace.NodeID `json:"id"`
	Address     string          `json:"address"`
	RESPAddress string          `json:"resp_address"`
	HTTPAddress string          `json:"http_address"`
	ProcessDescription
}

// ObjectStoreDescription describes the s3sim process.
type ObjectStoreDescription struct {
	Endpoint string `json:"endpoint"`
	ProcessDescription
}

func (p *Process) describeProcess() ProcessDescription {
	return ProcessDescription{PID: p.GetPID(), DataDirectory: p.DataDirectory, LogPath: p.LogPath, Command: p.Command}
}

// GetDescriptionPath returns the path of the cluster's DescriptionFileName.
func (c *Cluster) GetDescriptionPath() string {
	return filepath.Join(c.options.DataDirectory, DescriptionFileName)
}

// writeDescription replaces the description atomically, so a script that polls for it never reads a part.
func (c *Cluster) writeDescription() error {
	description := Description{ObjectStore: ObjectStoreDescription{c.GetObjectStoreEndpoint(), c.ObjectStore.describeProcess()}}
	for _, node := range c.Nodes {
		description.Nodes = append(description.Nodes, NodeDescription{node.ID, node.Address, node.RESPAddress, node.HTTPAddress, node.describeProcess()})
	}
	content, err := json.MarshalIndent(description, "", "  ")
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(c.directory, DescriptionFileName, append(content, '\n'))
}
