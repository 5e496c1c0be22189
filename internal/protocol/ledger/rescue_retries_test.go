package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/rescue"
	"tidecast/internal/testkit/longtest"
)

func TestARetryGivesItsSubjectBackOnceItsFirstCopyIsKnown(t *testing.T) {
	for _, newest := range []string{"closed", ""} {
		s, _ := twoPosts(t)
		s.say(losingPost, valueOf(1, 1, "a", "open"))
		first := s.say(winningPost, valueOf(3, 1, "a", newest)).Cursor
		s.say(winningPost, valueOf(1, 1, "a", "open"))
		s.heal()
		s.expectValue("a", newest)
		stream := s.streamAt(1)
		if again := stream[len(stream)-1]; !again.Again || again.Origin != first || again.Name != stream[first.Seq-1].Name {
			t.Errorf("the stream ends with %+v", again)
		}
		if retried := s.say(winningPost, valueOf(3, 1, "a", newest)).Cursor; retried != first {
			t.Errorf("number %d is retried, and is said to be %d", first.Seq, retried.Seq)
		}
	}
}

// Each branch has a value that the winner's retry seems to follow, and the first copy that the other needs.
func TestAThirdSidesValueComesBackFromUnderARetry(t *testing.T) {
	s, _ := twoPosts(t)
	s.takeOver(6)
	s.say(0, valueOf(1, 1, "a", "open"))
	for counter := range uint64(8 * packet.BlockSize) {
		s.say(3, valueOf(7, counter+1, "", "filler"))
	}
	s.say(3, valueOf(2, 1, "b", "open"))
	s.say(3, valueOf(3, 1, "a", "closed"))
	s.say(0, valueOf(4, 1, "b", "closed"))
	for counter := range uint64(2 * packet.BlockSize) {
		s.say(0, valueOf(5, counter+1, "", "filler"))
		s.say(3, valueOf(6, counter+1, "", "filler"))
	}
	s.say(6, valueOf(1, 1, "a", "open"))
	s.say(6, valueOf(2, 1, "b", "open"))
	s.heal()
	s.expectValue("a", "closed")
	s.expectValue("b", "closed")
	if slices.ContainsFunc(s.streamAt(1), func(u Update) bool { return u.Again }) {
		t.Error("a value came twice, though both branches were in reach")
	}
}

// No post can both give "closed" once and end at it: see journal/bugs/value-comes-again-after-a-split.md.
func TestUntilTheSidesMeetARetryIsLikeANewUpdate(t *testing.T) {
	var streams [2]string
	for run, want := range []string{"closed open", "closed open closed"} {
		s, _ := twoPosts(t)
		read := func() (values string) {
			for _, u := range s.streamAt(winningPost) {
				if u.Label.Subject == "road" && !u.Superseded {
					values += " " + string(u.Body)
				}
			}
			return values[1:]
		}
		s.say(losingPost, valueOf(byte(2-run), 1, []string{"other", "road"}[run], "open"))
		s.say(winningPost, valueOf(3, 1, "road", "closed"))
		s.say(winningPost, valueOf(1, 1, "road", "open"))
		s.run(time.Second)
		streams[run] = read()
		if s.heal(); read() != want {
			t.Errorf("run %d ends with %q", run, read())
		}
	}
	if streams[0] != streams[1] {
		t.Errorf("the winner could tell the runs apart: %q", streams)
	}
}

// startRescue has the loser accept that update behind a backlog, and the winner a later one of its subject.
func startRescue(t *testing.T, first Offer, later string) *story {
	s, _ := twoPosts(t)
	for n := range uint64(300) {
		s.say(losingPost, valueOf(2, n+1, "other", strings.Repeat("x", 1000)))
	}
	s.say(losingPost, first)
	s.say(winningPost, valueOf(3, 1, "a", later))
	s.run(time.Second)
	winner := s.nodes[winningPost].ledger
	before := winner.Delivered()
	if first.Urgent { // it would come back at once
		s.unheard = func(_ int, kind message.Kind) bool { return kind == message.KindParcel }
	}
	s.partition()
	s.await("the rescue's start", time.Minute, func() bool { return winner.Delivered() > before || first.Urgent && winner.Status(s.now).Stranded > 0 })
	return s
}

func TestARetryDuringARescueWaitsForItsFirstCopy(t *testing.T) {
	for _, later := range []string{"closed", ""} {
		s := startRescue(t, valueOf(1, 1, "a", "open"), later)
		s.say(winningPost, valueOf(1, 1, "a", "open"))
		s.heal()
		if s.expectValue("a", later); slices.ContainsFunc(s.streamAt(winningPost), func(u Update) bool { return u.Again }) {
			t.Errorf("the retry replaced %q, which had to come again", later)
		}
	}
}

func TestAnUrgentRetryDuringARescueGoesAtOnceWithNoVerdict(t *testing.T) {
	order, fresh := valueOf(1, 1, "a", "open"), valueOf(4, 1, "b", "new")
	order.Urgent, fresh.New = true, true
	s := startRescue(t, order, "closed")
	retried, other := s.say(winningPost, order).Cursor, s.say(winningPost, fresh).Cursor
	s.unheard = nil
	s.meet() // a link loses nothing unless it ends
	s.heal()
	s.expectValue("a", "closed")
	if stream := s.streamAt(winningPost); stream[retried.Seq-1].Recovered || !stream[retried.Seq-1].Unjudged || stream[other.Seq-1].Unjudged {
		t.Errorf("the retry came as %+v, and a new update as %+v", stream[retried.Seq-1], stream[other.Seq-1])
	}
}

func TestAStampedValueThatHasLostDoesNotComeAgain(t *testing.T) {
	s, _ := twoPosts(t)
	stamped := func(publisher byte, value string, clock uint64) Offer {
		offer := valueOf(publisher, 1, "a", value)
		offer.Label.Stamp = packet.Stamp{Clock: packet.Clock{Low: clock}, Run: 1}
		return offer
	}
	s.say(losingPost, stamped(1, "higher", 2))
	s.say(winningPost, stamped(3, "lower", 1))
	s.say(winningPost, stamped(1, "higher", 2))
	s.heal()
	s.expectValue("a", "higher")
	if stream := s.streamAt(winningPost); slices.ContainsFunc(stream, func(u Update) bool { return u.Again }) {
		t.Errorf("the stream ends with %+v", stream[len(stream)-1])
	}
}

func TestAFirstTryThatWasNeverAcceptedDatesNoRetry(t *testing.T) {
	s := newStory(t, [][2]int{{0, 1}, {1, 2}, {0, 2}})
	s.wallClock = s.trueClock
	tried := packet.Record{Publisher: PublisherID{'v', 1}, Counter: 1, Body: []byte("open"), Time: s.trueClock()}
	tried, _ = tried.WithLabel(packet.Label{Subject: "a"})
	last := s.say(0, valueOf(2, 1, "b", "accepted")).Cursor
	tried.Origin = packet.Origin{Term: last.Term, Seq: last.Seq + 1}
	s.run(5 * time.Second)
	s.restart(0)
	s.await("a sure term", time.Minute, func() bool { return s.accepting(0) && s.nodes[0].ledger.term.Sure })
	s.say(0, valueOf(3, 1, "a", "closed"))
	s.say(0, valueOf(1, 1, "a", "open"))
	for desk, turn := s.nodes[0].ledger.desk, 0; turn < 3; turn++ {
		desk.Recover(s.now, tried, rescue.Heard{}, 0.5)
		desk.Restate(s.now)
		s.nodes[0].step()
		s.run(time.Second)
	}
	s.expectValue("a", "open")
}

func TestARetryOnABranchWithASlowClockGivesNothingBack(t *testing.T) {
	s, ahead := twoPosts(t)
	s.say(winningPost, valueOf(3, 1, "a", "old"))
	s.say(winningPost, valueOf(1, 1, "a", "new"))
	*ahead = -time.Hour
	s.say(losingPost, valueOf(1, 1, "a", "new"))
	*ahead = 0
	s.heal()
	s.expectValue("a", "new")
}

// Publishers move between the sides, and send any of their earlier updates again. Sides meet and part, and posts restart.
func TestEachSubjectEndsAtTheUpdateThatWasFirstAcceptedLast(t *testing.T) {
	for seed := range longtest.Seeds(uint64(120)) {
		random := rand.New(rand.NewPCG(seed, 1))
		s, _ := twoPosts(t)
		meetings := [][]int{{0, 1}, {}}[random.IntN(2):]
		if seed%3 > 0 {
			s.takeOver(6)
			meetings = [][]int{{0, 1}, {0, 2}, {1, 2}, {}}[random.IntN(4):]
		}
		var said []Offer
		want, counters := map[string]string{}, map[byte]uint64{}
		for _, meeting := range meetings {
			for range 10 {
				posts := slices.DeleteFunc([]int{0, 3, 6}, func(id int) bool { return !s.accepting(id) })
				post := posts[random.IntN(len(posts))]
				if len(said) > 0 && random.IntN(5) < 2 {
					retry, answered := said[random.IntN(len(said))], false
					retry.Done = func(time.Duration, Outcome) { answered = true } // not every post can take it
					s.nodes[post].ledger.Offer(s.now, retry)
					s.nodes[post].step()
					s.await("an outcome", time.Minute, func() bool { return answered })
					continue
				}
				publisher, subject, value := byte(1+random.IntN(6)), fmt.Sprint(random.IntN(2)), []string{fmt.Sprint(len(said)), ""}[random.IntN(4)/3]
				counters[publisher]++
				said, want[subject] = append(said, valueOf(publisher, counters[publisher], subject, value)), value
				s.say(post, said[len(said)-1])
			}
			if s.meet(meeting...); random.IntN(3) == 0 {
				s.takeOver(3 * random.IntN(2))
			}
		}
		s.heal()
		for subject, value := range want {
			s.expectValue(subject, value)
		}
		got := map[Name]bool{}
		for _, u := range s.streamAt(1) {
			if got[u.Name] != u.Again {
				t.Errorf("number %d has come before: %v, and says so: %v", u.Cursor.Seq, got[u.Name], u.Again)
			}
			got[u.Name] = true
		}
		if t.Failed() {
			t.Fatalf("with seed %d", seed)
		}
	}
}

// Each losing side has the first copy of one update, and a retry of the other.
func TestARetryOnOneBranchWaitsForItsFirstCopyOnAnother(t *testing.T) {
	s, _ := twoPosts(t)
	s.takeOver(6)
	s.say(0, valueOf(1, 1, "a", "open"))
	s.say(3, valueOf(2, 1, "b", "open"))
	s.say(6, valueOf(3, 1, "a", "closed"))
	s.say(6, valueOf(4, 1, "b", "closed"))
	s.say(3, valueOf(1, 1, "a", "open"))
	s.say(0, valueOf(2, 1, "b", "open"))
	s.heal()
	s.expectValue("a", "closed")
	s.expectValue("b", "closed")
	for _, u := range s.streamAt(6) {
		if u.Again || string(u.Body) == "open" && !u.Superseded {
			t.Errorf("readers get %q for %q, again: %v", u.Body, u.Label.Subject, u.Again)
		}
	}
}

// The last of the retries may follow a new value, which then stands.
func TestAValueComesBackFromUnderAnyNumberOfRetries(t *testing.T) {
	for _, c := range []struct{ retries, newAfter int }{{64, -1}, {70, -1}, {300, -1}, {300, 3}, {300, 200}} {
		s, _ := twoPosts(t)
		reading := func(i int) Offer {
			offer := valueOf(0, 1, "a", fmt.Sprint("open ", i))
			offer.Publisher = keyNumber(i + 1)
			return offer
		}
		for i := range c.retries {
			s.say(losingPost, reading(i))
		}
		want := "closed"
		s.say(winningPost, valueOf(3, 1, "a", want))
		for i := range c.retries {
			if s.say(winningPost, reading(i)); i == c.newAfter {
				want = "flooded"
				s.say(winningPost, valueOf(4, 1, "a", want))
			}
		}
		s.heal()
		s.expectValue("a", want)
	}
}

// The losers meet first, so that one branch has a retry, and after it the record of its first copy.
func TestARetryWaitsForItsFirstCopyLaterOnItsOwnBranch(t *testing.T) {
	for _, between := range []uint64{0, 5 * packet.PageGap} { // the second is more than a post holds of a branch
		s, _ := twoPosts(t)
		s.takeOver(6)
		s.say(0, valueOf(1, 1, "a", "open"))
		s.say(6, valueOf(3, 1, "a", "closed"))
		s.say(3, valueOf(1, 1, "a", "open"))
		s.say(3, valueOf(2, 1, "b", "open"))
		s.say(6, valueOf(4, 1, "b", "closed"))
		s.say(0, valueOf(2, 1, "b", "open"))
		filler := s.publisher('f')
		filler.post = 3
		filler.publish(between)
		s.cut = map[int]int{6: 1, 7: 1, 8: 1}
		s.relink()
		s.run(30 * time.Second)
		s.heal()
		s.await("the whole branch", 2*time.Minute, func() bool { return !slices.ContainsFunc(s.nodes, (*node).awaitsRescue) })
		s.expectValue("a", "closed")
		s.expectValue("b", "closed")
		if slices.ContainsFunc(s.streamAt(6), func(u Update) bool { return u.Again }) {
			t.Errorf("with %d updates between them, a value came again", between)
		}
	}
}

// The post has had too many versions of other subjects to keep more than the last of this one.
func TestWhatARetryReplacedIsFoundAgainBehindABusyFeed(t *testing.T) {
	longtest.Only(t)
	s, _ := twoPosts(t)
	s.say(losingPost, valueOf(1, 1, "a", "open"))
	s.say(losingPost, valueOf(2, 1, "a", "one lane"))
	s.say(winningPost, valueOf(3, 1, "a", "closed"))
	s.say(winningPost, valueOf(1, 1, "a", "open"))
	for round := range 64 {
		var offers []Offer
		for subject := range uint64(520) {
			offers = append(offers, valueOf(byte(10+round), subject+1, fmt.Sprint(subject), "x"))
		}
		s.sayAll(winningPost, offers)
	}
	s.heal()
	s.run(time.Minute)
	s.expectValue("a", "closed")
	for _, u := range s.streamAt(1) {
		if string(u.Body) == "one lane" && !u.Superseded {
			t.Error("an older value has passed for the latest")
		}
	}
}
