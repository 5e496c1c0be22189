package cluster

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"maps"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/protocol/files"
)

// putFile is `tidecast file put` for one of the scenario's files, until it is accepted or the load ends.
func (p *publisher) putFile(ctx context.Context, entry int) {
	ctx, cancel := context.WithDeadline(ctx, p.zero.Add(p.Scenario.Duration))
	defer cancel()
	file := p.Scenario.Files[entry]
	if p.past.filesPut[entry] || !p.sleepUntil(ctx, file.At) {
		return
	}
	content, _ := io.ReadAll(p.Scenario.FileContent(entry)) // never fails
	oneAttempt := client.Upload{Name: file.Name, Content: bytes.NewReader(content), Size: int64(file.Bytes), Key: strconv.Itoa(entry), Patience: time.Nanosecond}
	for ; ctx.Err() == nil; p.sleepUntil(ctx, p.now()+retryEvery) {
		node, l := p.current()
		if claim := p.claimOf(ctx, node); l == nil || claim == nil || !claim.Accepting {
			continue
		}
		for range files.AllParts(oneAttempt.Size) {
			p.recorder.File(record.File{At: p.now(), Node: node, Entry: entry, Step: record.FilePart, Hash: record.HiddenPart})
		}
		if put, err := (client.Nodes{l.client}).PutFile(ctx, oneAttempt); err == nil {
			p.recorder.File(record.File{At: p.now(), Node: node, Entry: entry, Step: record.FileAccepted, Term: record.Term(put.Cursor.Term), Seq: put.Cursor.Seq})
			return
		}
	}
}

// manifests knows the scenario's files by subject and hash. The post writes their manifests, so those are first seen in the stream.
type manifests struct {
	entries map[[2]string]int
	seen    sync.Map // their places
}

func newManifests(s *scenario.Scenario) *manifests {
	m := &manifests{entries: map[[2]string]int{}}
	for entry, file := range s.Files {
		sum := sha256.New()
		_, _ = io.Copy(sum, s.FileContent(entry)) // never fails
		m.entries[[2]string{files.Prefix + file.Name, hex.EncodeToString(sum.Sum(nil))}] = entry
	}
	return m
}

// getter reads to its end the newest version of each file that its node's reader has come to.
type getter struct {
	*member
	mu     sync.Mutex
	wanted map[string]uint64 // by name, the number of that version
}

// hear records no manifest of a file that nobody put, so the checker finds it.
func (g *getter) hear(u tidecast.Update) {
	name, isFile := strings.CutPrefix(u.Subject, files.Prefix)
	if !isFile {
		return
	}
	manifest, _ := files.ParseManifest(u.Body) // a malformed one has no hash
	entry, wasPut := g.manifests.entries[[2]string{u.Subject, manifest.SHA256}]
	if _, seen := g.manifests.seen.LoadOrStore(u.Place(), true); wasPut && !seen {
		g.recorder.File(record.File{At: g.Scenario.Files[entry].At, Node: g.node, Entry: entry, Step: record.FileManifest, Bytes: len(u.Body), Hash: record.Hash(u.Body)})
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.wanted[name] = u.Cursor.Seq
	if u.Recovered { // a version with a lower number may be the newer
		g.wanted[name] = 0
	}
}

func (g *getter) unread() map[string]uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return maps.Clone(g.wanted)
}

// getAll leaves out of the records a read whose version is replaced, or whose node is stopped. It starts again.
func (g *getter) getAll(run context.Context, l *life) {
	for name, seq := range g.unread() {
		file, err := l.client.OpenFile(l.ctx, name)
		if err != nil || file.Cursor.Seq < seq {
			continue
		}
		row, sum := record.File{At: g.now(), Node: g.node, Step: record.FileBegun, Term: record.Term(file.Cursor.Term), Seq: file.Cursor.Seq}, xxhash.New()
		length, err := io.Copy(sum, file)
		wasStopped := l.ctx.Err() != nil && run.Err() == nil
		if _ = file.Close(); err == nil || !wasStopped && !errors.Is(err, tidecast.ErrFileChanged) {
			g.recorder.File(row)
		}
		if err != nil {
			continue
		}
		row.At, row.Step, row.Bytes, row.Hash = g.now(), record.FileGot, int(length), sum.Sum64()
		g.recorder.File(row)
		g.mu.Lock()
		if g.wanted[name] <= file.Cursor.Seq {
			delete(g.wanted, name)
		}
		g.mu.Unlock()
	}
}
