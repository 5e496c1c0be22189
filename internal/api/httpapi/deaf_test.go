package httpapi_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"testing"

	"tidecast/internal/api/httpapi"
	"tidecast/internal/testkit/meshtest"
)

func TestAStreamWhoseAnswersAreNotReadIsEnded(t *testing.T) {
	t.Parallel()
	server, err := httpapi.Listen(meshtest.Start(t, 3).Nodes[0].Node, "127.0.0.1:0", "")
	if err != nil {
		t.Fatal(err)
	}
	ended := make(chan error, 1)
	server.WatchWrites(func(err error) { ended <- err })
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(meshtest.Context(t))
	defer cancel()
	running.Go(func() { _ = server.Serve(ctx) })

	for !errors.Is(err, os.ErrDeadlineExceeded) { // a busy machine may end a stream first, by costing the post its witnesses
		client, failure := new(net.Dialer).DialContext(ctx, "tcp", server.Addr())
		if failure != nil {
			t.Fatal(failure)
		}
		context.AfterFunc(ctx, func() { _ = client.Close() })
		running.Go(func() { streamForEver(client) })
		select {
		case err = <-ended:
		case <-ctx.Done():
			t.Fatalf("the node still waits for its answers to be read; any stream before ended with %v", err)
		}
	}
}

func streamForEver(client io.Writer) {
	lines := bytes.Repeat([]byte("a\n"), 1000)
	_, err := io.WriteString(client, "POST /v1/updates/stream HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n")
	for err == nil {
		_, err = fmt.Fprintf(client, "%x\r\n%s\r\n", len(lines), lines)
	}
}
