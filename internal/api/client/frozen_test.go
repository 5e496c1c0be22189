package client

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"tidecast/internal/testkit/longtest"
)

func TestAFrozenNodeEndsTheListsOfCallsAndFiles(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	frozen, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0") // the system takes its connections
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = frozen.Close() }()
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	defer stop()
	node := New(frozen.Addr().String(), "")
	_, calls := node.Calls(ctx)
	if _, files := node.Files(ctx); ctx.Err() != nil || !errors.Is(calls, ErrUnreachable) || !errors.Is(files, ErrUnreachable) {
		t.Errorf("the calls end with %v, and the files with %v", calls, files)
	}
}
