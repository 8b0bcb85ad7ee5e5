// Package tierkvv1 holds the generated code of tierkv's gRPC services.
package tierkvv1

//go:generate protoc --proto_path=../.. --go_out=../.. --go_opt=paths=source_relative --go-grpc_out=../.. --go-grpc_opt=paths=source_relative tierkv/v1/tierkv.proto
