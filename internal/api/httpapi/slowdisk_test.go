package httpapi_test

import (
	"errors"
	"io"
	"net/http"
	"regexp"
	"runtime/debug"
	"sync"
	"testing"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/base/vfs"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

var holdsTheLoop = regexp.MustCompile(`node\.\(\*Node\)\.(look|turn)\(`)

// stalledDisk finishes no read while it is locked. It says when one of those has stalled the node's loop.
type stalledDisk struct {
	vfs.FS
	sync.RWMutex
	stalled chan struct{}
}

type stalledFile struct {
	vfs.File
	disk *stalledDisk
}

func (d *stalledDisk) Open(name string, create bool) (vfs.File, error) {
	file, err := d.FS.Open(name, create)
	return stalledFile{file, d}, err
}

func (f stalledFile) ReadAt(into []byte, offset int64) (int, error) {
	if !f.disk.TryRLock() {
		if holdsTheLoop.Match(debug.Stack()) {
			select {
			case f.disk.stalled <- struct{}{}:
			default:
			}
		}
		f.disk.RLock()
	}
	defer f.disk.RUnlock()
	return f.File.ReadAt(into, offset)
}

func TestHeadersAndRefusalsDoNotWaitForTheDisk(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, disk := meshtest.New(t, 3), &stalledDisk{stalled: make(chan struct{}, 1)}
	tablet := mesh.Nodes[2]
	mesh.Nodes[0].Config.NoCompression = true
	tablet.Config.Emulation.Disk = func(folder vfs.FS) vfs.FS {
		disk.FS = folder
		return disk
	}
	for i := range mesh.Nodes {
		mesh.StartNode(i)
	}
	mesh.Nodes[0].Await("its links", func(s tidecast.Status) bool { return s.Accepting })
	ctx := meshtest.Context(t)
	if err := mesh.Nodes[0].PublishStream(ctx, tidecast.Stream{Bodies: meshtest.Bodies(ctx, 1, 1000, 1024), Report: func(tidecast.Attempt) {}}); err != nil {
		t.Fatal(err)
	}
	tablet.Stop() // so that it has nothing in memory
	mesh.StartNode(2)
	tablet.Await("the updates", func(s tidecast.Status) bool { return s.Delivered == 1000 })
	foreign, _ := tablet.Newest()
	foreign.Site[0]++

	// headers returns once they have come, with the disk stalled until then.
	headers := func(query string, wait func()) *http.Response {
		select {
		case <-disk.stalled: // of an earlier stall
		default:
		}
		disk.Lock()
		defer disk.Unlock()
		wait()
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+tablet.HTTP+"/v1/updates?format=framed3&"+query, nil)
		request.Header.Set(apiwire.NoticesHeader, "true")
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		return response
	}
	stallLoop := func(seq uint64) func() {
		return func() {
			go func() { _, _ = tablet.Peek(tidecast.Cursor{Seq: seq}) }()
			<-disk.stalled
		}
	}
	response := headers("count=1", func() {})
	if body, err := io.ReadAll(response.Body); response.Body.Close() != nil || err != nil || len(body) < 1024 {
		t.Errorf("after the headers came %d bytes: %v", len(body), err)
	}

	response = headers("after="+foreign.String(), stallLoop(400))
	if _, err := apiwire.NewDeliveryReader(response.Body).Next(); !errors.Is(err, tidecast.ErrOtherSite) {
		t.Errorf("a refusal that came too late for the headers gave %v, and not the reason", err)
	}
	if _, err := io.ReadAll(response.Body); response.Body.Close() != nil || err == nil {
		t.Errorf("it gave %s, and a whole answer", response.Status)
	}
}
