//go:build linux

package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// system is a way to bring the post's updates to every tablet.
type system interface {
	// start has the trial follow a reader on each host, and returns where to write the updates.
	start(ctx context.Context, t *trial) (io.Writer, error)
	// kindOf names a datagram, for the account of a channel's use.
	kindOf(datagram []byte) string
	// status is what a host's programs say of themselves.
	status(h *host) ([]byte, error)
}

var systems = map[string]func() system{
	"tidecast": func() system { return new(product) },
	"norm":     func() system { return norm{} },
}

// kindBySize tells updates from the rest, since sealed frames show nothing else.
func kindBySize(datagram []byte) string {
	if len(datagram) >= updateBytes {
		return "data"
	}
	return "control"
}

// trial is one run.
type trial struct {
	options
	site
	dir  string
	fail context.CancelCauseFunc
}

func (t *trial) follow(h *host, stream io.Reader) {
	go func() { t.fail(fmt.Errorf("%s: %w (-keep leaves its log)", h.name, h.got.read(stream))) }()
}

func run(ctx context.Context, o options) (r result, err error) {
	newSystem, known := systems[o.system]
	if !known {
		return r, fmt.Errorf("there is no system %q", o.system)
	}
	s, t := newSystem(), &trial{options: o}
	if o.keep == "" {
		t.dir, err = os.MkdirTemp("", "crowd")
		defer func() { _ = os.RemoveAll(t.dir) }() // the figures stand all the same
	} else if t.dir, err = filepath.Abs(o.keep); err == nil {
		err = os.Mkdir(t.dir, 0o700)
	}
	if err != nil {
		return r, err
	}
	defer t.close()
	ctx, t.fail = context.WithCancelCause(ctx)
	defer t.fail(nil)
	if err := t.layOut(t.dir, o, s.kindOf); err != nil {
		return r, err
	}
	for _, c := range t.channels {
		c.carry(ctx)
	}
	publisher, err := s.start(ctx, t)
	if err != nil {
		return r, err
	}
	sleep(ctx, o.idle)
	if r = t.measure(ctx, publisher); ctx.Err() != nil || o.keep == "" {
		return r, context.Cause(ctx)
	}
	return r, t.logStatuses(s)
}

func (t *trial) logStatuses(s system) error {
	for _, h := range t.hosts {
		status, err := s.status(h)
		if err != nil {
			return err
		}
		fmt.Fprintf(h.log, "%s", status)
	}
	return nil
}

func (t *trial) measure(ctx context.Context, publisher io.Writer) result {
	// A load with no rate waits at the post without end, so its delays count from the post's own reader.
	start, origin, await := time.Now(), &t.hosts[0].got, func(int) {}
	if t.rate > 0 {
		due := func(index int) time.Time {
			return start.Add(time.Duration(float64(index) / t.rate * float64(time.Second)))
		}
		origin, await = new(timeline), func(index int) { sleep(ctx, time.Until(due(index))) }
		for index := 0; due(index).Sub(start) < t.warmUp+t.judged; index++ {
			origin.add(due(index))
		}
	}
	go func() { t.fail(write(ctx, publisher, await)) }()

	r := result{from: start.Add(t.warmUp), to: start.Add(t.warmUp + t.judged), paced: t.rate > 0}
	sleep(ctx, time.Until(r.from))
	r.account(t.channels)
	sleep(ctx, time.Until(r.to))
	r.account(t.channels)
	lacks := func(h *host) bool { return len(h.got.all()) < origin.countAt(r.to) }
	for ctx.Err() == nil && time.Since(r.to) < t.drain && slices.ContainsFunc(t.hosts, lacks) {
		sleep(ctx, 100*time.Millisecond)
	}
	r.judge(origin, t.hosts[1:], time.Now())
	return r
}
