package cotin

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/bridge/cotnet"
	"tidecast/internal/base/cot"
	"tidecast/internal/base/packet"
	"tidecast/internal/host/catcher"
)

// lastWords is what a run that was killed had saved: the sums of each connection's events, its last stamp, and the messages themselves.
type lastWords struct {
	sums  map[uint64][]uint64
	stamp packet.Clock
	// latest has the last message of each uid, and its alerts.
	latest map[string][]*bridge.Message
}

func recollect(o *bridge.Outbox) *lastWords {
	w := &lastWords{sums: map[uint64][]uint64{}, latest: map[string][]*bridge.Message{}}
	o.Recollect(func(m *bridge.Message) {
		w.sums[m.Source], w.stamp = append(w.sums[m.Source], m.Sum), w.stamp.Max(m.Stamp.Clock)
		m.Body = bytes.Clone(m.Body) // so that its spool's content is not kept
		w.latest[m.Subject] = append(slices.DeleteFunc(w.latest[m.Subject], func(old *bridge.Message) bool { return !old.Urgent && !m.Urgent }), m)
	})
	return w
}

// startCatching takes what an earlier run's sockets held when it was killed, before anything newer is read.
func (in *intake) startCatching(o *bridge.Outbox, ports []*Port, saved *lastWords) *catcher.Catcher {
	if len(ports) == 0 {
		return nil
	}
	tell := func(err error) {
		o.Say("if this bridge is killed, the events that it has yet to read are lost: %v", err)
	}
	return catcher.Start(o.PathOf("cot-in-"+ports[0].name()), tell, func(all []catcher.Caught) bool {
		for _, c := range all {
			in.takeCaught(o, ports, c, saved)
		}
		return o.Save() == nil
	})
}

func (in *intake) takeCaught(o *bridge.Outbox, ports []*Port, c catcher.Caught, saved *lastWords) {
	var events []cot.Event
	var sums []uint64
	collect := func(e cot.Event) { events, sums = append(events, e), append(sums, keyOf(e)) }
	for e, err := range cot.Read(bytes.NewReader(c.Data)) {
		if err == nil && !e.IsControl() {
			collect(e)
		}
	}
	port, copies := new(Port), new(groupCopies)
	if at := slices.IndexFunc(ports, func(p *Port) bool { return p.name() == c.ID }); at >= 0 {
		port = ports[at]
	}
	for _, d := range c.Datagrams {
		if port.wants(d.Data, d.Control, copies) {
			parseDatagram(o.Bridge, datagram{data: d.Data}, collect)
		}
	}
	arrived := slices.MinFunc([]time.Time{c.At, time.Now()}, time.Time.Compare)
	take := in.judging(cotnet.Lost(xxhash.Sum64String(c.ID)), func(cot.Event) tidecast.Stamp { return in.stamper.stampAfter(&saved.stamp, arrived) }, func(e heardEvent) {
		m := port.messageOf(o, e)
		m.Placed = m.Group != "" && isDated(e.Event, arrived) // it may have lain in its socket for long, so any equal update is its copy
		if m.Body, m.IsCaught = e.Stamped(arrived), true; c.Datagrams == nil {
			e.noteSource(m, c.ID)
		}
		o.Add(m)
	})
	for _, e := range events[overlap(saved.sums[xxhash.Sum64String(c.ID)], sums):] {
		if in.recall(e.Subject(), saved); in.seniority.Admit(e, c.Turn, take) {
			o.Count(1, "left out the event %q, which came just before an earlier run was killed: it was found too late, and may be out of date", e.UID)
		}
	}
}

// recall learns what a caught event of that uid may have been passed by. The state has the alerts whose spools have gone.
func (in *intake) recall(uid string, saved *lastWords) {
	if in.alarms.knows(uid) {
		return
	}
	for _, e := range in.state.alertsOf(uid) {
		in.alarms.recall(e, 0)
	}
	for _, m := range saved.latest[uid] {
		if e, err := cot.Parse(m.Body); err == nil {
			in.alarms.recall(e, m.Source)
		}
	}
}

// noteSource lets a later run know the message among those that were caught on its connection.
func (e heardEvent) noteSource(m *bridge.Message, tapID string) {
	if e.sum != 0 {
		m.Source, m.Sum = xxhash.Sum64String(tapID), e.sum
	}
}

// overlap counts the caught events that had been saved too. Those are the last that were saved, and the first that were caught.
func overlap(saved, caught []uint64) (count int) {
	for count = min(len(saved), len(caught)); !slices.Equal(saved[len(saved)-count:], caught[:count]); count-- {
	}
	return count
}

// name is the same in each run that has the same flags.
func (p *Port) name() string { return fmt.Sprintf("%016x", xxhash.Sum64String(p.String())) }
