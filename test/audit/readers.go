package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"tidecast/test/audit/history"
)

// message is an update or an error, as events and `subscribe --json` give them.
type message struct {
	Cursor, Origin, Text string
	Base64               []byte
	Recovered, Urgent    bool
	Time                 time.Time
	Kind, Resume, Reason string
}

type reader struct {
	m       *mesh
	reading *history.Reading
	cursor  string
	node    int // that it is reading from
	// late is set for a reader from `latest`.
	late *history.LateReading
}

func (m *mesh) newReader(name string, node int, timed bool) *reader {
	reading := &history.Reading{Name: name, Node: node, Timed: timed}
	m.with(func(r *history.Record) { r.Readings = append(r.Readings, reading) })
	return &reader{m: m, reading: reading, node: node}
}

// follow reads a node's stream to the end of the run, and keeps its own cursor through every restart.
func (m *mesh) follow(name string, node int) {
	m.clients.Go(m.newReader(fmt.Sprintf("%s at node %d", name, node), node, true).stay)
}

// followLatest does the same from `latest`, which makes a tablet that is behind jump to the live stream.
func (m *mesh) followLatest(node int) {
	m.note("a reader from latest at %d", node)
	late := &history.LateReading{Reading: history.Reading{Name: fmt.Sprint("a reader from latest at node ", node), Node: node, Timed: true}}
	m.with(func(r *history.Record) { r.Late = append(r.Late, late) })
	m.clients.Go((&reader{m: m, reading: &late.Reading, node: node, late: late}).stay)
}

func (r *reader) stay() {
	for sleep(r.m.ctx, retryPause) {
		r.request(r.m.ctx, r.node)
	}
}

// roam takes one cursor to another node every second.
func (m *mesh) roam() {
	r, random := m.newReader("the roaming reader", 0, false), m.fork()
	m.clients.Go(func() {
		for sleep(m.ctx, retryPause) {
			ctx, stop := context.WithTimeout(m.ctx, time.Second)
			r.request(ctx, random.IntN(nodeCount))
			stop()
		}
	})
}

// watch records what a node says of how current it is.
func (m *mesh) watch(node int) {
	for sleep(m.ctx, time.Second) {
		request, err := http.NewRequestWithContext(m.ctx, http.MethodGet, "http://"+m.nodes[node].address()+"/v1/status", nil)
		if err != nil {
			return
		}
		asked := m.now()
		response, err := client.Do(request)
		if err != nil {
			continue // the node is down
		}
		var status struct {
			Stale        float64 `json:"stale_s"`
			NeverCurrent bool    `json:"never_current"`
			Delivered    int
		}
		if errors.Join(json.NewDecoder(response.Body).Decode(&status), response.Body.Close()) == nil && response.StatusCode == http.StatusOK && !status.NeverCurrent {
			claim := history.Claim{At: asked, Node: node, Stale: time.Duration(status.Stale * float64(time.Second)), Delivered: status.Delivered}
			m.with(func(r *history.Record) { r.Claims = append(r.Claims, claim) })
		}
	}
}

func (r *reader) request(ctx context.Context, node int) {
	r.node = node
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+r.m.nodes[node].address()+"/v1/updates", nil)
	if err != nil {
		return
	}
	if r.cursor != "" {
		request.Header.Set("Last-Event-ID", r.cursor)
	} else if r.late != nil {
		request.URL.RawQuery = "from=latest"
	}
	response, err := client.Do(request)
	if err != nil {
		return // the node is down
	}
	if resume := response.Header.Get("Tidecast-Resume"); r.late != nil && r.cursor == "" && resume != "" {
		r.place(resume)
		r.m.with(func(*history.Record) { r.late.Answered = cmp.Or(r.late.Answered, r.m.now()) })
	}
	prefix := "data: "
	if response.StatusCode != http.StatusOK {
		prefix = ""
	}
	r.consume(response.Body, prefix)
	_ = response.Body.Close() // it has been read to its end
}

// place takes the cursor that a reader from the latest is given, unless the node has none for it yet.
func (r *reader) place(cursor string) {
	if cursor != "latest" {
		r.cursor = cursor
	}
}

func isEarlierTerm(cursor, than string) bool {
	order := func(cursor string) (count, nonce uint64) {
		_, _ = fmt.Sscanf(parseCursor(cursor).Term, "%d.%x", &count, &nonce) // a bare number has no term
		return count, nonce
	}
	count, nonce := order(cursor)
	laterCount, laterNonce := order(than)
	return cmp.Or(cmp.Compare(count, laterCount), cmp.Compare(nonce, laterNonce)) < 0
}

// consume takes each whole line that has the prefix. A line that a crash cut short is not a delivery.
func (r *reader) consume(from io.Reader, prefix string) {
	isPlace := false
	for lines := bufio.NewReaderSize(from, 1<<16); ; {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return
		}
		isPlace = len(line) > 1 && isPlace || string(line) == "event: place\n"
		if id, isID := bytes.CutPrefix(line, []byte("id: ")); isID && isPlace && r.late != nil && r.cursor == "" {
			r.place(string(bytes.TrimSpace(id)))
		}
		data, ok := bytes.CutPrefix(line, []byte(prefix))
		if !ok || isPlace {
			continue
		}
		var got message
		switch err := json.Unmarshal(data, &got); {
		case got.Kind == "branch":
			r.cursor = got.Resume
			r.m.read(r.reading, history.Event{Cursor: parseCursor(got.Resume), Notice: true, Node: r.node}, nil)
		case got.Kind == "unknown_term" && isEarlierTerm(got.Resume, r.cursor): // it keeps its cursor, and waits on
		case err != nil || got.Cursor == "":
			r.m.surprise("%s got %.200s", r.reading.Name, data)
		default:
			r.cursor = got.Cursor
			r.m.read(r.reading, history.Event{
				Cursor: parseCursor(got.Cursor), Recovered: got.Recovered, Origin: parseCursor(got.Origin), Urgent: got.Urgent, Stamp: r.m.at(got.Time),
			}, append(got.Base64, got.Text...))
		}
	}
}

// readAll reads a node's whole log with `tidecast subscribe`.
func (m *mesh) readAll(ctx context.Context, node, count int) {
	r := m.newReader(fmt.Sprintf("the last subscribe at node %d", node), node, false)
	cmd := m.command(ctx, "subscribe", "--json", "--count", fmt.Sprint(count), "--node", m.nodes[node].address())
	cmd.Stderr = m.diary
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err == nil {
		r.consume(out, "")
		err = cmd.Wait()
	}
	if err != nil && ctx.Err() == nil {
		m.surprise("%s: %v", r.reading.Name, err)
	}
}
