package speed

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
)

// span is updates first to last of the test series.
type span struct {
	*testing.B
	*mesh
	first, last, size int
}

// way publishes a span on the post, or reads it from a tablet, and checks every answer.
type way struct {
	name          string
	embedded      int
	publish, read func(span)
}

var ways = []way{
	{"go", 2, span.publishInGo, span.readInGo},
	{"http", 0, span.publishOverHTTP, span.readEvents},
	{"cli", 0, span.publishByCommand, span.readByCommand},
}

// eachWay times an operation on many updates: one call for each, or one call for all.
func eachWay(b *testing.B, prepare func(span), pick func(way) func(span)) {
	for _, w := range ways {
		for _, c := range []struct {
			bulk        bool
			size, count int
		}{{false, 1024, 300}, {true, 100, 500_000}, {true, 1024, 100_000}, {true, tidecast.MaxUpdate, 100}} {
			b.Run(fmt.Sprintf("%s/bulk=%v/bytes=%d", w.name, c.bulk, c.size), func(b *testing.B) {
				all := span{b, startMesh(b, w.embedded), 1, b.N * c.count, c.size}
				prepare(all)
				b.ResetTimer()
				for s := all; s.first <= all.last; s.first = s.last + 1 {
					if !c.bulk {
						s.last = s.first
					}
					pick(w)(s)
				}
				all.report()
			})
		}
	}
}

func BenchmarkPublish(b *testing.B) {
	eachWay(b, func(span) {}, func(w way) func(span) { return w.publish })
}

func BenchmarkRead(b *testing.B) { eachWay(b, span.carry, func(w way) func(span) { return w.read }) }

// BenchmarkMesh times updates from the publisher to a reader on every tablet.
func BenchmarkMesh(b *testing.B) {
	for _, c := range []struct{ size, count int }{{100, 1_000_000}, {1024, 300_000}} {
		b.Run(fmt.Sprint("bytes=", c.size), func(b *testing.B) {
			all := span{b, loaded(b, startMesh(b, 0)), 1, b.N * c.count, c.size}
			b.ResetTimer()
			all.carry()
			all.report()
		})
	}
}

func (s span) report() {
	s.StopTimer()
	s.SetBytes(int64(s.size * s.count() / s.N))
	s.ReportMetric(float64(s.count())/s.Elapsed().Seconds(), "updates/s")
}

func (s span) count() int { return s.last - s.first + 1 }

func (s span) must(err error) {
	if err != nil {
		s.Helper()
		s.Fatal(err)
	}
}

func (s span) check(want int, seq uint64, body []byte) {
	if seq != uint64(want) || body != nil && !bytes.Equal(body, s.body(want, s.size)) {
		s.Errorf("wanted update %d, and got %d, %.16q", want, seq, body)
	}
}

// carry publishes the span, and returns once every tablet's reader has it.
func (s span) carry() { s.carryFrom(s.bodies()) }

func (s span) carryFrom(bodies <-chan []byte) {
	var readers sync.WaitGroup
	for tablet := 1; tablet < meshSize; tablet++ {
		readers.Go(func() { s.readAt(tablet) })
	}
	s.publish(s.B, bodies)
	readers.Wait()
}

// readAt checks that a tablet delivers the whole span.
func (s span) readAt(tablet int) {
	next := s.first
	err := s.client(tablet).Subscribe(s.Context(), tidecast.Cursor{Seq: uint64(next - 1)}, func(updates []tidecast.Update) error {
		for _, u := range updates {
			s.check(next, u.Cursor.Seq, u.Body)
			if next++; next > s.last {
				return io.EOF
			}
		}
		return nil
	})
	if !errors.Is(err, io.EOF) {
		s.Error(err)
	}
}

func (s span) lines() io.Reader {
	r, w := io.Pipe()
	go func() {
		buffered := bufio.NewWriterSize(w, 64<<10)
		for i := s.first; i <= s.last; i++ {
			_, _ = buffered.Write(s.body(i, s.size))
			_ = buffered.WriteByte('\n')
		}
		w.CloseWithError(buffered.Flush())
	}()
	return r
}

// eachLine expects one line for each update, among others that match skips.
func (s span) eachLine(r io.Reader, prefix string, check func(want int, line []byte)) {
	lines, next := bufio.NewScanner(r), s.first
	for lines.Buffer(nil, 2*tidecast.MaxUpdate); lines.Scan(); {
		if line, found := bytes.CutPrefix(lines.Bytes(), []byte(prefix)); found {
			check(next, line)
			next++
		}
	}
	if next != s.last+1 {
		s.Fatalf("the answer ended before update %d: %v", next, lines.Err())
	}
}

func (s span) publishInGo() {
	post := s.embedded[0]
	if s.count() == 1 {
		outcome, err := post.Publish(s.Context(), "", s.body(s.first, s.size))
		s.must(err)
		s.check(s.first, outcome.Cursor.Seq, nil)
		return
	}
	s.must(post.PublishStream(s.Context(), tidecast.Stream{
		Bodies: s.bodies(), Patience: time.Minute,
		Report: func(a tidecast.Attempt) {
			if a.Verdict == tidecast.Accepted {
				s.check(int(a.Counter), a.Cursor.Seq, nil)
			}
		},
	}))
}

func (s span) readInGo() {
	next := s.first
	for update, err := range s.embedded[1].Subscribe(s.Context(), tidecast.Cursor{Seq: uint64(next - 1)}) {
		s.must(err)
		s.check(next, update.Cursor.Seq, update.Body)
		if next++; next > s.last {
			return
		}
	}
}

func (s span) publishOverHTTP() {
	url, body := "http://"+s.processes[0].HTTP+"/v1/updates", io.Reader(bytes.NewReader(s.body(s.first, s.size)))
	if s.count() > 1 {
		url, body = url+"/stream", s.lines()
	}
	response, err := http.Post(url, "text/plain", body)
	s.must(err)
	s.eachLine(response.Body, "", func(want int, line []byte) {
		var outcome apiwire.Outcome
		if s.must(json.Unmarshal(line, &outcome)); outcome.Verdict != tidecast.Accepted {
			s.Fatalf("update %d: %s", want, line)
		}
		s.check(want, outcome.Seq, nil)
	})
	s.must(response.Body.Close())
}

// readEvents matches the text in place, since decoding JSON would time the reader and not the node.
func (s span) readEvents() {
	response, err := http.Get(fmt.Sprintf("http://%s/v1/updates?from=%d&count=%d", s.processes[1].HTTP, s.first, s.count()))
	s.must(err)
	s.eachLine(response.Body, `data: {"seq":`, func(want int, line []byte) {
		number, rest, _ := bytes.Cut(line, []byte(","))
		_, text, _ := bytes.Cut(rest, []byte(`"text":"`))
		seq, _ := strconv.ParseUint(string(number), 10, 64)
		text, _, _ = bytes.Cut(text, []byte(`"`))
		s.check(want, seq, append([]byte{}, text...))
	})
	s.must(response.Body.Close())
}

func (s span) run(node int, input io.Reader, args []string, check func(want int, line []byte)) {
	command := s.command(node, args...)
	command.Stdin = input
	output, err := command.StdoutPipe()
	s.must(err)
	s.must(command.Start())
	s.eachLine(output, "", check)
	s.must(command.Wait())
}

func (s span) publishByCommand() {
	s.run(0, s.lines(), []string{"publish"}, func(want int, line []byte) {
		seq, _ := strconv.ParseUint(string(line), 10, 64)
		s.check(want, seq, nil)
	})
}

func (s span) readByCommand() {
	args := []string{"subscribe", "--from", strconv.Itoa(s.first), "--count", strconv.Itoa(s.count())}
	s.run(1, nil, args, func(want int, line []byte) { s.check(want, uint64(want), line) })
}
