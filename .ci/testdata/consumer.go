// Command consumer is a user's program in a module of its own. Its argument is a comma-separated list of endpoints.
package main

import (
	"context"
	"log"
	"os"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/client"
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	c, err := client.Connect(ctx, client.Config{Endpoints: strings.Split(os.Args[1], ",")})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	if err := c.Put(ctx, []byte("consumer/key"), []byte("written by another module")); err != nil {
		log.Fatal(err)
	}
}
