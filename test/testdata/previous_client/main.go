// Command previous_client is built against the Go client of the previous release. It writes, reads, scans and deletes
// keys through the endpoints in its arguments until SIGTERM, and exits with 1 at the first error or wrong answer.
package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/curlew-grid/tierkv/client"
)

const roundTimeout = 2 * time.Minute

func main() {
	running, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	connection, err := client.Connect(context.Background(), client.Config{Endpoints: os.Args[1:]})
	for round := 0; err == nil && running.Err() == nil; round++ {
		if err = checkRound(connection, fmt.Sprintf("previous/%d/%08d/", os.Getpid(), round)); err == nil && round == 0 {
			log.Print("completed the first round")
		}
		time.Sleep(5 * time.Millisecond)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func checkRound(connection *client.Client, prefix string) error {
	ctx, cancel := context.WithTimeout(context.Background(), roundTimeout)
	defer cancel()
	kept, deleted := []byte(prefix+"kept"), []byte(prefix+"deleted")
	if err := errors.Join(connection.Put(ctx, kept, kept), connection.Put(ctx, deleted, deleted), connection.Delete(ctx, deleted)); err != nil {
		return err
	}
	if value, err := connection.Get(ctx, deleted); !errors.Is(err, client.ErrNotFound) {
		return fmt.Errorf("get of %q returned %q and error %v, expected ErrNotFound", deleted, value, err)
	}
	var values []byte
	for entry, err := range connection.Scan(ctx, client.ScanOptions{Start: []byte(prefix), End: []byte(prefix + "~")}) {
		if err != nil {
			return err
		}
		values = append(values, entry.Value...)
	}
	if !bytes.Equal(values, kept) {
		return fmt.Errorf("scan of %q returned %q, expected %q", prefix, values, kept)
	}
	return nil
}
