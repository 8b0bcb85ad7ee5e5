package bench

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"sync"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// respPool sends commands to one RESP listener, each on an idle connection. Unlike a stock client it never retries,
// so it reports every error that reaches a caller. It is thread-safe.
type respPool struct {
	address string
	mutex   sync.Mutex
	idle    []net.Conn
}

// executeCommand returns a bulk reply, and nil for any other reply that is no error.
func (p *respPool) executeCommand(ctx context.Context, arguments ...[]byte) ([]byte, error) {
	connection, err := p.takeConnection(ctx)
	if err != nil {
		return nil, err
	}
	reply, err := exchangeCommand(ctx, connection, arguments)
	if err != nil {
		connection.Close()
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, connection)
	return reply, nil
}

func (p *respPool) takeConnection(ctx context.Context) (connection net.Conn, _ error) {
	p.mutex.Lock()
	if last := len(p.idle) - 1; last >= 0 {
		connection, p.idle = p.idle[last], p.idle[:last]
	}
	p.mutex.Unlock()
	if connection != nil {
		return connection, nil
	}
	return new(net.Dialer).DialContext(ctx, "tcp", p.address)
}

// closeConnections must follow the last command.
func (p *respPool) closeConnections() {
	for _, connection := range p.idle {
		connection.Close()
	}
}

func exchangeCommand(ctx context.Context, connection net.Conn, arguments [][]byte) ([]byte, error) {
	command := fmt.Appendf(nil, "*%d\r\n", len(arguments))
	for _, argument := range arguments {
		command = fmt.Appendf(command, "$%d\r\n%s\r\n", len(argument), argument)
	}
	if err := connection.SetDeadline(getDeadline(ctx)); err != nil {
		return nil, err
	}
	if _, err := connection.Write(command); err != nil {
		return nil, err
	}
	return readRESPReply(bufio.NewReader(connection))
}

func readRESPReply(reader *bufio.Reader) ([]byte, error) {
	line, err := reader.ReadString('\n')
	if line = strings.TrimSpace(line); err != nil || line == "$-1" || strings.HasPrefix(line, "+") {
		return nil, err
	}
	sizeText, isBulk := strings.CutPrefix(line, "$")
	size, err := strconv.ParseUint(sizeText, 10, 32)
	if !isBulk || err != nil || size > kv.MaxValueSize {
		return nil, fmt.Errorf("the reply is %q", line)
	}
	value := make([]byte, size+uint64(len("\r\n")))
	_, err = io.ReadFull(reader, value)
	return value[:size], err
}
