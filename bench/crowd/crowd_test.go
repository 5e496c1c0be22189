//go:build linux

package main

import (
	"bytes"
	"context"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// burst has the first of four ports send frames of 1 ms at once, to the port of that number or to 255 for all.
// It returns when each port heard them.
func burst(t *testing.T, a air, to byte, frames int) (heard [4][]time.Duration, uses map[string]use) {
	synctest.Test(t, func(t *testing.T) {
		a.mbit, a.groupCost = 10, max(a.groupCost, 1)
		c, start := &channel{air: a, kindOf: kindBySize}, time.Now()
		var cards [len(heard)]net.Conn
		for i := range cards {
			p := &port{heard: make(chan frame, backlog)}
			cards[i], p.wire = net.Pipe()
			c.ports = append(c.ports, p)
			go func() {
				for buffer := make([]byte, 1514); ; heard[i] = append(heard[i], time.Since(start)) {
					if _, err := cards[i].Read(buffer); err != nil {
						return
					}
				}
			}()
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		c.carry(ctx)
		sent := make([]byte, 1250)
		copy(sent[destinationAt:], []byte{10, 0, 0, to})
		for range frames {
			if _, err := cards[0].Write(sent); err != nil {
				t.Error(err)
			}
		}
		time.Sleep(time.Minute)
		uses = c.takeUses()
		for _, card := range cards {
			_ = card.Close()
		}
		synctest.Wait()
	})
	return heard, uses
}

func TestCopiesTakeTurnsAndAFullQueueDrops(t *testing.T) {
	heard, uses := burst(t, air{queue: 2, groupLoss: 1}, 3, 5)
	if !slices.Equal(heard[2], []time.Duration{time.Millisecond, 2 * time.Millisecond}) || heard[1] != nil || heard[3] != nil {
		t.Errorf("heard %v", heard)
	}
	if got := uses["unicast data"]; got != (use{frames: 2, dropped: 3, air: 2 * time.Millisecond}) {
		t.Errorf("counted %+v", got)
	}
}

func TestGroupFramesAreHeldChargedOnceAndMissedByTheDeaf(t *testing.T) {
	heard, uses := burst(t, air{queue: 100, groupCost: 20, groupHold: 250 * time.Millisecond, deaf: 1}, 255, 2)
	want := []time.Duration{270 * time.Millisecond, 290 * time.Millisecond}
	if heard[0] != nil || !slices.Equal(heard[1], want) || !slices.Equal(heard[2], want) || heard[3] != nil {
		t.Errorf("heard %v", heard)
	}
	if got := uses["group data"]; got != (use{frames: 2, air: 40 * time.Millisecond}) {
		t.Errorf("counted %+v", got)
	}
}

func TestEachTabletMissesGroupFramesByItsOwnDraw(t *testing.T) {
	heard, _ := burst(t, air{queue: 2000, groupLoss: 0.25}, 255, 2000)
	if count := len(heard[1]); count < 1300 || count > 1700 || slices.Equal(heard[1], heard[2]) { // ten standard deviations
		t.Errorf("two tablets heard %d and %d", count, len(heard[2]))
	}
}

func TestAReaderTakesOnlyTheNextUpdate(t *testing.T) {
	spoilt := line(nil, 1)
	spoilt[500]++
	for name, second := range map[string][]byte{"a repeat": line(nil, 0), "a gap": line(nil, 2), "a wrong byte": spoilt} {
		err := new(timeline).read(bytes.NewReader(append(line(nil, 0), second...)))
		if !strings.Contains(err.Error(), "update 2 has the wrong bytes") {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

func TestTheTabletThatStallsSetsTheFigures(t *testing.T) {
	start, origin := time.Now(), new(timeline)
	quick, stalled := &host{name: "quick"}, &host{name: "stalled"}
	for i := range 100 {
		at := start.Add(time.Duration(i) * 100 * time.Millisecond)
		origin.add(at)
		if quick.got.add(at); i < 40 {
			stalled.got.add(at)
		}
	}
	r := result{from: start, to: start.Add(10 * time.Second)}
	r.judge(origin, []*host{quick, stalled}, start.Add(20*time.Second))
	if r.slowest != "stalled" || r.rate != 4 || r.missing != 60 || r.p99 != 16*time.Second {
		t.Errorf("judged %v", r)
	}
}
