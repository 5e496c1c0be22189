package android

import (
	"archive/zip"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"software.sslmate.com/src/go-pkcs12"

	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/porttest"
)

const order = "Räumt den Deich & go 100% north + east = 避難 🚨"

func TestAShiftUnderTheShellsCore(t *testing.T) {
	longtest.Only(t)
	a := newTabletOnJVM(t)
	run(t, "", "go", "build", "-ldflags=-w", "-o", filepath.Join(a.libraries, "libtidecastmap.so"), "tidecast/cmd/tidecast-map")
	post := porttest.Reserve(t)
	a.set("peers", post)
	a.workAShift(post, "127.0.0.1:0", "--no-discovery")
}

// workAShift gives every node the flags, the post its address, and the rest theirs.
func (a *tablet) workAShift(postAddress, address string, flags ...string) {
	site, post := newSite(a.T, "Bööt 7", "relay"), porttest.Reserve(a.T)
	for name, own := range map[string][]string{"post": {"--http", post, "--listen", postAddress}, "relay": {"--listen", address, "--http", "127.0.0.1:0", "--peer", strings.Replace(postAddress, "0.0.0.0", "127.0.0.1", 1)}} {
		node := exec.Command(program, append(append([]string{"node", filepath.Join(site, name)}, flags...), own...)...)
		node.Stderr = a.Output()
		must(a.T, node.Start())
		a.Cleanup(func() { _, _ = node.Process.Kill(), node.Wait() })
	}
	a.start(append(flags, "--listen", address)...)
	a.shows("status", "not enrolled")
	a.offerKey(read(a.T, site, "bööt-7", "identity.key"))
	a.shows("name", "Bööt 7")
	a.shows("link", "#key=")
	a.shows("status", "In touch")
	a.keepsOtherAppsOut()

	await(a.T, "the post to have the position", func() bool {
		fmt.Fprintln(a.fixes, "lat=51.8125&lon=-0.000125&accuracy_m=8.5") // Java writes this longitude with an exponent
		return strings.Contains(run(a.T, "", program, "state", "crews/", "--node", post), "-0.000125,51.8125")
	})

	number := strings.TrimSpace(run(a.T, "", program, "publish", "--node", post, "--urgent", order))
	if view := a.shows("ringing", "1"); view.Get("order") != order {
		a.Errorf("it rings for %q", view.Get("order"))
	}
	a.outlivesEachProgram()
	_, key, _ := strings.Cut(a.shows("link", "#key=").Get("link"), "#key=")
	a.shows("ringing", "1")
	a.acknowledge(key)
	a.shows("ringing", "0")
	await(a.T, "the post to have the answer", func() bool {
		var roll struct{ Acknowledged []any }
		must(a.T, json.Unmarshal([]byte(run(a.T, "", program, "order", "status", number, "--json", "--node", post)), &roll))
		return strings.Contains(fmt.Sprint(roll.Acknowledged), "Bööt 7")
	})

	a.set("atak", "true")
	asATAK := a.importPackage(a.shows("atak_package", ".zip").Get("atak_package"))
	run(a.T, "", program, "publish", "--node", post, `{"type":"Feature","id":1,"properties":{"name":"For ATAK"},"geometry":{"type":"Point","coordinates":[5,51]}}`)
	await(a.T, "ATAK to be served", func() bool { return strings.Contains(a.readAsATAK(asATAK), "For ATAK") })

	// Android ends an app with no warning, and the next one needs the same ports.
	must(a.T, a.shell.Process.Kill())
	await(a.T, "the programs to end with the app", func() bool { return len(a.processes("")) == 0 })
	a.mu.Lock()
	a.views = nil
	a.mu.Unlock()
	a.start(flags...)
	a.shows("atak", "true")
	a.shows("status", "In touch")
	must(a.T, a.fixes.Close())
	await(a.T, "the programs to end with the service", func() bool { return len(a.processes("")) == 0 })
}

func (a *tablet) keepsOtherAppsOut() {
	for _, address := range []string{a.api + "/v1/status", a.page + "/changes"} {
		if status, _ := ask(http.MethodGet, address, "", ""); status != http.StatusUnauthorized {
			a.Errorf("%s gave another app %d", address, status)
		}
	}
	if len(a.processes("cot-out")) > 0 {
		a.Error("ATAK's port is open, though nobody asked")
	}
}

func (a *tablet) outlivesEachProgram() {
	victims := [][2]string{{"node", "The node stopped"}, {"--lock", "The map stopped"}}
	if a.java != nil {
		victims = append(victims, [2]string{"android", "tidecast stopped"})
	}
	for _, victim := range victims {
		a.kill(victim[0])
		if view := a.shows("status", victim[1]); view.Get("ringing") != "1" {
			a.Errorf("the order fell silent: %v", view)
		}
		await(a.T, "both programs to answer", func() bool {
			node, _ := ask(http.MethodGet, a.api+"/v1/status", "", "")
			page, _ := ask(http.MethodGet, a.page, "", "")
			return node != 0 && page != 0
		})
	}
	if a.java != nil {
		a.shows("status", "Starting.")
	}
}

func (a *tablet) acknowledge(key string) {
	var changes struct{ Alerts []struct{ Key string } }
	await(a.T, "the page to have the order", func() bool {
		_, text := ask(http.MethodGet, a.page+"/changes", key, "")
		return json.Unmarshal([]byte(text), &changes) == nil && len(changes.Alerts) == 1
	})
	seen, _ := json.Marshal(map[string]string{changes.Alerts[0].Key: order})
	ask(http.MethodPost, a.page+"/dismiss", key, string(seen))
}

func (a *tablet) importPackage(file string) *tls.Config {
	packed := read(a.T, file)
	archive, err := zip.NewReader(strings.NewReader(packed), int64(len(packed)))
	must(a.T, err)
	store, err := fs.ReadFile(archive, "tidecast-client.p12")
	must(a.T, err)
	key, own, issuers, err := pkcs12.DecodeChain(store, "atakatak")
	must(a.T, err)
	trusted := x509.NewCertPool()
	trusted.AddCert(issuers[0])
	return &tls.Config{RootCAs: trusted, Certificates: []tls.Certificate{{Certificate: [][]byte{own.Raw}, PrivateKey: key}}}
}

func (a *tablet) readAsATAK(config *tls.Config) string {
	connection, err := tls.Dial("tcp", a.atak, config)
	if err != nil {
		return ""
	}
	defer func() { _ = connection.Close() }()
	must(a.T, connection.SetDeadline(time.Now().Add(2*time.Second)))
	events, _ := io.ReadAll(connection)
	return string(events)
}
