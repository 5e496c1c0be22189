package main

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"tidecast/test/audit/history"
)

const (
	// patience is far beyond the documented waits of one small update: 3 s for room, and 10 s for receipts.
	patience   = 40 * time.Second
	retryPause = 150 * time.Millisecond
	largest    = 1 << 20
)

// client uses no proxy, and never sends a request again by itself, as it might on a connection that it had kept.
var client = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

type outcome struct {
	Verdict history.Verdict
	Cursor  string
	Reason  string
}

func (o outcome) attempt(node int, sent history.Time) history.Attempt {
	return history.Attempt{Node: node, Sent: sent, Verdict: o.Verdict, Cursor: parseCursor(o.Cursor), Reason: o.Reason}
}

func parseCursor(text string) history.Cursor {
	number, rest, _ := strings.Cut(text, "@")
	_, term, _ := strings.Cut(rest, ".")
	seq, _ := strconv.Atoi(number) // 0 is no update's number, so the checks catch it
	return history.Cursor{Seq: seq, Term: term}
}

// publisher makes new updates while its time lasts, and retries old ones while the mesh does.
type publisher struct {
	m      *mesh
	making context.Context
	name   string
	target func() int
	bytes  *rand.ChaCha8
	random *rand.Rand
	// text is the share of its updates that shrink.
	text   float64
	urgent bool
}

func (m *mesh) fork() *rand.Rand { return rand.New(rand.NewPCG(m.random.Uint64(), 0)) }

func (m *mesh) newPublisher(making context.Context, kind string, target func() int) *publisher {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], m.random.Uint64())
	return &publisher{m, making, fmt.Sprintf("%s-%x", kind, seed[:4]), target, rand.NewChaCha8(seed), m.fork(), m.text, false}
}

// make returns a key and updates whose sizes are spread evenly on a log scale.
func (p *publisher) make(count, least, most int) (string, []offer) {
	key := fmt.Sprintf("%s-%x", p.name, p.random.Uint64())
	offers := make([]offer, count)
	for i := range offers {
		size := float64(least) * math.Pow(float64(most)/float64(least), p.random.Float64())
		offers[i] = p.m.newOffer(history.Update{Sequence: key, Size: int(size), Urgent: p.urgent}, p.random.Float64() < p.text, p.bytes)
	}
	return key, offers
}

func framed(o offer) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(o.body))), o.body...)
}

func (p *publisher) post(ctx context.Context, node int, path, key string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+p.m.nodes[node].address()+path, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Idempotency-Key", key)
	return client.Do(request)
}

// try makes one attempt, as a batch if there are several updates, and reports whether all were accepted.
func (p *publisher) try(key string, offers []offer) bool {
	path, body := fmt.Sprint("/v1/updates?urgent=", p.urgent), offers[0].body
	outcomes := make([]outcome, 1)
	var answer any = &outcomes[0]
	if len(offers) > 1 {
		path, body, answer = fmt.Sprint("/v1/updates/batch?format=framed&urgent=", p.urgent), nil, &outcomes
		for _, o := range offers {
			body = append(body, framed(o)...)
		}
	}
	ctx, stop := context.WithTimeout(p.m.ctx, patience)
	defer stop()
	node, sent := p.target(), p.m.now()
	ctx, leave := p.whileAt(ctx, node)
	defer leave()
	response, err := p.post(ctx, node, path, key, bytes.NewReader(body))
	if err == nil {
		err = errors.Join(json.NewDecoder(response.Body).Decode(answer), response.Body.Close())
	}
	if err != nil {
		outcomes = []outcome{{Verdict: history.Unknown, Reason: err.Error()}}
		if errors.Is(err, context.DeadlineExceeded) && len(body) <= 1024 {
			outcomes[0].Verdict = history.Hung
		}
	}
	all := true
	for i, o := range offers {
		result := outcomes[min(i, len(outcomes)-1)]
		p.m.ended(o, result.attempt(node, sent))
		all = all && result.Verdict == history.Accepted
	}
	return all
}

func (p *publisher) insist(try func() bool) {
	for !try() && sleep(p.m.ctx, retryPause) {
	}
}

// oneAtATime retries each update until it is accepted. Now and then it sends an old one again, as after a lost answer.
func (p *publisher) oneAtATime() {
	var earlier []func() bool
	for sleep(p.making, 50*time.Millisecond) {
		key, offers := p.make(1, indexSize, 3000)
		earlier = append(earlier, func() bool { return p.try(key, offers) })
		p.insist(earlier[len(earlier)-1])
		if p.random.IntN(3) == 0 {
			p.insist(earlier[p.random.IntN(len(earlier))])
		}
	}
}

// impatient never retries, so what it is refused must never be delivered.
func (p *publisher) impatient() {
	for sleep(p.making, 100*time.Millisecond) {
		key, offers := p.make(1, indexSize+4*tagSize, 1024)
		p.m.clients.Go(func() { p.try(key, offers) })
	}
}

// orders sends an urgent update of one packet each second, without waiting for the one before.
func (p *publisher) orders() {
	p.text, p.urgent = 0, true
	var senders sync.WaitGroup
	for sleep(p.making, time.Second) {
		key, offers := p.make(1, 1024, 1024)
		senders.Go(func() { p.insist(func() bool { return p.try(key, offers) }) })
	}
	senders.Wait()
}

// drawUrgency makes one in four of the next updates urgent. It is for a publisher with nothing left to retry.
func (p *publisher) drawUrgency() { p.urgent = p.random.IntN(4) == 0 }

func (p *publisher) batches() {
	for sleep(p.making, 500*time.Millisecond) {
		p.drawUrgency()
		key, offers := p.make(2+p.random.IntN(40), indexSize, 1500)
		p.insist(func() bool { return p.try(key, offers) })
	}
}

func (p *publisher) files() {
	for least := largest; sleep(p.making, 5*time.Second); least = 4096 {
		p.drawUrgency()
		key, offers := p.make(1, least, largest)
		p.insist(func() bool { return p.try(key, offers) })
	}
}

// commandLine runs `tidecast publish --key` on the same input until it succeeds.
func (p *publisher) commandLine() {
	for sleep(p.making, 2*time.Second) {
		p.drawUrgency()
		key, offers := p.make(10, indexSize, 3000)
		var input strings.Builder
		for _, o := range offers {
			fmt.Fprintln(&input, base64.StdEncoding.EncodeToString(o.body))
		}
		p.insist(func() bool {
			node, sent := p.target(), p.m.now()
			cmd := p.m.command(p.m.ctx, "publish", "--base64", "--key", key, "--patience", "5s",
				fmt.Sprint("--urgent=", p.urgent), "--node", p.m.nodes[node].address())
			cmd.Stdin = strings.NewReader(input.String())
			out, err := cmd.Output()
			numbers := strings.Fields(string(out))
			if err == nil && len(numbers) != len(offers) {
				p.m.surprise("publish printed %d numbers for %d updates", len(numbers), len(offers))
			}
			for i, o := range offers {
				result := outcome{Verdict: history.Unknown}
				if p.m.now()-sent > patience {
					result = outcome{Verdict: history.Hung, Reason: "publish --patience 5s"}
				}
				if i < len(numbers) {
					result = outcome{Verdict: history.Accepted, Cursor: numbers[i]}
				}
				p.m.ended(o, result.attempt(node, sent))
			}
			return err == nil
		})
	}
}
