package cases

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// event is an update or a notice.
type event struct {
	Seq, First                 int
	Cursor, Origin, Text       string
	Recovered, Urgent          bool
	Kind, Resume, Time, Base64 string
}

func numberOf(cursor string) int {
	number, _, _ := strings.Cut(cursor, "@")
	seq, _ := strconv.Atoi(number) // no cursor is 0
	return seq
}

// view is what a reader has, after obeying every notice. The text of an update is its label.
type view struct {
	// Copies of a view share these, so they may only be appended to.
	updates, gaps []event
	branches      int
	// wrong is the first thing that no reader should ever get.
	wrong  string
	cursor string
}

// take adds an event. A gap is passed over only on a notice that names its end.
func (v *view) take(e event) {
	complain := func(text string) {
		if v.wrong == "" {
			v.wrong = text
		}
	}
	last := numberOf(v.cursor)
	switch e.Kind {
	case "":
		complain(unless(e.Seq > 0 && (v.cursor == "" || e.Seq == last+1), "number %d came after %d", e.Seq, last))
		body, err := base64.StdEncoding.DecodeString(e.Base64)
		complain(unless(err == nil, "number %d is not base64", e.Seq))
		e.Text, e.Base64 = labelOf(e.Text+string(body)), ""
		v.updates, v.cursor = append(v.updates, e), e.Cursor
	case "branch":
		v.branches++
		v.updates = slices.DeleteFunc(slices.Clone(v.updates), func(u event) bool { return u.Seq > numberOf(e.Resume) })
		v.gaps = slices.DeleteFunc(slices.Clone(v.gaps), func(gap event) bool { return gap.Seq > numberOf(e.Resume) })
		v.cursor = strconv.Itoa(0)
		if e.Resume != "" {
			v.cursor = e.Resume
		}
	case "hole":
		complain(unless(e.First > last+1 && e.First == numberOf(e.Resume)+1, "a gap after %d says to go on at %d, after %q", last, e.First, e.Resume))
		e.Seq = last + 1
		v.gaps, v.cursor = append(v.gaps, e), e.Resume
	default:
		complain("it was told " + e.Kind)
	}
}

func (v view) has(label string) bool {
	for _, u := range slices.Backward(v.updates) {
		if u.Text == label {
			return true
		}
	}
	return false
}

func (v view) String() string {
	text := fmt.Sprintf("%d updates, up to %q", len(v.updates), v.cursor)
	for _, gap := range v.gaps[:min(len(v.gaps), 8)] {
		text += fmt.Sprintf(", %s from %d to %d", gap.Kind, gap.Seq, gap.First-1)
	}
	return text
}

// reader follows one node with its own cursor, through restarts and notices.
type reader struct {
	site *site
	node int
	stop context.CancelFunc
	mu   sync.Mutex
	view view
	// arrivals is when each number came.
	arrivals map[int]time.Time
}

// follow starts at a number, or at "latest".
func (s *site) follow(i int, from string) *reader {
	var start view
	if seq, err := strconv.Atoi(from); err == nil {
		start.cursor = strconv.Itoa(seq - 1)
	}
	return s.resume(i, from, start)
}

// resume goes on from a view's cursor, if it has one.
func (s *site) resume(i int, from string, start view) *reader {
	ctx, stop := context.WithCancel(s.ctx)
	r := &reader{site: s, node: i, stop: stop, view: start, arrivals: map[int]time.Time{}}
	address := "http://" + s.nodes[i].http.String() + "/v1/updates?from=" + from
	s.clients.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			r.request(ctx, address)
		}
	})
	return r
}

func (r *reader) request(ctx context.Context, address string) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return
	}
	request.Header.Set("Authorization", "Bearer "+token)
	if r.view.cursor != "" {
		request.Header.Set("Last-Event-ID", r.view.cursor)
	}
	response, err := client.Do(request)
	if err != nil {
		return // the node is down
	}
	defer func() { _ = response.Body.Close() }() // only read from
	for text := bufio.NewReaderSize(response.Body, 1<<16); ; {
		line, err := text.ReadBytes('\n')
		if err != nil {
			return
		}
		data, isData := bytes.CutPrefix(line, []byte("data: "))
		if !isData && response.StatusCode == http.StatusOK || response.StatusCode >= 500 {
			continue
		}
		var e event
		if json.Unmarshal(data, &e) != nil || e.Kind == "" && e.Seq == 0 {
			e.Kind = fmt.Sprintf("%.200s", data)
		}
		r.mu.Lock()
		r.view.take(e)
		r.arrivals[e.Seq] = time.Now()
		r.mu.Unlock()
	}
}

func (r *reader) now() view {
	r.mu.Lock()
	defer r.mu.Unlock()
	expect(r.view.wrong == "", "the reader at node %d: %s", r.node, r.view.wrong)
	v := r.view
	v.updates, v.gaps = slices.Clip(v.updates), slices.Clip(v.gaps)
	return v
}

func (r *reader) await(complaint func(view) string) (v view) {
	r.site.await(patience, func() string {
		v = r.now()
		text := complaint(v)
		return unless(text == "", "the reader at node %d %s; it has %v", r.node, text, v)
	})
	return v
}

func (r *reader) awaitUpdate(label string) view {
	return r.await(func(v view) string { return unless(v.has(label), "lacks %s", label) })
}

func (r *reader) awaitStream(updates []event) view {
	return r.await(func(v view) string { return unless(slices.Equal(v.updates, updates), "differs from a new one") })
}

// reaches needs each node to deliver an update under the number that its publisher was last given.
func (s *site) reaches(label string, nodes ...int) {
	numbers := s.accepted[label]
	for _, i := range nodes {
		number := numbers[len(numbers)-1]
		v := s.claim(i, number, label)
		if v.branches > 0 && !slices.Contains(s.reusedNumbers, number-1) {
			// A node may send back a number that it has given to nobody, but only once, and only to the start of a promotion's term.
			expect(v.branches == 1 && s.startsPromotion(i, v.updates[0]), "node %d sent a reader of number %d back %d times, to before %q", i, number, v.branches, v.updates[0].Cursor)
			v = s.claim(i, number, label)
			expect(v.branches == 0, "node %d sent back a number that it had just given: %d", i, number-1)
		}
		if slices.Contains(s.reusedNumbers, number-1) { // the reader's bare cursor has two meanings, so it may be sent back
			v.updates = slices.DeleteFunc(slices.Clone(v.updates), func(u event) bool { return u.Seq < number && u.Text != label })
		}
		expect(v.updates[0].Text == label && v.updates[0].Seq == number, "node %d has %s as number %d, which was given to %s", i, v.updates[0].Text, v.updates[0].Seq, label)
	}
	s.note("%s has reached %v", label, nodes)
}

// claim reads up to an update, as a reader that has kept only the number before it.
func (s *site) claim(i, number int, label string) view {
	r := s.follow(i, strconv.Itoa(number))
	defer r.stop()
	return r.awaitUpdate(label)
}

// startsPromotion reports that a promotion came between an update and the one before it.
func (s *site) startsPromotion(i int, u event) bool {
	if u.Seq == 1 {
		return promotionsBefore(u.Cursor) > 0
	}
	r := s.resume(i, strconv.Itoa(u.Seq-1), view{})
	defer r.stop()
	v := r.await(func(v view) string { return unless(len(v.updates) > 0, "lacks number %d", u.Seq-1) })
	return v.updates[0].Seq == u.Seq && promotionsBefore(u.Cursor) > 0 || promotionsBefore(u.Cursor) > promotionsBefore(v.updates[0].Cursor) // the one before may be in a hole
}

// promotionsBefore goes by a cursor's term, which each promotion puts a million higher.
func promotionsBefore(cursor string) int {
	count, _ := strconv.Atoi(strings.Split(cursor, ".")[1]) // a node wrote it
	return count / 1_000_000
}

// lacks complains if more than most of the accepted updates are not in a view.
func (s *site) lacks(v view, most int) string {
	// A long view takes so long to search that doing so at every poll would starve its reader.
	if short := len(s.accepted) - len(v.updates); short > most {
		return fmt.Sprintf("lacks at least %d accepted updates, where %d may be lost", short, most)
	}
	count, example := 0, ""
	has := make(map[string]bool, len(v.updates))
	for _, u := range v.updates {
		has[u.Text] = true
	}
	for label := range s.accepted {
		if !has[label] {
			count, example = count+1, label
		}
	}
	return unless(count <= most, "lacks %d accepted updates, such as %s, where %d may be lost", count, example, most)
}

// judge holds each update in a view against what its publisher was told.
func (s *site) judge(i int, v view) {
	seen := make(map[string]int, len(v.updates))
	for _, u := range v.updates {
		numbers, accepted := s.accepted[u.Text]
		expect(accepted || s.doubtful[u.Text], "node %d has %.60q as number %d, which nobody published or was refused", i, u.Text, u.Seq)
		expect(seen[u.Text] == 0, "node %d has %s as both number %d and number %d", i, u.Text, seen[u.Text], u.Seq)
		seen[u.Text] = u.Seq
		switch {
		case !accepted || s.doubtful[u.Text]:
		case u.Recovered:
			expect(slices.Contains(numbers, numberOf(u.Origin)), "node %d says that %s comes from %q, but it was accepted as %v", i, u.Text, u.Origin, numbers)
		default:
			expect(slices.Contains(numbers, u.Seq), "node %d has %s as number %d, but it was accepted as %v", i, u.Text, u.Seq, numbers)
		}
	}
}

// allBut needs a reader from update 1 to get all but so many of the accepted updates, once each, and notice of any gap.
func (s *site) allBut(most, i int) view {
	r := s.follow(i, "1")
	defer r.stop()
	v := r.await(func(v view) string { return s.lacks(v, most) })
	s.judge(i, v)
	s.note("node %d has %v", i, v)
	return v
}

// whole needs the nodes to deliver one stream, with every accepted update once. A late repeat has 3 s to show.
func (s *site) whole(nodes ...int) (stream view) {
	var readers []*reader
	for _, i := range nodes {
		readers = append(readers, s.follow(i, "1"))
		defer readers[len(readers)-1].stop()
	}
	complete := func(v view) string {
		expect(len(v.gaps) == 0, "a reader who needs all of the stream has %v", v)
		return s.lacks(v, 0)
	}
	readers[0].await(complete)
	s.sleep(3 * time.Second)
	for _, r := range readers {
		s.judge(r.node, r.await(func(v view) string {
			stream = readers[0].now()
			return complete(v) + unless(slices.Equal(v.updates, stream.updates), " differs from node %d's", nodes[0])
		}))
	}
	s.note("%v have %v", nodes, stream)
	return stream
}
