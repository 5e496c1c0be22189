package bridge

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidecast/internal/api/client"
	"tidecast/internal/testkit/meshtest"
)

func TestADamagedSpoolIsSetAsideAndAnUnusableFolderIsNamed(t *testing.T) {
	var told string
	b := &Bridge{StateDir: t.TempDir(), Notice: func(text string) { told = text }}
	path := filepath.Join(b.StateDir, "s.db")
	if err := os.WriteFile(path, bytes.Repeat([]byte("rot"), 20_000), 0o600); err != nil {
		t.Fatal(err)
	}
	s, err := b.openSpool("s")
	if err != nil || !strings.Contains(told, "s.db.damaged") || s.db.Close() != nil {
		t.Errorf("%v; it said %q", err, told)
	}
	b.StateDir = path
	if _, err := b.openSpool("s"); err == nil || !strings.Contains(err.Error(), "--state") {
		t.Error(err)
	}
}

// The spool is a copy from before the post took another update under the same name.
func TestAnOfferThatThePostRefusesForItsNameGoesUnderANewOne(t *testing.T) {
	mesh := meshtest.Start(t, 3)
	b := &Bridge{Node: client.New(mesh.Nodes[0].HTTP, ""), StateDir: t.TempDir(), Notice: func(string) {}}
	for i, body := range []string{"first", "second"} {
		s, err := b.openSpool("s")
		if err != nil {
			t.Fatal(err)
		}
		s.found = []*message{{id: 1, Body: []byte(body), Offer: offer{Publisher: "reused", Counter: 1}}}
		o := b.newOutbox(s)
		stopSaving := inBackground(t.Context(), o.keepSaving)
		stopSending := inBackground(t.Context(), func(ctx context.Context) { o.sendLanes(ctx, b.Node) })
		awaitUpdate(mesh.Nodes[2], i+1)
		stopSending()
		stopSaving()
		if err := o.close(); err != nil {
			t.Fatal(err)
		}
	}
}

func mustOpenSpool(t *testing.T, b *Bridge, name string, saved ...*message) *spool {
	s, err := b.openSpool(name)
	for i, m := range saved {
		err = errors.Join(err, s.save(map[uint64]*message{uint64(i + 1): m}))
	}
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// acceptAll plays a post that takes whatever is waiting.
func acceptAll(o *outbox) {
	for m := o.queue.next(time.Now(), 0); m != nil; m = o.queue.next(time.Now(), 0) {
		o.finish(o.queue.accept(0, 0))
	}
}

func TestWhileTheSpoolCannotBeWrittenWhatIsAcceptedIsForgotten(t *testing.T) {
	b := &Bridge{StateDir: t.TempDir(), Notice: func(string) {}}
	o := b.newOutbox(mustOpenSpool(t, b, "s"))
	_ = o.spool.db.Close() // so that each write fails
	for range 100 {
		o.add(&message{Body: []byte("reading")})
		if o.write() == nil {
			t.Fatal("a closed spool was written")
		}
		acceptAll(o)
	}
	if err := o.write(); err != nil || len(o.unsaved) > 0 {
		t.Errorf("%d messages are remembered; %v", len(o.unsaved), err)
	}
}

func TestEventsThatCannotBeMovedToTheSitesSpoolAreNotSentFromBoth(t *testing.T) {
	b := &Bridge{StateDir: t.TempDir(), Notice: func(string) {}}
	first, full := mustOpenSpool(t, b, "first"), mustOpenSpool(t, b, "full")
	_ = full.db.Close() // so that each write fails
	o := b.newOutbox(first)
	o.add(&message{Body: []byte("event")})
	if o.write() != nil || o.moveTo(full) == nil {
		t.Fatal("the first write should pass, and the second fail")
	}
	if _, err := b.openSpool("first"); !errors.Is(err, errSpoolInUse) {
		t.Errorf("the only saved copy is not held back: %v", err)
	}
	acceptAll(o)
	err := o.write()
	if _, left := os.Stat(first.path); err != nil || left == nil {
		t.Errorf("the event is still saved after it was sent; %v", err)
	}
}

// Another bridge had begun to send this starting spool when it was stopped.
func TestOffersInAStartingSpoolAreSent(t *testing.T) {
	mesh := meshtest.Start(t, 3)
	b := &Bridge{Node: client.New(mesh.Nodes[0].HTTP, ""), StateDir: t.TempDir(), Notice: func(string) {}}
	s := mustOpenSpool(t, b, startingSpool+"-1", &message{Body: []byte("offered"), Offer: offer{Publisher: "begun", Counter: 1}}, &message{Body: []byte("waiting")})
	port, err := Listen("127.0.0.1:0", nil)
	if err = errors.Join(err, s.db.Close()); err != nil {
		t.Fatal(err)
	}
	defer inBackground(t.Context(), func(ctx context.Context) { _ = b.FromCoT(ctx, []*Port{port}) })()
	awaitUpdate(mesh.Nodes[2], 2)
}
