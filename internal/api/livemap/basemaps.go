package livemap

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/dustin/go-humanize"

	"tidecast"
	"tidecast/internal/api/livemap/pmtiles"
	"tidecast/internal/base/vfs"
)

const (
	baseMapSuffix  = ".pmtiles"
	draftSuffix    = ".new"
	baseMapOpening = pmtiles.Opening
	// spareBytes of the disk are left to the node.
	spareBytes = 256 << 20
)

// baseMaps serves PMTiles files by ranges. The page reads their tiles.
type baseMaps struct {
	node node
	// named is the operator's file, which may be on a stick that comes and goes. copied is where the page may put one.
	named, copied string
	copying       sync.Mutex
	kept          keptMap
}

func newBaseMaps(n node, config Config) *baseMaps {
	return &baseMaps{node: n, named: config.BaseMap, copied: config.State + baseMapSuffix, kept: keptMap{config.State + keptSuffix, make(chan baseMap, 1), new(sync.Map)}}
}

// baseMap is one that the page may choose.
type baseMap struct {
	Name string `json:"name"`
	Path string `json:"path"`
	Size int64  `json:"size"`
	// Version is its ETag, without the quotes.
	Version string `json:"version"`
}

func (b *baseMaps) mount(mux *http.ServeMux) {
	mux.HandleFunc("GET /base", b.list)
	mux.HandleFunc("PUT /base/copied", b.copy)
	mux.HandleFunc("GET /base/copied", func(w http.ResponseWriter, r *http.Request) { serveRanges(w, r, b.copied, "") })
	mux.HandleFunc("GET /base/named", func(w http.ResponseWriter, r *http.Request) { serveRanges(w, r, b.named, "") })
	mux.HandleFunc("GET /base/files/{name}", b.servePosts)
}

func (b *baseMaps) servePosts(w http.ResponseWriter, r *http.Request) {
	switch name, version := r.PathValue("name"), strings.Trim(r.Header.Get("If-Match"), `"`); {
	case !isBaseMap(name) || !isKey(version): // the page's key opens no other file
		http.NotFound(w, r)
	case version == b.kept.held().Version:
		serveRanges(w, r, b.kept.path(version), version)
	default:
		b.node.relay(w, r, "/v1/files/"+name)
	}
}

func isBaseMap(name string) bool { return strings.EqualFold(filepath.Ext(name), baseMapSuffix) }

func versionOf(file os.FileInfo) string {
	return fmt.Sprint(file.Size(), "-", file.ModTime().UnixNano())
}

// list has those on this tablet first, since they cost the radio nothing, and then the post's, the newest first.
func (b *baseMaps) list(w http.ResponseWriter, r *http.Request) {
	answer := struct {
		Maps    []baseMap `json:"maps"`
		Trouble string    `json:"trouble,omitzero"`
		// Partial says that the node did not list its files, and none is kept.
		Partial bool `json:"partial,omitzero"`
		// Kept is to be shown until the one that the page wants has taken its place. It wants only one that it can draw.
		Kept baseMap `json:"kept,omitzero"`
		// Damaged says, by version, why one that it wanted has not.
		Damaged map[string]any `json:"damaged"`
	}{Maps: []baseMap{}, Damaged: map[string]any{}, Kept: b.kept.held()}
	if file, err := os.Stat(b.named); err == nil && file.Mode().IsRegular() {
		answer.Maps = append(answer.Maps, baseMap{file.Name(), "named", file.Size(), versionOf(file)})
	} else if b.named != "" {
		answer.Trouble = cmp.Or(err, fmt.Errorf("%s is not a file", b.named)).Error()
	}
	if file, err := os.Stat(b.copied); err == nil {
		answer.Maps = append(answer.Maps, baseMap{"The copy on this tablet", "copied", file.Size(), versionOf(file)})
	}
	asking, cancel := context.WithTimeout(r.Context(), frozenAfter)
	defer cancel()
	files, err := b.node.Files(asking)
	answer.Partial = err != nil
	slices.SortFunc(files, func(x, y tidecast.File) int { return cmp.Compare(y.Cursor.Seq, x.Cursor.Seq) })
	for _, f := range files {
		if isBaseMap(f.Name) {
			answer.Maps = append(answer.Maps, baseMap{f.Name, "files/" + f.Name, f.Size, f.SHA256})
			if why, isDamaged := b.kept.damaged.Load(f.SHA256); isDamaged && answer.Kept.Version != "" {
				answer.Damaged[f.SHA256] = why
			} else if f.SHA256 == r.FormValue("want") {
				b.kept.want(f.Name, f.SHA256)
			}
		}
	}
	hasNone := !slices.ContainsFunc(files, func(f tidecast.File) bool { return isBaseMap(f.Name) })
	if kept := answer.Kept; kept.Version != "" && (answer.Partial || hasNone && (len(files) > 0 && files[0].Partial || !b.node.isCurrent(r.Context()))) {
		answer.Maps, answer.Partial = append(answer.Maps, kept), false
	} else if hasNone {
		_ = b.kept.drop(kept.Version) // the next list tries again
	}
	reply(w, answer)
}

func serveRanges(w http.ResponseWriter, r *http.Request, name, version string) {
	file, err := os.Open(name)
	if err != nil {
		http.Error(w, err.Error(), http.StatusNotFound)
		return
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		http.Error(w, err.Error(), http.StatusNotFound)
		return
	}
	w.Header().Set("ETag", strconv.Quote(cmp.Or(version, versionOf(info))))
	w.Header().Set("Content-Type", "application/octet-stream")
	http.ServeContent(w, r, "", info.ModTime(), file)
}

// copy takes a file that the crew has picked, as from a stick, which the browser can read though this program may not.
func (b *baseMaps) copy(w http.ResponseWriter, r *http.Request) {
	b.copying.Lock()
	defer b.copying.Unlock()
	body := bufio.NewReader(r.Body)
	opening, _ := body.Peek(len(baseMapOpening)) // a short one does not match
	if string(opening) != baseMapOpening || r.ContentLength < 0 {
		http.Error(w, "it is not a PMTiles file of version 3, with a known length", http.StatusBadRequest)
	} else if err := checkRoom(filepath.Dir(b.copied), r.ContentLength); err != nil {
		http.Error(w, err.Error(), http.StatusInsufficientStorage)
	} else if err := replaceFile(b.copied, body, b.hasAny()); errors.Is(err, pmtiles.ErrDamaged) {
		http.Error(w, err.Error(), http.StatusBadRequest)
	} else if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}

func (b *baseMaps) hasAny() bool {
	_, named := os.Stat(b.named)
	_, copied := os.Stat(b.copied)
	return named == nil || copied == nil || b.kept.held().Version != ""
}

// removeDrafts frees the room of copies that an earlier run did not finish.
func (b *baseMaps) removeDrafts() {
	_ = os.Remove(b.copied + draftSuffix) // there is seldom one
	kept, _ := os.ReadDir(b.kept.folder)
	for _, file := range kept {
		if strings.HasSuffix(file.Name(), draftSuffix) {
			_ = b.kept.drop(file.Name())
		}
	}
}

func checkRoom(folder string, bytes int64) error {
	if free, size := vfs.Space(folder); size > 0 && bytes > free-spareBytes {
		return fmt.Errorf("it has %s, and this tablet has room for %s", humanize.Bytes(uint64(bytes)), humanize.Bytes(uint64(max(free-spareBytes, 0))))
	}
	return nil
}

// replaceFile takes a damaged base map only if that displaces no other, since most of a map is better than none.
func replaceFile(name string, content io.Reader, displacesAnother bool) error {
	file, err := os.Create(name + draftSuffix)
	if err != nil {
		return err
	}
	size, err := io.Copy(file, content)
	if err == nil && displacesAnother {
		err = pmtiles.Check(file, size)
	}
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), name)
}
