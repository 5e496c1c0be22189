package cotout

import (
	"net"
	"testing"
	"time"

	"tidecast/internal/api/bridge"
	"tidecast/internal/api/bridge/cotnet"
	"tidecast/internal/testkit/meshtest"
)

func TestAClientThatReadsNothingIsDroppedThoughItsBufferHasRoom(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	frozen, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = frozen.Close() }()
	served, err := listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = served.Close() }()
	ctx, s := meshtest.Context(t), story{t: t, picture: newPicture(nil)}
	s.send("boat", "a-f-G", "here", "", time.Hour)
	c := takClient{Bridge: &bridge.Bridge{Notice: func(string) {}}, picture: s.picture, watcher: s.watch(nil)}
	plain, _ := admit(ctx, cotnet.NewCaller(served), nil)
	if c.feed(ctx, plain, 2*bridge.RetryGap); ctx.Err() != nil {
		t.Error("it was not dropped")
	}
}
