package ledger

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/testkit/longtest"
)

// hearer publishes events at one post, as a bridge does. An event's first letter is its subject, unless that is a dash.
// One that ends with a dash has lost its subject.
type hearer struct {
	*story
	post int
	name PublisherID
	sent uint64
	// behindSince, if set, is where the stream was when it had heard all that it has yet to publish.
	behindSince packet.Origin
}

func (s *story) placeAt(post int) packet.Origin {
	status := s.nodes[post].ledger.Status(s.now)
	return packet.Origin{Term: status.Term, Seq: status.Delivered}
}

func (h *hearer) hear(events string) {
	h.t.Helper()
	for event := range strings.FieldsSeq(events) {
		var outcome *Outcome
		if h.sent++; h.sent == 1 {
			h.name = PublisherID{'h', byte(h.post)}
		}
		label := packet.Label{Subject: strings.Trim(event[:1], "-"), Trailer: 2, Heard: h.behindSince}
		if strings.HasSuffix(event, "-") {
			label = label.WithoutSubject()
		}
		h.nodes[h.post].ledger.Offer(h.now, Offer{
			Publisher: h.name, Counter: h.sent, Body: fmt.Appendf(nil, "%s@%d", event, h.post), Urgent: event[0] == '!',
			Label: label, Done: func(_ time.Duration, o Outcome) { outcome = &o },
		})
		h.nodes[h.post].step()
		if h.await("an outcome", time.Minute, func() bool { return outcome != nil }); outcome.Verdict != Accepted {
			h.t.Fatalf("%s: %+v", event, outcome)
		}
	}
}

// expectEvents reads a node's stream from its start, and then only the urgent part of that.
func (s *story) expectEvents(id int, events string) {
	s.t.Helper()
	want := strings.Fields(events)
	for _, onlyUrgent := range []bool{false, true} {
		updates, err := s.nodes[id].ledger.readOn(&Progress{OnlyUrgent: onlyUrgent}, Cursor{}, 10_000, nil)
		must(s.t, err)
		var got []string
		for _, u := range updates {
			if len(u.Body) == 0 && !u.Superseded {
				s.t.Errorf("nothing marks number %d as an update that nobody published", u.Cursor.Seq)
			}
			if event, _, found := strings.Cut(string(u.Body), "@"); found || onlyUrgent {
				got = append(got, event)
			}
		}
		if !slices.Equal(got, want) {
			s.t.Errorf("node %d gives %q, not %q", id, got, want)
		}
		want = slices.DeleteFunc(want, func(event string) bool { return event[0] != '!' })
	}
}

func TestAnEventThatBothSidesOfASplitHeardIsReadOnce(t *testing.T) {
	long := strings.Repeat("long", testCapacity)
	for name, c := range map[string]struct{ loser, winner, backlog, want string }{
		"both hear all":                         {"a1 !1 a2 " + long, "a1 !1 a2 " + long, "", "a1 !1 a2 " + long},
		"each misses some":                      {"a1 a2 b1", "a2 a3", "", "a2 a3 a1 b1"},
		"a sender repeats itself":               {"a1 a1 a1 b1", "a1 b1 b1", "", "a1 b1 b1 a1 a1"},
		"and does so after the heal":            {"a1", "a1", "a1", "a1 a1"},
		"the winner's bridge is behind":         {"a1 a2 !1", "", "a1 a2 !1 a3", "a1 a2 !1 a3"},
		"both have heard the event before it":   {"a1 a2", "a1", "a2", "a1 a2"},
		"an older event would outrank it":       {"a2", "a1", "a2", "a1 a2 a2"},
		"two units have lost their subjects":    {"a1-", "b1-", "a1-", "b1- a1-"},
		"one unit has, and would be outranked":  {"a1-", "a2-", "a1-", "a2- a1- a1-"},
		"only the event that outranks it has":   {"a1", "a2-", "a1", "a2- a1 a1"},
		"only the outranked event has":          {"a1-", "a2", "a1-", "a2 a1- a1-"},
		"two events may be about anything":      {"-a", "-b", "-a", "-b -a -a"},
		"a cancelled alarm may be raised again": {"!1 !2", "", "!1", "!1 !2 !1"},
		"one event begins with all of other":    {"a12", "a1", "", "a1 a12"},
	} {
		t.Run(name, func(t *testing.T) {
			s := threeIslands(t)
			loser, winner := &hearer{story: s}, &hearer{story: s, post: 3}
			loser.hear(c.loser)
			s.takeOver(3)
			winner.hear(c.winner)
			winner.behindSince = s.placeAt(3)
			s.partition()
			s.run(20 * time.Second)
			s.expectEmptyShelves()
			winner.hear(c.backlog)
			first := strings.Fields(c.loser)[0]
			s.nodes[3].ledger.Offer(s.now, Offer{Publisher: PublisherID{'h'}, Counter: 1, Body: []byte(first + "@0"), MayLoseLabel: true, Done: func(_ time.Duration, o Outcome) {
				if o.Verdict != Accepted || !o.Repeat {
					t.Errorf("the loser's retry: %+v", o)
				}
			}})
			s.run(time.Second)
			s.expectEvents(1, c.want)
		})
	}
}

func TestAnEventThatThreeSidesHeardIsReadOnceAfterTwoRescues(t *testing.T) {
	s := threeIslands(t)
	s.takeOver(3)
	s.takeOver(6)
	for post, events := range []string{"a1 b1 c1", "a1 b1", "a1"} {
		(&hearer{story: s, post: 3 * post}).hear(events)
	}
	s.meet(0, 1)
	s.partition()
	s.run(30 * time.Second)
	s.expectEvents(1, "a1 b1 c1")
}

func TestAnEchoOfAThiefsCopyIsReadOnceHeIsRevoked(t *testing.T) {
	s := threeIslands(t)
	(&hearer{story: s}).hear("!1")
	s.crash(0)
	s.takeOver(3)
	(&hearer{story: s, post: 3}).hear("!1")
	s.meet(0, 1)
	s.expectEvents(1, "!1")
	s.crash(3)
	s.takeOver(6)
	s.revokeAt(6, 3)
	s.partition()
	s.run(30 * time.Second)
	s.expectEvents(1, "!1")
}

func TestABacklogIsToldFromAnEventThatIsSentAgainAfterTheHeal(t *testing.T) {
	longtest.Only(t)
	for name, meanwhile := range map[string]func(*hearer){
		"at once":    func(*hearer) {},
		"much later": func(s *hearer) { s.run(11 * time.Minute) },
		"at another post": func(s *hearer) {
			s.crash(3)
			s.takeOver(6)
			s.post = 6
		},
		"after a restart": func(s *hearer) {
			s.crash(3)
			s.start(3)
			s.run(20 * time.Second)
		},
	} {
		for _, c := range []struct {
			isBacklog            bool
			offered, want, state string
		}{{true, "a1 a2", "a1 a2 b1", "a2@0"}, {false, "a1", "a1 a2 b1 a1", "a1@W"}, {false, "a2", "a1 a2 b1 a2", "a2@W"}} {
			t.Run(name+" "+c.offered, func(t *testing.T) {
				s := threeIslands(t)
				(&hearer{story: s}).hear("a1 a2")
				s.takeOver(3)
				winner, heardAt := &hearer{story: s, post: 3}, s.placeAt(3)
				s.partition()
				if s.run(20 * time.Second); !c.isBacklog {
					heardAt = s.placeAt(3)
				}
				meanwhile(winner)
				winner.hear("b1")
				winner.behindSince = heardAt
				winner.hear(c.offered)
				s.run(2 * time.Second)
				s.expectEvents(1, c.want)
				s.expectInState("a", strings.Replace(c.state, "W", strconv.Itoa(winner.post), 1))
			})
		}
	}
}

func (s *story) expectInState(subject, want string) {
	s.t.Helper()
	keeper := s.nodes[1].ledger.keeper
	keeper.Advance(nil)
	if value := keeper.Table.Snapshot().Get(subject); value == "" || !strings.HasSuffix(string(value.Record().Body), want) {
		s.t.Errorf("the state has %q, not %s", value, want)
	}
}

// The loser hears the first of A, B, A. Until the winner has published the last, its stream is that of a sender who said only A, B.
func TestASenderWhoSaysAThenBThenAAcrossASplitEndsAtA(t *testing.T) {
	s := threeIslands(t)
	(&hearer{story: s}).hear("aA")
	s.takeOver(3)
	winner := &hearer{story: s, post: 3, behindSince: s.placeAt(3)}
	winner.hear("aB")
	s.partition()
	s.run(20 * time.Second)
	s.expectEvents(1, "aB aA")
	s.expectInState("a", "aB@3")
	winner.hear("aA")
	s.run(2 * time.Second)
	s.expectEvents(1, "aB aA aA")
	s.expectInState("a", "aA@3")
	for i, u := range s.streamAt(1) {
		if isSecondCopy := string(u.Body) == "aA@3"; u.Again != isSecondCopy {
			t.Errorf("update %d is %.20q, and says that it is a second copy: %v", i+1, u.Body, u.Again)
		}
	}
}

func TestABacklogWithACursorOfTheLosingSideIsReadOnce(t *testing.T) {
	s := threeIslands(t)
	loser := &hearer{story: s}
	loser.hear("b1")
	winner := &hearer{story: s, post: 3, behindSince: s.placeAt(0)}
	loser.hear("a1")
	s.takeOver(3)
	s.partition()
	s.run(20 * time.Second)
	winner.hear("a1")
	s.run(2 * time.Second)
	s.expectEvents(1, "b1 a1")
}

func TestAnEventThatWasSentAgainOnTheLosingSideComesWhole(t *testing.T) {
	for _, sameBridge := range []bool{false, true} {
		s := threeIslands(t)
		first := &hearer{story: s, behindSince: s.placeAt(0)}
		first.hear("a1 a2")
		second := &hearer{story: s, behindSince: s.placeAt(0)}
		if sameBridge {
			second = first
		}
		s.takeOver(3)
		s.partition()
		s.run(20 * time.Second)
		second.post = 3
		second.hear("a1")
		s.run(2 * time.Second)
		s.expectEvents(1, "a1 a2 a1")
	}
}

func TestAnEventThatIsSentAgainComesWholeThoughItWaitsThroughAnotherRescue(t *testing.T) {
	s := threeIslands(t)
	s.restart(6)
	(&hearer{story: s}).hear("a1 a2")
	s.takeOver(3)
	(&hearer{story: s, post: 3}).hear("b1")
	s.takeOver(6)
	s.restart(6) // so that its term is the highest
	s.awaitState(6, StateAccepting)
	s.meet(0, 2)
	winner := &hearer{story: s, post: 6, behindSince: s.placeAt(6)}
	s.partition()
	s.run(30 * time.Second)
	winner.hear("a1 b1")
	s.run(2 * time.Second)
	s.expectEvents(1, "a1 a2 b1 a1")
}

func TestASecondCopyThatBringsTheSubjectIsMarked(t *testing.T) {
	s := threeIslands(t)
	first, second := valueOf(1, 1, "a", "event@0"), valueOf(2, 1, "a", "event@3")
	first.Label.Trailer, second.Label.Trailer = 2, 2
	first.Label = first.Label.WithoutSubject()
	s.say(0, first)
	s.takeOver(3)
	second.Label.Heard = s.placeAt(3)
	s.heal()
	s.say(3, second)
	s.run(time.Second)
	if stream := s.streamAt(1); string(stream[len(stream)-1].Body) != "event@3" || !stream[len(stream)-1].Again {
		t.Errorf("the stream ends with %+v", stream[len(stream)-1])
	}
}
