package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"flowdedup/internal/ingest/send"
	"flowdedup/internal/platform/credential"
)

type sendCommand struct {
	Endpoint string        `default:"127.0.0.1:4317" help:"OTLP/gRPC address (HOST:PORT) of any node."`
	Timeout  time.Duration `default:"15s" help:"Timeout of each request, including its retries."`
	Files    []string      `arg:"" name:"file" help:"OTLP JSON, JSON Lines or protobuf, also gzip or zstd. - is stdin."`

	Credentials credential.ClientFlags `embed:"" group:"Credentials"`
}

func (c *sendCommand) Run(ctx context.Context) error {
	if _, _, err := net.SplitHostPort(c.Endpoint); err != nil {
		return fmt.Errorf("--endpoint %q is not HOST:PORT", c.Endpoint)
	}
	tlsConfig, token, err := c.Credentials.Load()
	if err != nil {
		return err
	}
	transport := insecure.NewCredentials()
	if tlsConfig != nil {
		transport = credentials.NewTLS(tlsConfig)
	}
	if token != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+token)
	}
	connection, err := grpc.NewClient("passthrough:///"+c.Endpoint, grpc.WithTransportCredentials(transport))
	if err != nil {
		return err
	}
	defer connection.Close()
	sender := &send.Sender{Connection: connection, Timeout: c.Timeout}
	var rejections []error
	for _, path := range c.Files {
		result, err := sendPath(ctx, sender, path)
		if result.AcceptedSpans > 0 {
			fmt.Printf("%s: sent %d spans in %d requests\n", path, result.AcceptedSpans, result.RequestCount)
		}
		if result.RejectedSpans > 0 {
			rejections = append(rejections,
				fmt.Errorf("%s: %d spans were rejected: %s", path, result.RejectedSpans, result.RejectionReason))
		}
		if result.Warning != "" {
			rejections = append(rejections, fmt.Errorf("%s: the endpoint warned: %s", path, result.Warning))
		}
		if err != nil {
			return errors.Join(append(rejections, fmt.Errorf("send %s to %s: %w", path, c.Endpoint, err))...)
		}
	}
	return errors.Join(rejections...)
}

func sendPath(ctx context.Context, sender *send.Sender, path string) (send.Result, error) {
	if path == "-" {
		return sender.SendFile(ctx, os.Stdin)
	}
	file, err := os.Open(path)
	if err != nil {
		return send.Result{}, err
	}
	defer file.Close()
	return sender.SendFile(ctx, file)
}
