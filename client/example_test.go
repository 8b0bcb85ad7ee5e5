package client_test

import (
	"context"
	"fmt"
	"log"

	"github.com/curlew-grid/tierkv/client"
)

func Example() {
	ctx := context.Background()
	c, err := client.Connect(ctx, client.Config{Endpoints: []string{"127.0.0.1:7401"}})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	writer := c.NewWriter(client.WriterOptions{})
	for meter := range 1000 {
		if err := writer.Put(ctx, fmt.Appendf(nil, "meter/%04d", meter), []byte("on"), 0); err != nil {
			log.Fatal(err)
		}
	}
	if err := writer.Close(); err != nil {
		log.Fatal(err)
	}
	for entry, err := range c.Scan(ctx, client.ScanOptions{Prefix: []byte("meter/"), Limit: 3}) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s = %s\n", entry.Key, entry.Value)
	}
}
