package client_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/host/enrol"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(lingering{m}) }

// lingering doubles goleak's wait, since net/http sleeps half a second before it closes a connection with unread input.
type lingering struct{ *testing.M }

func (m lingering) Run() int {
	defer func() { _ = goleak.Find() }() // it returns as soon as nothing is left
	return m.M.Run()
}

func TestPublisherAndReaderRideOutRestarts(t *testing.T) {
	t.Parallel()
	const count, size = 3000, 300
	mesh, ctx := meshtest.Start(t, 4), meshtest.Context(t)
	read := make(chan error)
	go func(address string) {
		next := 1
		read <- client.New(address, "").Subscribe(ctx, tidecast.Cursor{}, func(updates []tidecast.Update) error {
			for _, u := range updates {
				if u.Cursor.Seq != uint64(next) || !bytes.Equal(u.Body, meshtest.Body(next, size)) {
					return fmt.Errorf("wanted update %d, and got %d, %.16q", next, u.Cursor.Seq, u.Body)
				}
				if next++; next > count {
					return io.EOF
				}
			}
			return nil
		})
	}(mesh.Nodes[3].HTTP)

	unknown := 0
	err := client.New(mesh.Nodes[0].HTTP, "").Publish(ctx, client.Stream{
		Bodies: meshtest.Bodies(ctx, 1, count, size), Window: 500,
		Report: func(a client.Attempt) {
			if a.Verdict == tidecast.Unknown {
				unknown++
			}
			if a.Verdict != tidecast.Accepted {
				return
			}
			if a.Cursor.Seq != a.Counter {
				t.Errorf("update %d was accepted as %d", a.Counter, a.Cursor.Seq)
			}
			if victim, due := map[uint64]int{700: 0, 1800: 3}[a.Counter]; due {
				mesh.Nodes[victim].Stop()
				mesh.StartNode(victim)
			}
		},
	})
	if err != nil || unknown == 0 {
		t.Errorf("publishing ended with %v after %d unknown attempts", err, unknown)
	}
	if err := <-read; !errors.Is(err, io.EOF) {
		t.Error(err)
	}
}

func TestLastingRefusalsAreNotRetried(t *testing.T) {
	t.Parallel()
	mesh, ctx := meshtest.New(t, 2), meshtest.Context(t)
	tablet := mesh.Nodes[1]
	tablet.Token = "0123456789abcdef"
	mesh.StartNode(1)
	for token, want := range map[string]string{"": "token", tablet.Token: "post"} {
		// With no retry, the refusal must get through while the client is still sending.
		err := client.New(tablet.HTTP, token).Publish(ctx, client.Stream{Bodies: meshtest.Bodies(ctx, 1, 5000, 1024), Patience: -1})
		if _, ok := errors.AsType[*tidecast.PublishError](err); !ok || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want a refusal about the %s", err, want)
		}
	}
	if err := client.New(tablet.HTTP, tablet.Token).Subscribe(ctx, tidecast.Cursor{Site: [16]byte{1}, Seq: 1}, nil); !errors.Is(err, tidecast.ErrOtherSite) {
		t.Errorf("got %v", err)
	}
	tablet.Stop()
	if _, err := client.New(tablet.HTTP, tablet.Token).Status(ctx); !errors.Is(err, client.ErrUnreachable) {
		t.Errorf("got %v", err)
	}
}

func TestRevocationAndRosterReachTheMesh(t *testing.T) {
	t.Parallel()
	mesh, ctx := meshtest.Start(t, 4), meshtest.Context(t)
	member, authority, err := mesh.Office.Revoke("tablet-3")
	if err != nil {
		t.Fatal(err)
	}
	post := client.New(mesh.Nodes[0].HTTP, "")
	if err := errors.Join(post.Revoke(ctx, authority.Revoke(member.ID)), post.SetRoster(ctx, authority.SignedRoster())); err != nil {
		t.Fatal(err)
	}
	mesh.Nodes[3].Await("its links to go", func(s tidecast.Status) bool { return len(s.Links) == 0 })
	if identity, err := enrol.Load(mesh.Nodes[0].Config.Dir); err != nil || len(identity.Roster) != 3 {
		t.Errorf("the saved roster is wrong: %v", err)
	}
}

func TestAFrozenReaderHoldsNothingBackAndSkipsNothing(t *testing.T) {
	t.Parallel()
	const count, size = 120, 100_000 // more than the connection's buffers hold
	mesh, ctx := meshtest.Start(t, 3), meshtest.Context(t)
	post, tablet := client.New(mesh.Nodes[0].HTTP, ""), mesh.Nodes[1]
	publish := func(first, last int) error {
		return post.Publish(ctx, client.Stream{Bodies: meshtest.Bodies(ctx, first, last, size)})
	}
	if err := publish(1, 1); err != nil {
		t.Fatal(err)
	}
	next := 1
	err := client.New(tablet.HTTP, "").Subscribe(ctx, tidecast.Cursor{}, func(updates []tidecast.Update) error {
		if next == 1 { // acceptance needs this reader's node, which must go on while its reader does not
			if err := publish(2, count); err != nil {
				return err
			}
			status := tablet.Await("every update", func(s tidecast.Status) bool { return s.Delivered == count })
			if status.Counters.BytesRead >= count*size {
				t.Error("the node read ahead for a frozen reader")
			}
		}
		for _, u := range updates {
			if !bytes.Equal(u.Body, meshtest.Body(next, size)) {
				return fmt.Errorf("wanted update %d, and got %.16q", next, u.Body)
			}
			if next++; next > count {
				return io.EOF
			}
		}
		return nil
	})
	if !errors.Is(err, io.EOF) {
		t.Error(err)
	}
}

func TestANodeThatDiesBeforeItsFirstAnswerIsNoticed(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		connection, err := listener.Accept()
		if _ = listener.Close(); err == nil {
			_, _ = bufio.NewReader(connection).ReadString('$')
			_ = connection.Close()
		}
	}()
	bodies := make(chan []byte, 1)
	bodies <- []byte("$")
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second) // sooner than the client's own watchdog
	defer cancel()
	err = client.New(listener.Addr().String(), "").Publish(ctx, client.Stream{Bodies: bodies, Patience: -1})
	if setback, ok := errors.AsType[*tidecast.PublishError](err); !ok || setback.Verdict != tidecast.Unknown {
		t.Errorf("got %v", err)
	}
}

func TestAFrozenNodeIsNoticed(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	frozen, err := net.Listen("tcp", "127.0.0.1:0") // the system takes connections for it
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = frozen.Close() }()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Second) // sooner than the longest silence
	defer cancel()
	node, noticed := client.New(frozen.Addr().String(), ""), make(chan error, 1)
	reading, stopReading := context.WithCancel(ctx)
	node.Trouble = func(error) { stopReading() }
	go func() { noticed <- node.Subscribe(reading, tidecast.Cursor{}, nil) }()
	err = node.Publish(ctx, client.Stream{Bodies: meshtest.Bodies(ctx, 1, 1, 8), Patience: time.Second})
	if setback, ok := errors.AsType[*tidecast.PublishError](err); !ok || setback.Verdict != tidecast.Unknown || !strings.Contains(setback.Reason, "silent") {
		t.Errorf("got %v", err)
	}
	if err := <-noticed; !errors.Is(err, context.Canceled) {
		t.Errorf("the reader was told nothing: %v", err)
	}
}

func TestAPostThatCannotAnswerYetIsNotTakenForFrozen(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	post := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body) // a stream ends only when its client hangs up
		_, _ = io.WriteString(w, `{"reason": "the post's disk is full"}`)
	}))
	defer post.Close()
	ctx := meshtest.Context(t)
	err := client.New(post.Listener.Addr().String(), "").Publish(ctx, client.Stream{Bodies: meshtest.Bodies(ctx, 1, 1, 8), Patience: time.Second})
	if err == nil || err.Error() != "not known whether accepted: the post's disk is full" {
		t.Errorf("got %v", err)
	}
}

func TestAReaderOfTheLatestMissesNothingInABreakBeforeItsFirstUpdate(t *testing.T) {
	t.Parallel()
	mesh, ctx := meshtest.Start(t, 4), meshtest.Context(t)
	post, tablet := mesh.Nodes[0], mesh.Nodes[3]
	reader := client.New(tablet.HTTP, "")
	reader.Trouble = func(err error) {
		if err == nil {
			return
		}
		reader.Trouble = nil
		if _, err := post.Publish(ctx, "", []byte("in the break")); err != nil {
			t.Error(err)
		}
		mesh.StartNode(3)
		tablet.Await("the update", func(s tidecast.Status) bool { return s.Delivered == 1 })
	}
	reader.Placed = func(tidecast.Cursor) error { tablet.Stop(); return nil }
	err := reader.Subscribe(ctx, tidecast.Latest, func(updates []tidecast.Update) error { return errors.New(string(updates[0].Body)) })
	if err.Error() != "in the break" {
		t.Error(err)
	}
}
