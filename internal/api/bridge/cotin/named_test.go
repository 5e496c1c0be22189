package cotin

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/client"
	"tidecast/internal/base/cot"
	"tidecast/internal/host/sleep"
	"tidecast/internal/testkit/bridgetest"
	"tidecast/internal/testkit/meshtest"
)

var group, direct = &Port{group: &net.UDPAddr{IP: net.IPv4(239, 2, 3, 1), Port: 6969}}, &Port{}

// loner is a bridge at a real post that never reads the stream for another bridge's events, nor stops withholding any.
// So only the post can keep an event from coming twice, and no timer can let one go.
type loner struct {
	*groupWatch
	t *testing.T
}

func newLoner(t *testing.T, post *meshtest.Node) loner {
	o := newBarn(t).open().Outbox
	o.Node = client.New(post.HTTP, "")
	return loner{watchGroups(o, []*Port{group}), t}
}

func (l loner) hear(port *Port, texts ...string) loner {
	for _, text := range texts {
		e, err := cot.Parse([]byte(text))
		if err != nil {
			l.t.Fatal(err)
		}
		addDatagram(l.Outbox, port, heardEvent{Event: e})
	}
	return l
}

// sendAllBut returns once no more than so many events wait.
func (l loner) sendAllBut(left int) {
	err := l.RunBeside(meshtest.Context(l.t), func(context.Context, bridge.Survey) bool { return true }, func(ctx context.Context) error {
		for l.Unaccepted() > left && sleep.For(ctx, bridge.SaveGap) {
		}
		l.Lock()
		defer l.Unlock()
		l.Drop(l.AllHeld())
		return ctx.Err()
	})
	if err != nil {
		l.t.Error(err)
	}
}

// worded is an event with its remarks. It has no time if that is zero.
func worded(uid, kind, remarks string, sent time.Time) string {
	at := ""
	if !sent.IsZero() {
		at = sent.UTC().Format(` time="2006-01-02T15:04:05Z"`)
	}
	return fmt.Sprintf(`<event uid=%q type=%q stale="2100-01-01T00:00:00Z"%s><point lat="1" lon="2"/><detail><remarks>%s</remarks></detail></event>`, uid, kind, at, remarks)
}

func expectRemarks(t *testing.T, node *meshtest.Node, want ...string) {
	t.Helper()
	var got []string
	last := node.Await("the events", func(s tidecast.Status) bool { return s.Delivered >= uint64(len(want)) }).Delivered
	bridge.ReadBack(meshtest.Context(t), client.New(node.HTTP, ""), tidecast.Cursor{}, last, func(u tidecast.Update) bool {
		e, _ := cot.Parse(u.Body)
		got = append(got, e.Remarks)
		return true
	})
	if !slices.Equal(got, want) {
		t.Errorf("the stream has %q, and not %q", got, want)
	}
}

func eachClock(t *testing.T, test func(t *testing.T, post *meshtest.Node, sent time.Time)) {
	t.Parallel()
	for name, sent := range map[string]time.Time{"right": time.Now(), "wrong": time.Unix(1e9, 0), "none": {}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, meshtest.Start(t, 3).Nodes[0], sent)
		})
	}
}

func TestAGroupsAlertThatWaitsLongAtThePostComesOnce(t *testing.T) {
	eachClock(t, func(t *testing.T, post *meshtest.Node, sent time.Time) {
		alarm, over := worded("boat", "b-a-o-tbl", "help", sent), worded("boat", "b-a-o-can", "over", sent)
		var all []loner
		for range 3 {
			l := newLoner(t, post)
			l.isPlaced = true
			all = append(all, l.hear(group, alarm, over, alarm))
			time.Sleep(2 * time.Millisecond) // so that their stamps differ
		}
		var together sync.WaitGroup
		for _, l := range all[:2] {
			together.Go(func() { l.sendAllBut(0) })
		}
		together.Wait()
		all[2].sendAllBut(0)
		expectRemarks(t, post, "help", "over", "help")
	})
}

func TestAnAlertPassesItsUnitsWithheldPositionAndNoOther(t *testing.T) {
	eachClock(t, func(t *testing.T, post *meshtest.Node, sent time.Time) {
		l := newLoner(t, post).hear(direct, worded("boat", "a-f-G", "heard alone", sent))
		l.hear(group, worded("boat", "a-f-G", "heard by both", sent), worded("boat", "b-a-o-tbl", "help", sent)).sendAllBut(1)
		expectRemarks(t, post, "heard alone", "help")
	})
}

func TestAnAlertThatIsSentAgainIsNewUnlessItsTimeShowsThatItIsNot(t *testing.T) {
	eachClock(t, func(t *testing.T, post *meshtest.Node, sent time.Time) {
		alarm := worded("boat", "b-a-o-tbl", "help", sent)
		for range 2 {
			l := newLoner(t, post)
			l.heardAfter, l.isPlaced = post.Await("a status", func(tidecast.Status) bool { return true }).Delivered, true
			for _, m := range l.hear(group, alarm, alarm).AllHeld() {
				m.Arrived = m.Arrived.Add(time.Minute) // or the last run's would be near enough to be another bridge's copies
			}
			l.sendAllBut(0)
		}
		if time.Since(sent) < time.Hour {
			expectRemarks(t, post, "help")
		} else {
			expectRemarks(t, post, "help", "help", "help", "help")
		}
	})
}

func TestChatMessagesKeepTheirOrder(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	l, said := newLoner(t, post), []string{}
	for i := range 2 * namedAtOnce {
		said = append(said, fmt.Sprint("message-", i))
		l.hear(direct, worded(said[i], "b-t-f", said[i], time.Now()))
	}
	l.sendAllBut(0)
	expectRemarks(t, post, said...)
}

// A rescue passes over an update that the stream has under the same name and with the same bytes.
func TestChatIsOfferedInTheSameBytesHoweverLateAndByWhicheverBridge(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	var l loner
	var e cot.Event
	for time.Since(e.Time) >= sameMoment { // unless this machine stalls, that is once
		chat := worded("boat", "b-t-f", "help", time.Now())
		l = newLoner(t, post).hear(direct, chat)
		e, _ = cot.Parse([]byte(chat))
	}
	l.AllHeld()[0].Arrived = time.Now().Add(-time.Minute)
	l.sendAllBut(0)
	bodies := make(chan []byte, 1)
	bodies <- cot.Stamp(e.XML, e.Time)
	close(bodies)
	var answer tidecast.Attempt
	again := tidecast.Stream{Publisher: tidecast.Publisher{Name: nameOf(keyOf(e), 1)}, Bodies: bodies, Report: func(a tidecast.Attempt) { answer = a }}
	if err := post.PublishStream(meshtest.Context(t), again); err != nil || !answer.Repeat {
		t.Errorf("the post does not know it: %v", err)
	}
}

func TestAnAlertIsOfferedInTheSameBytesHoweverLate(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	l := newLoner(t, post).hear(direct, worded("boat", "b-a-o-tbl", "help", time.Now()))
	m, bodies := l.AllHeld()[0], make(chan []byte, 1)
	heard, _ := l.BodyOf(m)
	bodies <- heard
	close(bodies)
	m.Arrived = time.Now().Add(-time.Minute)
	l.sendAllBut(0)
	var answer tidecast.Attempt
	again := tidecast.Stream{Publisher: tidecast.Publisher{Name: nameOf(m.Key, 1)}, Bodies: bodies, Report: func(a tidecast.Attempt) { answer = a }}
	if err := post.PublishStream(meshtest.Context(t), again); err != nil || !answer.Repeat {
		t.Errorf("the post does not know it: %v", err)
	}
}

// The post knows a second copy by its name and by the bytes before its trailer.
func TestAnAlertIsTheSameUpdateByWhicheverBridge(t *testing.T) {
	alarm, _ := cot.Parse([]byte(worded("boat", "b-a-o-tbl", "help", time.Now())))
	here := messageOf(newBarn(t).open().Outbox, heardEvent{Event: alarm})
	there := messageOf(newBarn(t).open().Outbox, heardEvent{Event: alarm})
	there.Body = cot.Stamp(alarm.XML, time.Now().Add(time.Minute))
	known := func(m *bridge.Message) string {
		update := m.Update()
		return nameOf(m.Key, 1) + string(update[:len(update)-labelOf(update).Trailer])
	}
	if !isNamed(here) || known(here) != known(there) {
		t.Errorf("one bridge offers %s, and another %s", known(here), known(there))
	}
}

func TestAnAlertWhoseNameIsOnAnEchoIsNotSentAgain(t *testing.T) {
	t.Parallel()
	node := &bridgetest.ScriptedNode{Stream: []tidecast.Update{{Cursor: bridgetest.Place(1, 1), Time: time.Now()}}}
	l := newLoner(t, node.Start(t)).hear(direct, worded("boat", "b-a-o-tbl", "help", time.Now()))
	e := &namedEvent{Message: l.AllHeld()[0], final: true}
	if !newNamedSender(l.groupWatch).conclude(meshtest.Context(t), l.Node, e, tidecast.Outcome{Verdict: tidecast.Refused, Last: 1}) || !e.Accepted {
		t.Error("the alert still waits")
	}
}

func TestChatThatSeveralBridgesOfferKeepsItsOrder(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	all := []loner{newLoner(t, post), newLoner(t, post), newLoner(t, post)}
	var said []string
	for n := range 500 {
		said = append(said, fmt.Sprint(n))
		text := worded(fmt.Sprint("chat-", n, rand.Text(), rand.Text(), rand.Text()), "b-t-f", said[n], time.Now())
		for _, l := range all {
			l.hear(group, text)
		}
	}
	var together sync.WaitGroup
	for _, l := range all {
		together.Go(func() { l.sendAllBut(0) })
	}
	together.Wait()
	expectRemarks(t, post, said...)
}
