package bridge

import (
	"net"
	"strings"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/api/cot"
)

// hearer is a bridge that hears a group, at a scripted post that gives it no lease.
type hearer struct {
	*groupWatch
	t    *testing.T
	node *scriptedNode
	port *Port
}

func newHearer(t *testing.T, stream ...string) *hearer { return newHearerIn(newShed(t), stream...) }

func newHearerIn(s *shed, stream ...string) *hearer {
	t := s.t
	h := &hearer{t: t, node: &scriptedNode{}, port: &Port{group: &net.UDPAddr{IP: net.IPv4(239, 2, 3, 1), Port: 6969}}}
	h.node.keep(0, 1, append([]string{"first"}, stream...)...)
	h.groupWatch = s.start().watchGroups([]*Port{h.port})
	h.Node, h.groups = client.New(h.node.start(t).HTTP, ""), nil
	return h
}

func (h *hearer) lookOnce() {
	h.node.Lock()
	s := survey{site: "site", post: h.Node, reader: h.Node, delivered: uint64(len(h.node.stream)), status: tidecast.Status{Accepting: true}}
	h.node.Unlock()
	if err := h.learn(s); err != nil {
		h.t.Fatal(err)
	}
	h.look(h.t.Context(), s)
}

func (h *hearer) hear(text string) *message {
	e, err := cot.Parse([]byte(text))
	if err != nil {
		h.t.Fatal(err)
	}
	h.addDatagram(h.port, e)
	return h.current.changed[len(h.current.changed)-1]
}

func gate(at string) string {
	return `<event uid="gate" type="b-m-p-s-m" stale="2100-01-01T00:00:00Z"` + at + `><point lat="1" lon="2"/></event>`
}

func published(text string, arrived time.Time) string {
	e, _ := cot.Parse([]byte(text))
	return string(cot.Stamp(e.XML, arrived))
}

const atNine = ` time="2020-01-01T09:00:00Z"`

func TestAnEarlierEventIsNotTakenForAnotherBridgesCopy(t *testing.T) {
	for _, c := range []struct {
		before, heard string
		age           time.Duration
	}{{atNine, strings.Replace(atNine, "09", "10", 1), 0}, {"", "", time.Minute}, {atNine, atNine, time.Minute}} {
		h := newHearer(t, published(gate(c.before), time.Now().Add(-c.age)))
		m := h.hear(gate(c.heard))
		if h.lookOnce(); m.Accepted {
			t.Errorf("%+v: it was dropped", c)
		}
	}
}

func TestAnUpdateStandsForOneEventThoughItWasPublishedBeforeThatWasHeard(t *testing.T) {
	h := newHearer(t)
	h.lookOnce()
	h.node.keep(1, 1, published(gate(atNine), time.Unix(1e9, 0))) // by a clock that is wrong
	h.lookOnce()
	first, second := h.hear(gate(atNine)), h.hear(gate(atNine))
	for h.lookOnce(); h.place.Seq < 2; { // a look may run out of time
		h.lookOnce()
	}
	third := h.hear(gate(atNine))
	if h.lookOnce(); !first.Accepted || second.Accepted || third.Accepted {
		t.Errorf("dropped: %v, %v, %v", first.Accepted, second.Accepted, third.Accepted)
	}
}

func TestWhatIsReadAfterAPauseIsWithheldWhateverLeaseWasHeld(t *testing.T) {
	h := newHearer(t)
	h.lookOnce()
	h.leased, h.lookedAt = map[string]bool{h.port.group.String(): true}, time.Now().Add(time.Hour)
	if h.hear(gate("")).withheld {
		t.Error("the lease counts for nothing")
	}
	if h.lookedAt = time.Now().Add(-time.Minute); !h.hear(gate("")).withheld {
		t.Error("a lease from before the pause still counts")
	}
}

func TestNothingIsLetGoWhileThePostMayBeCutOff(t *testing.T) {
	h, now := newHearer(t), time.Now()
	m := h.hear(gate(""))
	m.Arrived, h.acceptingSince, h.looked = now, now, map[*message]bool{m: true}
	if h.settle(now.Add(groupGrace), nil, tidecast.Status{PostWait: 2.9}, true); !m.withheld {
		t.Error("it was let go while the post had not answered an offer")
	}
	if h.settle(now.Add(groupGrace), nil, tidecast.Status{}, true); m.withheld {
		t.Error("it waits though the post has answered all")
	}
}

func TestARestartedBridgeTakesNoEventOfItsOwnForAnothersCopy(t *testing.T) {
	for _, heardAtOnce := range []bool{false, true} {
		s := newShed(t)
		h := newHearerIn(s)
		h.lookOnce()
		first, second := h.hear(gate("")), (*message)(nil)
		if heardAtOnce {
			second = h.hear(gate(""))
		}
		first.withheld = false
		h.openStream(0)
		if err := h.save(); err != nil || !first.isOffered() {
			t.Fatalf("it is not offered: %v", err)
		}
		h.report(0, tidecast.Attempt{Outcome: tidecast.Outcome{Verdict: tidecast.Accepted, Cursor: h.node.add(published(gate(""), time.Now()))}})
		if h.closeStream(0); second == nil {
			h.hear(gate(""))
		}
		if err := h.close(); err != nil {
			t.Fatal(err)
		}

		again := newHearerIn(s)
		again.node.add(published(gate(""), time.Now()))
		again.lookOnce()
		clear(again.foreign) // the shed looked before the site was known
		found, _ := again.adopt()
		for again.lookOnce(); again.place.Seq < 2 && again.held > 0; { // a look may run out of time
			again.lookOnce()
		}
		if len(found) != 1 || found[0].Accepted {
			t.Errorf("heard at once: %v; of %d that were saved, %d still wait", heardAtOnce, len(found), again.held)
		}
	}
}

func (n *scriptedNode) add(body string) tidecast.Cursor {
	n.keep(1, 1, body)
	n.Lock()
	defer n.Unlock()
	return n.stream[1].Cursor
}
