package livemap

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/host/sleep"
	"tidecast/internal/testkit/browsertest"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func TestALockedMapDrawsAStickThatComesLateAndNamesBadFiles(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	stick := filepath.Join(t.TempDir(), "photos.pmtiles")
	address, _ := startWith(t, Config{Node: newFakeNodeWith(t, lockToken), Token: lockToken, Lock: true, State: holding(t, ""), BaseMap: stick}, "127.0.0.1:0")
	tab := browsertest.Open(t, link(address, "", pageKey(lockToken)))
	tab.Await("Features: 1. Live.", "The base map cannot be read", "photos.pmtiles")
	if err := os.Rename(fileWith(t, "new", rasterArchive(`<a href="/x">© Pilots</a>`+markup+"&lt;b&gt;")), stick); err != nil {
		t.Fatal(err)
	}
	tab.Await("© Pilots<b>")
	tab.Until(`document.querySelector("img.leaflet-tile-loaded")?.naturalWidth === 256 && !document.querySelector("#run, .leaflet-control-attribution *")`)
	tab.Value(`document.querySelector("[data-opens=base]").click()`)
	country := vectorArchive("")
	for _, c := range [][2]string{{"SQLite format 3\x00" + string(country), "is an MBTiles file"}, {"PMT", "not a PMTiles file"}, {string(country[:20_000]), "is cut short"}} {
		tab.Pick("#base-file", fileWith(t, "bad.pmtiles", []byte(c[0])))
		tab.Await(c[1])
	}
	tab.Pick("#base-file", fileWith(t, "country.pmtiles", country))
	tab.Until(hasRiver + ` && !document.querySelector("img.leaflet-tile")`)
}

func TestACallForHelpStaysAboveUnitsThatMoveOverIt(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	node := newFakeNode(t)
	node.publish(urgently+unit("call", "Three on a roof", 5, 51), unit("boat", "Boat", 5.001, 51))
	tab := showMap(t, node.address)
	tab.Await("Features: 2.")
	withModules(tab)
	node.publish(unit("boat", "Boat", 5, 51), unit("buoy", "Buoy", 5, 51))
	tab.Until(`(([x, y]) => [...document.querySelectorAll(".leaflet-pane > canvas")]
		.filter(c => (box => c.getContext("2d").getImageData(x - box.x, y - box.y, 1, 1).data[3] === 255)(c.getBoundingClientRect()))
		.sort((a, b) => b.parentNode.style.zIndex - a.parentNode.style.zIndex).map(c => c.parentNode.className.split("-")[2]).join())
		(` + screenPlace("call") + `) === "calls,units,places"`)
	tab.Until(`document.querySelector(".label.call")?.innerText === "Three on a roof"`)
}

func TestThePostsBaseMapIsDrawnReplacedAndKept(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, state := meshtest.StartUncompressed(t, 3), holding(t, "") // raced on a busy machine, its megabyte is slow to compress
	address, _ := start(t, mesh.Nodes[1].HTTP, state, "127.0.0.1:0")
	tab := browsertest.Open(t, "http://"+address)
	for i, content := range [][]byte{rasterArchive("Edition 0"), vectorArchive("Edition 1")} {
		file, err := mesh.Nodes[0].PutFile(meshtest.Context(t), tidecast.Upload{Name: "Ahr #2 50%?.PMTiles", Content: bytes.NewReader(content)})
		if err != nil {
			t.Fatal(err)
		}
		tab.Await(fmt.Sprint("Edition ", i))
		for ctx := meshtest.Context(t); (keptMap{folder: state + keptSuffix}).held().Version != file.SHA256; {
			if !sleep.For(ctx, 10*time.Millisecond) {
				t.Fatal("no copy was kept")
			}
		}
	}
	mesh.Nodes[1].Stop()
	tab.Visit("about:blank")
	tab.Visit("http://" + address)
	tab.Await("The node is not answering", "Edition 1")
	tab.Until(hasRiver)
}

func TestTheOldBaseMapStaysUntilTheNewOneHasCome(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	state, fresh, come := holding(t, ""), rasterArchive("Edition 1"), make(chan struct{})
	files := http.NewServeMux()
	files.Handle("/", &fakeNode{})
	files.HandleFunc("/v1/files", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"files":[{"name":"a.pmtiles","size":%d,"sha256":"new"}]}`, len(fresh))
	})
	files.HandleFunc("/v1/files/a.pmtiles", func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-come:
			w.Header().Set("ETag", `"new"`)
			w.Header().Set(apiwire.FileHeader, fmt.Sprintf(`{"size":%d,"sha256":"new"}`, len(fresh)))
			http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(fresh))
		case <-r.Context().Done():
		}
	})
	slow := httptest.NewServer(files)
	t.Cleanup(slow.Close)
	first := showMap(t, slow.Listener.Addr().String()) // which has none yet
	first.Await("a.pmtiles is on its way")
	if err := os.Rename(filepath.Dir(fileWith(t, "old", rasterArchive("Edition 0"))), state+keptSuffix); err != nil {
		t.Fatal(err)
	}
	address, _ := start(t, slow.Listener.Addr().String(), state, "127.0.0.1:0")
	tab := browsertest.Open(t, "http://"+address)
	tab.Await("Edition 0", "a.pmtiles is on its way")
	close(come)
	tab.Await("Edition 1")
	first.Until(`document.querySelector("img.leaflet-tile-loaded") && document.querySelector("#no-base").hidden`)
}

func TestADamagedFileFromAStickIsTakenOnlyByATabletThatHasNoBaseMap(t *testing.T) {
	b, damaged := newBaseMaps(node{}, Config{State: filepath.Join(t.TempDir(), "map.json")}), withSecondLastTileZeroed(rasterArchive(""))
	for i, c := range []struct {
		file []byte
		want int
	}{{damaged, http.StatusOK}, {rasterArchive(""), http.StatusOK}, {damaged, http.StatusBadRequest}} {
		answer := httptest.NewRecorder()
		if b.copy(answer, httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/base/copied", bytes.NewReader(c.file))); answer.Code != c.want {
			t.Errorf("copy %d got %d: %s", i, answer.Code, answer.Body)
		}
	}
	if !bytes.Equal(contentsOf(t, b.copied), rasterArchive("")) {
		t.Error("the good one is gone")
	}
}
