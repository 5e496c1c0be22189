package main

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"time"

	"tidecast"
)

// state is that of the link to one peer. The zero value is no link.
type state int

const (
	asked   state = iota + 1 // the node has yet to answer, and no slot is held
	failed                   // the node is owed Unlinked, and no slot is held
	dialled                  // the other end has yet to answer
	linking                  // the node is owed Linked
	linked
)

// lineRadio is a tidecast.Radio made of reliable byte streams, one to each neighbour, as Bluetooth's
// RFCOMM gives. A peer's address is its line's index. Only the node's loop touches it, so it has no lock.
type lineRadio struct {
	lines    map[tidecast.RadioAddr]*line // those that have not broken
	beacons  map[tidecast.RadioAddr][]byte
	links    map[tidecast.RadioAddr]state
	slots    int
	beacon   []byte
	nextScan time.Duration
	workers  sync.WaitGroup
}

// overLines is what goes in Config.Radio. The radio closes the streams.
func overLines(streams ...io.ReadWriteCloser) tidecast.AttachRadio {
	return func(loop tidecast.RadioLoop, slots int) (tidecast.Radio, error) {
		r := &lineRadio{
			lines: map[tidecast.RadioAddr]*line{}, beacons: map[tidecast.RadioAddr][]byte{},
			links: map[tidecast.RadioAddr]state{}, slots: slots,
		}
		for i, stream := range streams {
			peer, l := tidecast.RadioAddr(i), newLine(stream)
			r.lines[peer] = l
			r.workers.Go(l.write)
			r.workers.Go(func() {
				l.read(func(k kind, body []byte) {
					loop(func(now time.Duration, node tidecast.RadioListener) { r.hear(now, peer, k, body, node) })
				})
				loop(func(now time.Duration, node tidecast.RadioListener) { r.lose(now, peer, node) })
			})
		}
		return r, nil
	}
}

func (r *lineRadio) say(peer tidecast.RadioAddr, k kind, body []byte) {
	if l := r.lines[peer]; l != nil {
		l.say(k, body)
	}
}

func (r *lineRadio) canLink(peer tidecast.RadioAddr) bool {
	free := r.slots
	for _, s := range r.links {
		if s >= dialled {
			free--
		}
	}
	return free > 0 && r.lines[peer] != nil
}

func (r *lineRadio) SetBeacon(beacon []byte) { r.beacon = bytes.Clone(beacon) }

func (r *lineRadio) Dial(peer tidecast.RadioAddr) {
	switch {
	case r.links[peer] == asked:
		r.Answer(peer, true)
	case r.links[peer] != 0:
	case r.canLink(peer):
		r.links[peer] = dialled
		r.say(peer, kindDial, nil)
	default:
		r.links[peer] = failed
	}
}

func (r *lineRadio) Answer(peer tidecast.RadioAddr, accept bool) {
	switch s := r.links[peer]; {
	case s >= dialled:
	case !accept:
		r.Drop(peer)
	case s == asked && r.canLink(peer):
		r.links[peer] = linking
		r.say(peer, kindAccept, nil)
	default:
		r.links[peer] = failed
		r.say(peer, kindDrop, nil)
	}
}

func (r *lineRadio) Drop(peer tidecast.RadioAddr) {
	delete(r.links, peer)
	r.say(peer, kindDrop, nil)
}

func (r *lineRadio) Send(peer tidecast.RadioAddr, frame []byte) {
	if r.links[peer] == linked {
		r.say(peer, kindFrame, frame)
	}
}

func (r *lineRadio) Deadline() time.Duration {
	for _, s := range r.links {
		if s == linking || s == failed {
			return 0
		}
	}
	return r.nextScan
}

func (r *lineRadio) Wake(now time.Duration, node tidecast.RadioListener) {
	for peer := range r.links {
		r.settle(now, peer, node)
	}
	if now < r.nextScan {
		return
	}
	r.nextScan = now + time.Second
	var inReach []tidecast.Sighting
	for peer := range r.lines {
		r.say(peer, kindBeacon, r.beacon)
		if beacon, heard := r.beacons[peer]; heard {
			inReach = append(inReach, tidecast.Sighting{Peer: peer, Signal: tidecast.NoSignal, Beacon: bytes.Clone(beacon)})
		}
	}
	node.Scan(now, inReach)
}

// settle tells the node what Dial and Answer could not, since they may not call it.
func (r *lineRadio) settle(now time.Duration, peer tidecast.RadioAddr, node tidecast.RadioListener) {
	switch r.links[peer] {
	case linking:
		r.links[peer] = linked
		node.Linked(now, peer)
	case failed:
		r.end(now, peer, node)
	}
}

func (r *lineRadio) end(now time.Duration, peer tidecast.RadioAddr, node tidecast.RadioListener) {
	s := r.links[peer]
	if delete(r.links, peer); s > asked {
		node.Unlinked(now, peer)
	}
}

func (r *lineRadio) hear(now time.Duration, peer tidecast.RadioAddr, k kind, body []byte, node tidecast.RadioListener) {
	r.settle(now, peer, node)
	switch s := r.links[peer]; {
	case k == kindBeacon:
		r.beacons[peer] = bytes.Clone(body)
	case k == kindFrame && s == linked:
		node.Receive(now, peer, body)
	case k == kindDrop:
		r.end(now, peer, node)
	case (k == kindAccept || k == kindDial) && s == dialled: // dials that cross accept each other
		r.links[peer] = linking
	case k == kindAccept && s == 0:
		r.say(peer, kindDrop, nil)
	case k == kindDial:
		if r.end(now, peer, node); r.links[peer] == 0 {
			r.links[peer] = asked
			node.Asked(now, peer)
		}
	}
}

func (r *lineRadio) lose(now time.Duration, peer tidecast.RadioAddr, node tidecast.RadioListener) {
	_ = r.lines[peer].close() // it has broken already
	delete(r.lines, peer)
	r.end(now, peer, node)
}

// Flush has nothing to do, since each line has a goroutine that writes.
func (r *lineRadio) Flush() {}

func (r *lineRadio) Close() (err error) {
	for _, l := range r.lines {
		err = errors.Join(err, l.close())
	}
	r.workers.Wait()
	return err
}
