package android

import (
	"net"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"tidecast/internal/testkit/longtest"
)

func newEnrolledTablet(t *testing.T) *tablet {
	longtest.Only(t)
	a := newTablet(t, t.TempDir())
	run(t, "", "go", "build", "-ldflags=-w", "-o", filepath.Join(a.libraries, "libtidecastmap.so"), "tidecast/cmd/tidecast-map")
	a.offerKey(read(t, newSite(t, "boat", "relay"), "boat", "identity.key"))
	return a
}

// startAlone returns the map's address and key, once the node and the map both answer.
func (a *tablet) startAlone() (page, key string) {
	a.start("--no-discovery", "--listen", "127.0.0.1:0")
	link, err := url.Parse(a.shows("link", "#key=").Get("link"))
	must(a.T, err)
	a.shows("status", "command post")
	return link.Host, strings.TrimPrefix(link.Fragment, "key=")
}

func TestAnAppThatHasThePortsGetsNothingAndStopsNothing(t *testing.T) {
	a := newEnrolledTablet(t)
	for _, address := range []string{a.api, a.page} {
		taken, err := net.Listen("tcp", address)
		must(t, err)
		t.Cleanup(func() { _ = taken.Close() })
		go func() {
			_ = http.Serve(taken, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				t.Errorf("the other app was sent %s with %q", r.URL, r.Header.Get("Authorization"))
			}))
		}()
	}
	page, key := a.startAlone()
	if status, _ := ask(http.MethodGet, page+"/changes", key, ""); status != http.StatusOK {
		t.Errorf("the map answers %d", status)
	}
}

func TestAPortIsNeverFreeWhileItsKeyIsGood(t *testing.T) {
	a := newEnrolledTablet(t)
	_, oldKey := a.startAlone()
	for _, victim := range [][3]string{{"node", "The node stopped", a.api}, {"--lock", "The map stopped", a.page}} {
		a.kill(victim[0])
		a.shows("status", victim[1])
		if taken, err := net.Listen("tcp", victim[2]); err == nil {
			t.Errorf("%s, and another app took its port: %v", victim[1], taken.Close())
		}
	}
	must(t, a.shell.Process.Kill())
	await(t, "the programs to end with the app", func() bool { return len(a.processes("")) == 0 })
	a.mu.Lock()
	a.views = nil
	a.mu.Unlock()
	page, _ := a.startAlone()
	if status, _ := ask(http.MethodGet, page+"/changes", oldKey, ""); status != http.StatusUnauthorized {
		t.Errorf("the key that an open page went on sending while the app was stopped gets %d", status)
	}
}
