package gate

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/uplink/carrier"
	"tidecast/internal/protocol/uplink/try"
	"tidecast/internal/testkit/partytest"
)

// rig is a gate, and a ledger that accepts each offer at the next moment.
type rig struct {
	*Gate
	testing.TB
	boat, keeper     *try.Notary
	now              time.Duration
	epoch, termStart uint64
	log              []ledger.Offer
	accepted         int
	searched         int
	rescuedIn        map[ledger.PublisherID]uint64 // which packet
	// The post has not read the packets before holeEnd.
	holeEnd             uint64
	isMending, isFull   bool
	readsFail, fillsGap bool
	revoked             string
}

func newRig(t testing.TB) *rig {
	members, err := site.Generate(rand.NewChaCha8([32]byte{}), []string{site.PostName, "a/b", "c"})
	if err != nil {
		t.Fatal(err)
	}
	r := &rig{TB: t, boat: try.NewNotary(members[1], nil), keeper: try.NewNotary(members[2], nil), now: time.Hour}
	r.Gate = New(Config{Notary: try.NewNotary(members[0], partytest.Verifier()), Stream: r, Hear: func(time.Duration, packet.Stamp) {}})
	return r
}

func (r *rig) Leads() bool                             { return true }
func (r *rig) Epoch() uint64                           { return r.epoch }
func (r *rig) Shuns(member *site.Member) bool          { return member.Name == r.revoked }
func (r *rig) StampOf(string) packet.Stamp             { return packet.Stamp{} }
func (r *rig) SharedPackets(mark packet.Origin) uint64 { return mark.Seq }
func (r *rig) HasRead(from uint64) bool                { return from >= r.holeEnd }
func (r *rig) FillsGap() bool                          { return r.fillsGap }
func (r *rig) Mending() bool                           { return r.isMending }
func (r *rig) ReadsFail() bool                         { return r.readsFail }
func (r *rig) Waiting() (int, time.Duration)           { return 0, control.Never }

func (r *rig) TermStart() uint64                     { return r.termStart }
func (r *rig) UpdateAt(uint64) (ledger.Update, bool) { return ledger.Update{}, false }

func (r *rig) Ends(uint64) iter.Seq2[ledger.Cursor, packet.Piece] {
	return func(func(ledger.Cursor, packet.Piece) bool) {}
}

func (r *rig) Offer(now time.Duration, offer ledger.Offer) {
	if r.isFull {
		offer.Done(now, ledger.Outcome{Verdict: ledger.Refused, Reason: "full", RetryAfter: time.Millisecond})
	} else {
		r.log = append(r.log, offer)
	}
}

func (r *rig) FindReport(_ time.Duration, publisher ledger.PublisherID) (s ledger.ReportStanding) {
	r.searched++
	for i, offer := range r.log {
		if offer.Publisher != publisher {
			continue
		}
		if s.Stamp, s.Busy = offer.Label.Stamp, i >= r.accepted; s.At.Seq == 0 {
			s.At.Seq = uint64(i + 1)
		}
		s.Found, s.HasSubject = !s.Busy, offer.Label.Subject != ""
		s.Packet, s.Recovered = r.rescuedIn[publisher]
	}
	return s
}

func (r *rig) wait(span time.Duration) {
	for end := r.now + span; ; r.now = min(max(r.now, r.Deadline()), end) {
		if r.Deadline() <= r.now {
			r.Wake(r.now)
		}
		for ; r.accepted < len(r.log); r.accepted++ {
			r.log[r.accepted].Done(r.now, ledger.Outcome{Verdict: ledger.Accepted})
		}
		if r.now == end {
			return
		}
	}
}

// note is the boat's report with that number, which follows the one before.
func (r *rig) note(number try.ID, changes ...func(*try.Head)) *try.Try {
	head := try.Head{ID: number, After: number - 1, AfterRun: 1, First: true, Stamp: packet.Stamp{Clock: packet.Clock{Low: uint64(number)}, Run: 1}}
	for _, change := range changes {
		change(&head)
	}
	return r.boat.Sign(head, fmt.Append(nil, uint64(number)))
}

func urgent(h *try.Head) { h.Urgent = true }

// bring is a holder's question about a try in one piece.
func (r *rig) bring(holder *try.Notary, t *try.Try, behind try.ID) (a Answer) {
	parcel := Parcel(t, Word{Turn{behind, 1}, holder == r.boat}, holder == r.boat)
	r.Arrived(r.now, holder.Self, carrier.Hash{}, parcel)
	a.Fields().Read(r.Asked(r.now, holder.Self, carrier.Hash{}, parcel))
	r.wait(0)
	return a
}

func (r *rig) want(want string) {
	r.Helper()
	var got []string
	for _, offer := range r.log {
		got = append(got, string(offer.Body[:min(len(offer.Body), 8)])+map[bool]string{true: " passed"}[offer.Label.Passed]+map[bool]string{true: " may repeat"}[offer.Label.MayRepeat])
	}
	if strings.Join(got, ", ") != want {
		r.Errorf("the log has %q, and not %q", strings.Join(got, ", "), want)
	}
}

func TestAReportIsMarkedAtOnceIfItsAuthorSaysThatItMayPassOne(t *testing.T) {
	r := newRig(t)
	r.bring(r.boat, r.note(1, func(h *try.Head) { h.MayPass = true }), 0)
	r.bring(r.boat, r.note(2), 0)
	r.want("1 passed, 2")
}

func TestAReportIsMarkedIfTooMuchHistoryCouldHideALaterOne(t *testing.T) {
	r := newRig(t)
	r.termStart = mostLookBack + 1
	r.bring(r.keeper, r.note(1), 0)
	r.bring(r.boat, r.note(2), 0)
	r.bring(r.keeper, r.note(3, func(h *try.Head) { h.Heard.Seq = 1 }), 0)
	r.want("1 passed, 2, 3")
}

func TestReportsThatEachLackTheOneBeforeShareOneWait(t *testing.T) {
	r := newRig(t)
	for range patience/time.Second + 1 {
		for number := try.ID(2); number <= 6; number += 2 {
			r.bring(r.boat, r.note(number), number-2)
		}
		r.wait(time.Second)
	}
	r.want("2 passed, 4 passed, 6 passed")
}

func TestReportsThatThePostTurnsAwayTogetherComeAgainWithNoMark(t *testing.T) {
	r := newRig(t)
	for number := try.ID(1); number <= 2; number++ {
		r.Arrived(r.now, r.boat.Self, carrier.Hash{}, Parcel(r.note(number), Word{Behind: Turn{number - 1, 1}}, true))
	}
	refused := r.log
	r.log = nil
	for _, offer := range refused {
		offer.Done(r.now, ledger.Outcome{Verdict: ledger.Refused, RetryAfter: time.Second})
	}
	r.wait(2 * time.Second)
	r.want("1, 2")
}

func TestAnSOSThatSpreadsAheadOfItsBacklogBehindARetrySaysSo(t *testing.T) {
	r := newRig(t)
	r.bring(r.boat, r.note(1, urgent), 0)
	r.Take(r.now, r.note(3, urgent, func(h *try.Head) { h.After, h.AfterRun, h.Stamp.Run = 1, 2, 2 }))
	r.want("1, 3 passed")
}

func TestAnEarlierReleasesTryIsAnsweredWithTheNumberOfItsStampedRetry(t *testing.T) {
	r := newRig(t)
	r.bring(r.boat, r.note(1, func(h *try.Head) { h.Subject = "at" }), 0)
	old := r.note(1, func(h *try.Head) { h.Subject, h.Stamp = "at", packet.Stamp{} })
	r.bring(r.keeper, old, 0)
	if got := r.bring(r.keeper, old, 0); got.At.Seq != 1 {
		t.Errorf("its keeper is told %+v", got)
	}
	r.want("1, 1") // the ledger gives the second no number
}

// The boat has been handed 1 and 2 back, after it had sent 3 and a retry of 1.
func TestTwoTriesOfAReportMakeNoCircleOfWaits(t *testing.T) {
	for _, retryIsFirst := range []bool{false, true} {
		r := newRig(t)
		r.isFull = true
		retry := r.note(1, func(h *try.Head) { h.After, h.Stamp.Clock.Low = 3, 4 })
		if retryIsFirst {
			r.bring(r.boat, retry, 3)
		}
		for range 2 {
			for number := try.ID(1); number <= 3; number++ {
				r.bring(r.boat, r.note(number), number-1)
			}
			r.bring(r.boat, retry, 3)
		}
		r.isFull = false
		r.wait(time.Second)
		r.want("1, 2, 3")
	}
}

func TestThePostBelievesOnlyTheSignatureAboutWhoSentAReport(t *testing.T) {
	r := newRig(t)
	sos := r.note(1, urgent, func(h *try.Head) { h.Subject = "sos" })
	r.Arrived(r.now, r.keeper.Self, carrier.Hash{}, Parcel(sos, Word{}, true))
	r.revoked = "a/b"
	r.bring(r.keeper, sos, 0)
	r.want("")
	r.revoked = ""
	r.bring(r.keeper, sos, 0)
	if r.want("1"); r.log[0].Label.Sender != "a/b" || r.log[0].Label.Subject != "crews/a%2Fb/sos" {
		t.Errorf("%+v", r.log[0].Label)
	}
	if again, err := r.keeper.OpenProof([]byte(r.log[0].Label.Proof), r.log[0].Body); err != nil || again.Hash != sos.Hash {
		t.Errorf("the log cannot prove it: %v", err)
	}
}

func TestAKnownReportIsOfferedAgainOnlyAsAnEarlierTry(t *testing.T) {
	r := newRig(t)
	at := func(clock uint64) *try.Try {
		return r.note(1, func(h *try.Head) { h.Subject, h.Stamp.Clock.Low = "at", clock })
	}
	for _, clock := range []uint64{5, 5, 6, 4, 5} {
		r.bring(r.boat, at(clock), 0)
	}
	if r.want("1, 1"); r.bring(r.keeper, at(4), 0).At.Seq != 1 || r.log[1].Label.Stamp.Clock.Low != 4 {
		t.Error("it is not answered with its first number")
	}
}

// Its author keeps asking, and keeps saying that the one before is coming.
func TestARoutineReportWaitsForAsLongAsItsAuthorHasTheOneBefore(t *testing.T) {
	r := newRig(t)
	for range 20 {
		if a := r.bring(r.boat, r.note(2), 1); !a.AwaitsEarlier || a.Why != earlierIsAwaited {
			t.Fatalf("%+v", a)
		}
		r.bring(r.keeper, r.note(2), 0)
		r.wait(16 * time.Second)
	}
	r.bring(r.boat, r.note(1), 0)
	r.wait(time.Second)
	r.want("1, 2")
}

func TestAReportPassesOneThatNobodyHasAndSaysSo(t *testing.T) {
	r := newRig(t)
	r.bring(r.keeper, r.note(3), 0)
	r.bring(r.keeper, r.note(2), 0)
	r.wait(patience - time.Second)
	r.want("")
	r.wait(2 * time.Second)
	r.bring(r.boat, r.note(1), 0)
	r.want("2 passed, 3, 1 passed")
}

func TestAReportWhoseHolderHasGoneIsLeftToIt(t *testing.T) {
	r := newRig(t)
	r.bring(r.boat, r.note(2), 1)
	r.wait(time.Hour)
	if r.want(""); r.bytes > 0 || r.Deadline() != control.Never {
		t.Errorf("it holds %d bytes", r.bytes)
	}
}

func TestAQuestionKeepsTheTriesBehindIt(t *testing.T) {
	r := newRig(t)
	r.isFull = true
	for id := range try.ID(3) {
		r.bring(r.boat, r.note(id+1), id)
	}
	for range 20 {
		r.wait(16 * time.Second)
		r.bring(r.boat, r.note(1), 0)
	}
	r.isFull = false
	r.wait(time.Second)
	r.want("1, 2, 3")
}

func TestAnSOSWaitsAtMostHalfAMinuteWhateverIsMissing(t *testing.T) {
	r := newRig(t)
	r.bring(r.boat, r.note(6, urgent), 5)
	r.wait(patience - 2*time.Second)
	r.bring(r.boat, r.note(5, urgent), 4)
	r.bring(r.boat, r.note(2, urgent), 1)
	r.wait(time.Second)
	r.want("")
	r.wait(2 * time.Second)
	r.want("2 passed, 5 passed, 6")
}

// The second is in the log from a disk that is lost, so the third would follow it at once.
func TestARetryThatIsInTheLogVouchesForNoReportBeforeIt(t *testing.T) {
	r := newRig(t)
	r.bring(r.boat, r.note(2, func(h *try.Head) { h.After = 0 }), 0)
	r.epoch++
	if r.bring(r.boat, r.note(2), 1).At.Seq != 1 || !r.bring(r.boat, r.note(3), 2).AwaitsEarlier {
		t.Error("the holder is not told how they stand")
	}
	r.bring(r.boat, r.note(3), 1)
	r.bring(r.boat, r.note(1), 0)
	r.wait(time.Second)
	r.want("2, 1 passed, 3")
}

// The boat has lost its disk, and sends 2, a retry of 1, and 3. A keeper brings the first try of 1.
func TestAFirstTryVouchesForNoReportBeforeItsRetry(t *testing.T) {
	r := newRig(t)
	r.bring(r.keeper, r.note(1, func(h *try.Head) { h.Stamp.Run = 7 }), 0)
	third := r.note(3, func(h *try.Head) { h.After = 1 })
	if !r.bring(r.boat, third, 1).AwaitsEarlier {
		t.Error("the boat is not told that it waits")
	}
	r.bring(r.boat, third, 2)
	r.bring(r.boat, r.note(2, func(h *try.Head) { h.After = 0 }), 0)
	r.want("1, 2, 3")
}

func TestAReportDoesNotWaitForOneThatARescueHasPublished(t *testing.T) {
	r := newRig(t)
	r.bring(r.boat, r.note(2), 1)
	for id := range try.ID(2) {
		rescued := r.note(id + 1)
		r.log = append(r.log, ledger.Offer{Publisher: rescued.Publisher, Body: rescued.Body, Done: func(time.Duration, ledger.Outcome) {}})
	}
	r.bring(r.boat, r.note(3), 0)
	r.wait(time.Second)
	r.want("1, 2, 3")
}

// A thief accepted 1 and his successor 2, which alone is rescued. The boat may have sent 3 before it recalled 1.
func TestARescuedReportVouchesForNoneBeforeItUntilItsAuthorHasJoinedTheHistory(t *testing.T) {
	for _, c := range []struct {
		heard, termStart uint64
		want             string
	}{{43, 93, "2, 3 passed"}, {94, 93, "2, 3"}, {100, 200, "2, 3 passed"}, {101, 200, "2, 3"}} {
		r := newRig(t)
		rescued := r.note(2)
		r.log, r.accepted = []ledger.Offer{{Publisher: rescued.Publisher, Body: rescued.Body}}, 1
		r.termStart, r.rescuedIn = c.termStart, map[ledger.PublisherID]uint64{rescued.Publisher: 100}
		r.bring(r.boat, r.note(3, func(h *try.Head) { h.Heard.Seq = c.heard }), 0)
		r.want(c.want)
	}
}

func TestAReportIsNewOnlyIfNoHoleCanHideIt(t *testing.T) {
	heard := func(h *try.Head) { h.Heard.Seq = 100 }
	keyed := func(h *try.Head) { h.First = false }
	for name, c := range map[string]struct {
		changes   []func(*try.Head)
		isMending bool
		wait      time.Duration
		want      string
	}{
		"made after the hole":     {[]func(*try.Head){heard}, true, 0, "1"},
		"made before it":          {nil, true, patience, "1 may repeat"},
		"urgent, and before it":   {[]func(*try.Head){urgent}, true, patience, "1 may repeat"},
		"under an old key":        {[]func(*try.Head){heard, keyed}, true, patience, "1 may repeat"},
		"urgent under an old key": {[]func(*try.Head){heard, keyed, urgent}, true, keyPatience, "1 may repeat"},
		"nobody can mend it":      {nil, false, 0, "1 may repeat"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.holeEnd, r.isMending = 50, c.isMending
			if r.bring(r.boat, r.note(1, c.changes...), 0); c.wait > 0 {
				r.wait(c.wait - time.Second)
				r.want("")
				r.wait(time.Second)
			}
			r.want(c.want)
		})
	}
}

func TestAReportWaitsForThePostsOwnDiskThoughNobodyElseCanMendIt(t *testing.T) {
	for wait, changes := range map[time.Duration][]func(*try.Head){patience: nil, keyPatience: {urgent}} {
		r := newRig(t)
		r.holeEnd, r.readsFail = 50, true
		r.bring(r.boat, r.note(1, changes...), 0)
		r.wait(wait - time.Second)
		r.want("")
		r.wait(time.Second)
		r.want("1 may repeat")
	}
}

func TestAnSOSDoesNotWaitForOneThatItsAuthorSawPublishedInLostHistory(t *testing.T) {
	r := newRig(t)
	r.holeEnd = 50
	r.bring(r.boat, r.note(2, urgent, func(h *try.Head) { h.Heard.Seq = 100 }), 0)
	r.want("2 passed")
}

func TestPicturesLeaveEnoughOfARationForACall(t *testing.T) {
	r := newRig(t)
	for id := range try.ID(8) {
		head := r.note(id+1, urgent).Head
		r.bring(r.boat, r.boat.Sign(head, []byte(strings.Repeat("picture ", try.MaxUrgent/8))), id)
	}
	r.bring(r.boat, r.note(9, urgent, func(h *try.Head) { h.After = 0 }), 0)
	r.want("picture , 9")
	if r.wait(time.Minute); len(r.log) != 9 || slices.ContainsFunc(r.log, func(o ledger.Offer) bool { return o.Label.Passed }) {
		t.Errorf("%d came, or not in turn", len(r.log))
	}
}

func TestABacklogIsBoundedAndSearchedForInShortTurns(t *testing.T) {
	r := newRig(t)
	r.isFull = true
	for id := try.ID(lineTries + 100); id > 0; id-- {
		r.Take(r.now, r.note(id, func(h *try.Head) { h.Subject, h.After = "at", 0 }))
	}
	r.isFull, r.now = false, r.now+time.Second
	for r.Deadline() <= r.now+turnGap {
		r.now, r.searched = max(r.now, r.Deadline()), 0
		if r.Wake(r.now); r.searched > turnSearches {
			t.Fatalf("%d searches in a turn", r.searched)
		}
	}
	if len(r.log) != lineTries || string(r.log[0].Body) != "1" {
		t.Errorf("%d were offered", len(r.log))
	}
}

func TestALongTryIsFetchedOnlyIfThePostWantsIt(t *testing.T) {
	r := newRig(t)
	photo := r.boat.Sign(r.note(1).Head, make([]byte, 100_000))
	start := Parcel(photo, Word{}, false)[:carrier.PieceBytes]
	ask := func() (a Answer, wanted bool) {
		raw := r.Asked(r.now, r.keeper.Self, carrier.Hash{}, start)
		a.Fields().Read(raw)
		return a, raw == nil
	}
	if _, wanted := ask(); !wanted {
		t.Error("it is not wanted")
	}
	r.isFull = true
	r.bring(r.boat, photo, 0)
	if a, _ := ask(); a.Why != "full" {
		t.Errorf("%+v", a)
	}
	r.isFull = false
	r.wait(time.Second)
	if a, _ := ask(); a.At.Seq != 1 {
		t.Errorf("%+v", a)
	}
}

func FuzzParcel(f *testing.F) {
	r := newRig(f)
	f.Add(Parcel(r.note(1), Word{Turn{7, 1}, true}, true))
	f.Add(Parcel(r.note(1), Word{}, false))
	f.Fuzz(func(t *testing.T, parcel []byte) {
		r.Arrived(r.now, r.boat.Self, carrier.Hash{}, parcel)
		r.Asked(r.now, r.boat.Self, carrier.Hash{}, parcel)
		if r.wait(time.Second); len(r.log) > 1 {
			t.Fatal("a report was forged")
		}
	})
}

func TestAnEndThatMayBeAForgottenRetryIsMarked(t *testing.T) {
	r := newRig(t)
	r.bring(r.boat, r.note(1, func(h *try.Head) { h.MayUndo = true }), 0)
	r.want("1 may repeat")
}

func TestARetryOfACallThatAnEarlierReleaseSentAsRoutineIsAnsweredWithThatNumber(t *testing.T) {
	r := newRig(t)
	r.bring(r.boat, r.note(1), 0)
	retry := r.note(1, urgent, func(h *try.Head) { h.First = false })
	for _, holder := range []*try.Notary{r.boat, r.keeper} {
		if got := r.bring(holder, retry, 0); got.At.Seq != 1 {
			t.Errorf("its holder is told %+v", got)
		}
	}
	r.wait(time.Minute)
	r.want("1")
}

func TestAPostThatFillsAGapHoldsNoCallAndLetsNoForgottenRetryReplaceAValue(t *testing.T) {
	r := newRig(t)
	r.holeEnd, r.isMending, r.fillsGap = 50, true, true
	retry := r.note(1, func(h *try.Head) { h.Subject, h.First, h.Bare = "position", false, true })
	call := r.note(2, urgent, func(h *try.Head) { h.After = 0 })
	keepAsking := func(seconds int) {
		for range seconds {
			r.bring(r.boat, retry, 0)
			r.bring(r.boat, call, 0)
			r.wait(time.Second)
		}
	}
	keepAsking(3)
	r.want("2 may repeat")
	keepAsking(120)
	r.want("2 may repeat")
	r.holeEnd, r.isMending, r.fillsGap = 0, false, false
	keepAsking(2)
	r.want("2 may repeat, 1")
}
