package main

import (
	"bufio"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"tidecast/test/audit/history"
)

// handBackLimit is well over the longest probation that a post earns in these stories.
const handBackLimit = 3 * time.Minute

// takeover loses the post in three ways, with no operator. No reader may be told of a branch.
func takeover(m *mesh) {
	quickTakeover(m)
	m.losePost(func() { m.cutPower(post) }, func() { m.start(post) })
	m.losePost(func() { m.note("freeze the post"); m.signal(syscall.SIGSTOP, post) }, func() {
		sleep(m.ctx, time.Minute)
		m.signal(syscall.SIGCONT, post)
	})
}

func quickTakeover(m *mesh) {
	sleep(m.ctx, 6*time.Second)
	m.losePost(func() { m.kill(post) }, func() { m.start(post) })
}

// losePost expects the spare to take over, and to give the role back.
func (m *mesh) losePost(lose, bringBack func()) {
	m.about(3)
	lose()
	m.resumes()
	m.about(2)
	bringBack()
	for from := m.now(); m.targets[0].Load() != post && sleep(m.ctx, 10*time.Millisecond); {
		if m.now()-from > handBackLimit {
			m.surprise("the post has been back for %v, and has not had its role again", handBackLimit)
			m.noteStatus()
			return
		}
	}
	m.resumes()
}

// followPost moves the publishers to the node, whenever that says that it accepts in a term higher than any so far.
func (m *mesh) followPost(i int) {
	for sleep(m.ctx, 200*time.Millisecond) {
		var status struct {
			Accepting bool
			Term      uint64
		}
		ctx, stop := context.WithTimeout(m.ctx, time.Second)
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+m.nodes[i].address()+"/v1/status", nil) // the address is sound
		response, err := client.Do(request)
		if err == nil {
			err = errors.Join(json.NewDecoder(response.Body).Decode(&status), response.Body.Close())
		}
		if stop(); err == nil && status.Accepting && status.Term > m.newestTerm.Load() {
			m.newestTerm.Store(status.Term)
			m.note("node %d accepts in term %d", i, status.Term)
			m.with(func(r *history.Record) { r.TakesOver = r.TakesOver || i != r.Post })
			if !m.twoPosts.Load() {
				m.publishAt(i, i)
			}
		}
	}
}

// whileAt ends an attempt when the role moves by itself, since a frozen post never answers.
func (p *publisher) whileAt(ctx context.Context, node int) (context.Context, context.CancelFunc) {
	ctx, stop := context.WithCancel(ctx)
	if p.m.unwatched {
		p.m.clients.Go(func() {
			for p.target() == node && sleep(ctx, 20*time.Millisecond) {
			}
			stop()
		})
	}
	return ctx, stop
}

// growingLog has one `tidecast publish --follow` find the post by itself, from start to end.
func (p *publisher) growingLog() {
	if err := p.followLog(); err != nil && p.m.ctx.Err() == nil {
		p.m.surprise("publish --follow: %v", err)
	}
}

func (p *publisher) followLog() error {
	m := p.m
	log, err := os.Create(filepath.Join(m.dir, "gauges.log"))
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }() // every write was checked
	ctx, stop := context.WithCancel(m.ctx)
	defer stop()
	cmd := m.command(ctx, "publish", "--base64", "--key", p.name, "--follow", log.Name(), "--node", m.nodes[post].address()+","+m.nodes[spare].address())
	cmd.Stderr, cmd.Env = m.diary, append(cmd.Env, "HOME="+m.dir)
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return err
	}
	defer func() { stop(); _ = cmd.Wait() }() // it is killed
	written := make(chan offer, 1<<16)
	m.clients.Go(func() {
		defer close(written)
		for sleep(p.making, 100*time.Millisecond) && ctx.Err() == nil {
			o := m.newOffer(history.Update{Sequence: p.name, Size: 300}, false, p.bytes)
			if _, err := fmt.Fprintln(log, base64.StdEncoding.EncodeToString(o.body)); err != nil {
				m.surprise("writing the log: %v", err)
			}
			written <- o
		}
	})
	numbers := bufio.NewScanner(out)
	for o := range written {
		if !numbers.Scan() {
			return errors.New("it has ended")
		}
		m.ended(o, outcome{Verdict: history.Accepted, Cursor: numbers.Text()}.attempt(p.target(), 0))
	}
	return nil
}
