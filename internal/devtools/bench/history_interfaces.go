package bench

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"strings"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
)

// scanFunc passes the entries of [start, end) to visit, through one of the store's interfaces.
type scanFunc func(ctx context.Context, start, end []byte, visit func(key, value []byte)) error

func newGoScan(store *liveCluster) scanFunc {
	return func(ctx context.Context, start, end []byte, visit func(key, value []byte)) error {
		for entry, err := range store.Scan(ctx, client.ScanOptions{Start: start, End: end}) {
			if err != nil {
				return err
			}
			visit(entry.Key, entry.Value)
		}
		return nil
	}
}

func newGRPCScan(stub tierkvv1.KVClient) scanFunc {
	return func(ctx context.Context, start, end []byte, visit func(key, value []byte)) error {
		for len(start) > 0 {
			page, err := stub.Scan(ctx, &tierkvv1.ScanRequest{Start: start, End: end})
			if err != nil {
				return err
			}
			for _, entry := range page.GetEntries() {
				visit(entry.GetKey(), entry.GetValue())
			}
			start = page.GetResumeKey()
		}
		return nil
	}
}

// newCommandScan runs `tierkv scan`, whose keys must be printable.
func newCommandScan(program string, endpoints []string) scanFunc {
	return func(ctx context.Context, start, end []byte, visit func(key, value []byte)) error {
		command := exec.CommandContext(ctx, program, "scan", "--endpoints", strings.Join(endpoints, ","), "--start", string(start), "--end", string(end))
		var errorOutput bytes.Buffer
		command.Env, command.Stderr = devcluster.GetChildEnvironment(), &errorOutput
		output, err := command.StdoutPipe()
		if err != nil {
			return err
		}
		if err := command.Start(); err != nil {
			return err
		}
		lines := bufio.NewScanner(output)
		for lines.Buffer(make([]byte, 1<<20), 1<<20); lines.Scan(); {
			key, value, _ := bytes.Cut(lines.Bytes(), []byte{'\t'})
			if bytes.HasPrefix(value, []byte{'"'}) {
				// Invalid quoting leaves an empty value, which is a wrong answer.
				unquoted, _ := strconv.Unquote(string(value))
				value = []byte(unquoted)
			}
			visit(key, value)
		}
		if err := errors.Join(lines.Err(), output.Close(), command.Wait()); err != nil {
			return fmt.Errorf("tierkv scan: %w: %s", err, &errorOutput)
		}
		return nil
	}
}
