//go:build !linux

package devcluster

import (
	"context"
	"errors"
)

// IsolateNode fails: only Linux lets a process filter the sockets of its children.
func (*Cluster) IsolateNode(context.Context, *Node) error {
	return errors.New("a network partition needs Linux")
}
