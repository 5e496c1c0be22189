package speed

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"tidecast"
	"tidecast/internal/testkit/meshtest"
)

// fileWay puts the file at a path, or gets it from a tablet.
type fileWay struct {
	name     string
	embedded int
	put      func(m *mesh, b *testing.B, source *os.File) error
	get      func(m *mesh, b *testing.B, into io.Writer) error
}

var fileWays = []fileWay{
	{"go", 2, func(m *mesh, b *testing.B, source *os.File) error {
		_, err := m.embedded[0].PutFile(b.Context(), tidecast.Upload{Name: "f", Content: source})
		return err
	}, func(m *mesh, b *testing.B, into io.Writer) error {
		file, err := m.embedded[1].OpenFile(b.Context(), "f")
		if err == nil {
			_, err = io.Copy(into, file)
		}
		return err
	}},
	{"http", 0, func(m *mesh, b *testing.B, source *os.File) error {
		return m.askOfFile(b, 0, http.MethodPut, io.NopCloser(source), io.Discard)
	}, func(m *mesh, b *testing.B, into io.Writer) error {
		return m.askOfFile(b, 1, http.MethodGet, nil, into)
	}},
	{"cli", 0, func(m *mesh, _ *testing.B, source *os.File) error {
		return m.command(0, "file", "put", source.Name()).Run()
	}, func(m *mesh, _ *testing.B, into io.Writer) error {
		command := m.command(1, "file", "get", "f", "--out=-")
		command.Stdout = into
		return command.Run()
	}},
}

func (m *mesh) askOfFile(b *testing.B, node int, method string, body io.Reader, into io.Writer) error {
	request, err := http.NewRequestWithContext(b.Context(), method, "http://"+m.processes[node].HTTP+"/v1/files/f", body)
	if err != nil {
		return err
	}
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = answer.Body.Close() }()
	_, err = io.Copy(into, answer.Body)
	return err
}

// BenchmarkFile puts a new version each time, and reads it once every node has it.
func BenchmarkFile(b *testing.B) {
	for _, w := range fileWays {
		for _, size := range []int{1000, 200_000_000} {
			b.Run(fmt.Sprintf("%s/bytes=%d", w.name, size), func(b *testing.B) { w.time(span{B: b, mesh: startMesh(b, w.embedded)}, meshtest.Noise(0, size)) })
		}
	}
}

func (w fileWay) time(s span, content []byte) {
	path, got := filepath.Join(s.TempDir(), "f"), bytes.NewBuffer(make([]byte, len(content)+bytes.MinRead))
	spent := map[string]float64{}
	timed := func(what string, do func() error) {
		began := s.Elapsed()
		s.must(do())
		spent[what] += (s.Elapsed() - began).Seconds() * 1000
	}
	for version := range s.N {
		for at := 0; at+4 <= len(content); at += 1 << 10 {
			binary.BigEndian.PutUint32(content[at:], uint32(version))
		}
		s.must(os.WriteFile(path, content, 0o600))
		for _, what := range []string{"put", "again"} {
			source, err := os.Open(path)
			s.must(err)
			timed(what, func() error { return w.put(s.mesh, s.B, source) })
			s.must(source.Close())
		}
		post, err := s.client(0).Status(s.Context())
		s.must(err)
		s.must(s.command(1, "subscribe", "--count=1", fmt.Sprint("--from=", post.Delivered)).Run())
		got.Reset()
		if timed("get", func() error { return w.get(s.mesh, s.B, got) }); !bytes.Equal(got.Bytes(), content) {
			s.Fatalf("it got %d other bytes", got.Len())
		}
	}
	for what, ms := range spent {
		s.ReportMetric(ms/float64(s.N), what+"-ms")
	}
}
