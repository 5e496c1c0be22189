package cotin

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/client"
	"tidecast/internal/base/cot"
	"tidecast/internal/testkit/bridgetest"
	"tidecast/internal/testkit/meshtest"
)

// hearer is a bridge that hears a group, at a scripted post that gives it no lease.
type hearer struct {
	*groupWatch
	t    *testing.T
	node *bridgetest.ScriptedNode
	port *Port
}

func newHearer(t *testing.T, stream ...string) *hearer { return newHearerIn(newBarn(t), stream...) }

func newHearerIn(s *barn, stream ...string) *hearer {
	t := s.t
	h := &hearer{t: t, node: &bridgetest.ScriptedNode{}, port: &Port{group: &net.UDPAddr{IP: net.IPv4(239, 2, 3, 1), Port: 6969}}}
	h.node.Keep(0, 1, append([]string{"first"}, stream...)...)
	h.groupWatch = watchGroups(s.open().Outbox, []*Port{h.port})
	h.Node, h.groups = client.New(h.node.Start(t).HTTP, ""), nil
	return h
}

func (h *hearer) lookOnce() {
	h.node.Lock()
	s := bridge.Survey{Site: "site", Post: h.Node, Reader: h.Node, Delivered: uint64(len(h.node.Stream)), Status: tidecast.Status{Accepting: true}}
	h.node.Unlock()
	if err := h.Learn(s); err != nil {
		h.t.Fatal(err)
	}
	h.look(h.t.Context(), s)
}

func (h *hearer) hear(text string) *bridge.Message {
	e, err := cot.Parse([]byte(text))
	if err != nil {
		h.t.Fatal(err)
	}
	addDatagram(h.Outbox, h.port, heardEvent{Event: e})
	return slices.MaxFunc(h.AllHeld(), bridge.ByArrival)
}

func gate(at string) string {
	return `<event uid="gate" type="b-m-p-s-m" stale="2100-01-01T00:00:00Z"` + at + `><point lat="1" lon="2"/></event>`
}

func published(text string, arrived time.Time) string {
	e, _ := cot.Parse([]byte(text))
	return string(cot.Stamp(e.XML, arrived))
}

// cutOffTime outlasts the time for which a post accepts once it has lost its witnesses.
const cutOffTime = 6 * time.Second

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
	h.node.Keep(1, 1, published(gate(atNine), time.Unix(1e9, 0))) // by a clock that is wrong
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

func TestAnEventThatCameAsTheBridgeStartedIsLookedForBeforeItsFirstCount(t *testing.T) {
	h := newHearer(t, published(gate(atNine), time.Now().Add(time.Minute))) // so that a slow test is in time too
	h.lookOnce()
	m := h.hear(gate(atNine))
	for h.lookOnce(); h.place.Seq < 2; { // a look may run out of time
		h.lookOnce()
	}
	if !m.Accepted {
		t.Error("the other bridge's copy was not found")
	}
}

func TestWhatIsReadAfterAPauseIsWithheldWhateverLeaseWasHeld(t *testing.T) {
	h := newHearer(t)
	h.lookOnce()
	h.leased, h.lookedAt = map[string]bool{h.port.group.String(): true}, time.Now().Add(time.Hour)
	if h.hear(gate("")).Withheld {
		t.Error("the lease counts for nothing")
	}
	if h.lookedAt = time.Now().Add(-time.Minute); !h.hear(gate("")).Withheld {
		t.Error("a lease from before the pause still counts")
	}
}

func TestARestartedBridgeTakesNoEventOfItsOwnForAnothersCopy(t *testing.T) {
	for _, heardAtOnce := range []bool{false, true} {
		s := newBarn(t)
		h := newHearerIn(s)
		h.lookOnce()
		first, second := h.hear(gate("")), (*bridge.Message)(nil)
		if heardAtOnce {
			second = h.hear(gate(""))
		}
		first.Withheld = false
		stream := h.OpenStream(0)
		if err := h.Save(); err != nil || !first.IsOffered() {
			t.Fatalf("it is not offered: %v", err)
		}
		stream.Report(tidecast.Attempt{Outcome: tidecast.Outcome{Verdict: tidecast.Accepted, Cursor: h.node.Add(published(gate(""), time.Now()))}})
		if h.CloseStream(0); second == nil {
			h.hear(gate(""))
		}
		if err := h.Close(); err != nil {
			t.Fatal(err)
		}

		again := newHearerIn(s)
		again.node.Add(published(gate(""), time.Now()))
		again.lookOnce()
		found, _ := again.Adopt()
		for again.lookOnce(); again.place.Seq < 2 && again.Unaccepted() > 0; { // a look may run out of time
			again.lookOnce()
		}
		if len(found) != 1 || found[0].Accepted {
			t.Errorf("heard at once: %v; of %d that were saved, %d still wait", heardAtOnce, len(found), again.Unaccepted())
		}
	}
}

// hearMarkers gives events that were heard a minute ago, at a post that has accepted all that time.
func (h *hearer) hearMarkers(count int) (texts []string, heard []*bridge.Message) {
	h.lookOnce()
	h.acceptingSince = time.Now().Add(-time.Hour)
	for i := range count {
		text := strings.Replace(gate(atNine), "gate", fmt.Sprint("marker-", i), 1)
		m := h.hear(text)
		m.Arrived = h.acceptingSince.Add(59*time.Minute + time.Duration(i))
		texts, heard = append(texts, text), append(heard, m)
	}
	return texts, heard
}

// lookFor repeats a look that runs out of time.
func (h *hearer) lookFor(text string) {
	for end := h.node.Add(published(text, time.Now())); ; {
		if h.lookOnce(); h.place.Seq >= end.Seq || len(h.looked) == 0 {
			return
		}
	}
}

func TestAFirstBridgeThatHadABacklogIsWaitedForUntilItsLeaseMustHaveEnded(t *testing.T) {
	h := newHearer(t)
	texts, heard := h.hearMarkers(2)
	if h.lookFor(texts[0]); len(h.lateCopies) == 0 {
		t.Fatal("the copy is not taken for a late one")
	}
	for passed := time.Duration(0); passed < 20*time.Second; passed += bridge.SurveyGap {
		if h.settle(h.lateCopies[0].seen.Add(passed), nil, true); !heard[1].Withheld && passed < cutOffTime {
			t.Fatalf("the backlog was let go after %v", passed)
		}
	}
	if heard[1].Withheld {
		t.Error("it waits for good")
	}
}

func TestWhatWasLetGoWithoutALeaseIsWithheldAgainWhenTheFirstBridgeGoesOn(t *testing.T) {
	h := newHearer(t)
	texts, heard := h.hearMarkers(2)
	if h.lookOnce(); heard[0].Withheld {
		t.Fatal("it waits for a bridge that has published nothing")
	}
	if h.lookFor(texts[0]); !heard[0].Accepted || !heard[1].Withheld {
		t.Errorf("the one that is published is dropped: %v; the other is withheld: %v", heard[0].Accepted, heard[1].Withheld)
	}
}

func TestABridgesOwnBacklogAtThePostDoesNotHoldBackWhatItHasLetGo(t *testing.T) {
	h := newHearer(t)
	_, heard := h.hearMarkers(1)
	h.lookOnce()
	s := bridge.Survey{Site: "site", Post: h.Node, Reader: h.Node, Delivered: 1, Status: tidecast.Status{Accepting: true, Waiting: 5, PostWait: 1}}
	if h.look(t.Context(), s); heard[0].Withheld {
		t.Error("it is withheld again")
	}
}

func TestAnUpdateThatMayBeTheBridgesOwnCancelsNoEqualEvent(t *testing.T) {
	h := newHearer(t)
	h.lookOnce()
	h.hear(gate("")).Withheld = false
	h.OpenStream(0)
	_ = h.Save()
	second := h.hear(gate(""))
	if h.lookFor(gate("")); second.Accepted { // before the post's answer has come
		t.Error("the second was dropped")
	}
}

func TestNoRoutineEventIsLetGoWhileABridgeThatStandsStillMayHaveTheLease(t *testing.T) {
	for name, age := range map[string]time.Duration{"new": 0, "saved": time.Minute} {
		h, now := newHearer(t), time.Now()
		m := h.hear(gate(""))
		m.Arrived, h.acceptingSince, h.looked = now.Add(-age), now.Add(age-time.Minute), map[*bridge.Message]bool{m: true}
		if h.settle(now.Add(cutOffTime+bridge.SurveyGap), nil, true); !m.Withheld {
			t.Errorf("a %s event was let go", name)
		}
		if h.settle(now.Add(10*time.Second), nil, true); m.Withheld {
			t.Errorf("a %s event still waits", name)
		}
	}
}

func TestAWithheldOfferHoldsUpNoAlertAndOutwaitsALeaseButNotAnOverload(t *testing.T) {
	h := newHearer(t)
	_, heard := h.hearMarkers(1)
	heard[0].Withheld = false
	h.OpenStream(0)
	if err := h.Save(); err != nil || !heard[0].IsOffered() {
		t.Fatalf("it is not offered: %v", err)
	}
	h.CloseStream(0)
	heard[0].Withheld, h.acceptingSince = true, time.Now().Add(time.Hour) // as after a restart
	overloaded := tidecast.Status{Accepting: true, Waiting: 5}
	if !h.look(t.Context(), bridge.Survey{Site: "site", Post: h.Node, Reader: h.Node, Delivered: 1, Status: overloaded}) {
		t.Error("the bridge may send nothing")
	}
	sender := bridgetest.NewModelStreams(h.Outbox, bridgetest.NewModelPost(t))
	h.Add(&bridge.Message{Subject: "alert", Body: []byte("alert"), Urgent: true})
	if sender.SendAll(); len(sender.Post.Log) != 1 || sender.Post.Log[0] != "alert" {
		t.Errorf("it published %.20q", sender.Post.Log)
	}
	for _, passed := range []time.Duration{cutOffTime, 10 * time.Second} {
		h.behindAt = h.acceptingSince.Add(passed)
		if h.settle(h.behindAt, nil, true); heard[0].Withheld != (passed == cutOffTime) {
			t.Errorf("withheld after %v: %v", passed, heard[0].Withheld)
		}
	}
}

func TestABridgeThatWakesOffersNoGroupsEventBeforeItHasLooked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &hearer{t: t, port: &Port{group: &net.UDPAddr{IP: net.IPv4(239, 2, 3, 1), Port: 6969}}}
		h.groupWatch = watchGroups(newBarn(t).open().Outbox, []*Port{h.port})
		h.noteLook(bridge.Survey{})
		h.setLeases(map[string]bool{h.port.group.String(): true})
		m := h.hear(gate(""))
		h.OpenStream(0)
		time.Sleep(10 * time.Second)
		if err := h.Save(); err != nil || m.IsOffered() {
			t.Errorf("it is offered on a lease that has ended: %v", err)
		}
	})
}

func (h *hearer) hearBoat(second int, age time.Duration) (string, *bridge.Message) {
	text := strings.Replace(gate(fmt.Sprintf(` time="2020-01-01T09:00:%02dZ"`, second)), "b-m-p-s-m", "a-f-G", 1)
	m := h.hear(text)
	m.Arrived = m.Arrived.Add(-age)
	return text, m
}

func TestAPositionThatOnlyTheSecondBridgeHearsIsNotReplacedWhileItHasItsWait(t *testing.T) {
	h := newHearer(t)
	h.hearMarkers(0)
	_, first := h.hearBoat(0, time.Minute)
	h.hearBoat(5, 0)
	if !first.Accepted {
		t.Error("positions pile up behind an overload")
	}
	h = newHearer(t)
	h.hearMarkers(0)
	_, first = h.hearBoat(0, 0)
	h.hearBoat(5, 0)
	synctest.Test(t, func(*testing.T) { // where no time passes
		first.Arrived, first.Withheld = time.Now().Add(-routineGrace-bridge.SurveyGap), false
		h.OpenStream(0)
		_ = h.Save()
	})
	if !first.IsOffered() {
		t.Error("it gave way to one that has yet to wait")
	}
}

func TestAPositionThatAnotherBridgeHasPublishedReplacesThoseBeforeIt(t *testing.T) {
	h := newHearer(t)
	h.lookOnce()
	h.acceptingSince = time.Now().Add(time.Hour)
	_, older := h.hearBoat(0, 0)
	text, _ := h.hearBoat(1, 0)
	_, newer := h.hearBoat(2, 0)
	newer.Arrived, older.Arrived = newer.Arrived.Add(time.Hour), older.Arrived.Add(time.Hour)
	if h.lookFor(text); !older.Accepted || newer.Accepted || h.Unaccepted() != 1 {
		t.Errorf("dropped: the older %v, the newer %v; %d are held", older.Accepted, newer.Accepted, h.Unaccepted())
	}
}

func TestARepeatThatTheFirstBridgeHasMissedIsNoSignOfABacklog(t *testing.T) {
	h := newHearer(t)
	texts, heard := h.hearMarkers(2)
	h.hear(texts[0]).Arrived = time.Now().Add(time.Hour) // however slow the look is
	if h.lookFor(texts[0]); heard[1].Withheld {
		t.Error("a marker that only this bridge has heard still waits")
	}
}

func TestABacklogOfLaterEventsHoldsBackNoEarlierOne(t *testing.T) {
	h := newHearer(t)
	texts, heard := h.hearMarkers(2)
	heard[1].Arrived = heard[1].Arrived.Add(8 * time.Second)
	if h.lookFor(texts[1]); heard[0].Withheld {
		t.Error("it waits for a bridge that is past it")
	}
}

func TestANewLeaseLetsNoRoutineEventGoUntilThePostHasDeliveredWhatItHad(t *testing.T) {
	h := newHearer(t)
	_, heard := h.hearMarkers(1)
	m, now := heard[0], time.Now()
	h.leased, h.acceptingSince, h.looked = map[string]bool{m.Group: true}, now, map[*bridge.Message]bool{m: true}
	for _, passed := range []time.Duration{0, groupGrace} {
		if h.settle(now.Add(passed), nil, true); m.Withheld != (passed == 0) {
			t.Errorf("withheld after %v: %v", passed, m.Withheld)
		}
	}
}

func TestAGroupsEventThatAnotherBridgeHasPublishedIsDroppedAndNoOther(t *testing.T) {
	mesh := meshtest.Start(t, 3)
	post, port := client.New(mesh.Nodes[0].HTTP, ""), &Port{group: &net.UDPAddr{IP: net.IPv4(239, 2, 3, 1), Port: 6969}}
	s := newBarn(t)
	o := s.open()
	o.Node = post
	w, ctx := watchGroups(o.Outbox, []*Port{port}), t.Context()
	look := func(before func(*bridge.Survey)) bool {
		found, err := o.Survey(ctx)
		if before(&found); err != nil || o.Learn(found) != nil {
			t.Fatal(err)
		}
		return w.look(ctx, found)
	}
	hear := func(uid string) []byte {
		e, _ := cot.Parse([]byte(bridgetest.EventText(uid, uid, time.Hour)))
		addDatagram(o.Outbox, port, heardEvent{Event: e})
		return e.XML
	}
	for !w.leased[port.group.String()] {
		look(func(*bridge.Survey) {})
	}
	offered := hear("offered as the post failed")
	o.Offer(0)
	_ = o.Save()
	noPost := func(s *bridge.Survey) { s.Post, s.Status = nil, tidecast.Status{} }
	if look(noPost) {
		t.Error("its stream may keep an offer that another bridge may have published")
	}
	o.HangUp(0)
	if look(noPost); o.Offer(0) {
		t.Error("it has sent that offer")
	}
	both, _ := hear("heard by both"), hear("heard only here")
	bodies := make(chan []byte, 2)
	bodies <- offered
	bodies <- both
	if close(bodies); post.Publish(ctx, tidecast.Stream{Bodies: bodies}) != nil {
		t.Fatal("the other bridge could not publish")
	}
	bridgetest.AwaitUpdate(mesh.Nodes[0], 2)
	for slices.ContainsFunc(o.AllHeld(), func(m *bridge.Message) bool { return m.Withheld }) {
		look(func(*bridge.Survey) {})
	}
	if o.SendAll(); len(s.post.Log) != 1 || !strings.Contains(s.post.Log[0], "heard only here") {
		t.Errorf("it published %.40q", s.post.Log)
	}
}

func TestAnEventHasOneKeyWhicheverBridgeFillsInItsTime(t *testing.T) {
	event := func(when string) cot.Event {
		e, _ := cot.Parse([]byte(gate(when)))
		return e
	}
	if keyOf(event("")) != timelessKeyOf(event(` time="2030-01-01T00:00:00.000Z"`)) {
		t.Error("the keys differ")
	}
}
