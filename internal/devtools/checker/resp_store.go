package checker

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// respStore sends gets and writes to one node over the Redis protocol. That has no scans, so they go to the embedded store.
type respStore struct {
	store
	connection *redis.Client
}

// newRESPStore turns the library's retries off, as docs/api.md demands, and leaves all timeouts to the calls' contexts.
func newRESPStore(address string, config *tls.Config, scanStore store) respStore {
	logging.Disable() // It would log each refused connection.
	return respStore{scanStore, redis.NewClient(&redis.Options{
		Addr: address, TLSConfig: config, MaxRetries: -1, DialerRetries: 1, ContextTimeoutEnabled: true, ReadTimeout: -1, WriteTimeout: -1,
	})}
}

// convertRESPError follows the table of outcomes in docs/api.md. transportClass is the class of a broken connection.
func convertRESPError(err, transportClass error) error {
	if err == nil {
		return nil
	}
	class := transportClass
	if operation, isNetworkError := errors.AsType[*net.OpError](err); isNetworkError && operation.Op == "dial" {
		class = client.ErrUnavailable
	} else if reply, isReply := errors.AsType[redis.Error](err); isReply {
		switch code, _, _ := strings.Cut(reply.Error(), " "); code {
		case "UNAVAILABLE":
			class = client.ErrUnavailable
		case "DISKLIMIT":
			class = client.ErrDiskLimit
		case "UNKNOWN":
			class = client.ErrOutcomeUnknown
		default:
			class = client.ErrInvalidArgument
		}
	}
	return fmt.Errorf("%w: %w", class, err)
}

func (s respStore) Get(ctx context.Context, key []byte) ([]byte, error) {
	value, err := s.connection.Get(ctx, string(key)).Bytes()
	if errors.Is(err, redis.Nil) {
		return nil, client.ErrNotFound
	}
	return value, convertRESPError(err, client.ErrUnavailable)
}

// getWriteCommand returns the command for request, and the integer reply with which its condition has failed, or nil.
func getWriteCommand(request writeRequest) (arguments []any, failureReply any) {
	if request.value != nil {
		conditions := map[kv.Condition][]any{kv.ConditionAbsent: {"NX"}, kv.ConditionPresent: {"XX"}, kv.ConditionEquals: {"IFEQ", request.expected}}
		return append([]any{"SET", request.key, request.value}, conditions[request.condition]...), nil
	}
	switch request.condition {
	case kv.ConditionAbsent: // Deleting an absent key changes nothing, so only the condition remains.
		return []any{"EXISTS", request.key}, int64(1)
	case kv.ConditionPresent:
		return []any{"DEL", request.key}, int64(0)
	case kv.ConditionEquals:
		return []any{"DELIFEQ", request.key, request.expected}, int64(0)
	}
	return []any{"DEL", request.key}, nil
}

func (s respStore) Write(ctx context.Context, request writeRequest) error {
	arguments, failureReply := getWriteCommand(request)
	reply, err := s.connection.Do(ctx, arguments...).Result()
	if errors.Is(err, redis.Nil) || err == nil && reply == failureReply {
		return client.ErrConditionFailed
	}
	return convertRESPError(err, client.ErrOutcomeUnknown)
}

func (s respStore) DeleteRange(ctx context.Context, start, end []byte) error {
	return convertRESPError(s.connection.Do(ctx, "DELRANGE", start, end).Err(), client.ErrOutcomeUnknown)
}

func (s respStore) Close() error { return s.connection.Close() }
