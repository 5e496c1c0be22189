package uplink

import (
	"testing"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
)

// retried is a tablet that has lost its disk, and retried the first of two reports on a subject. It is also its own stream.
type retried struct {
	*rig
	first, later    ledger.Update
	logged, thieved bool
	epochs          uint64
}

func (s *retried) UpdateAt(seq uint64) (ledger.Update, bool) {
	return s.first, s.logged && seq == s.first.Cursor.Seq
}
func (s *retried) Epoch() uint64                 { return 1 + s.epochs }
func (s *retried) HasLeft(at ledger.Cursor) bool { return s.epochs > 0 && at == s.first.Cursor }
func (s *retried) Withholds(ledger.Cursor) bool  { return s.thieved }

func newRetried(t *testing.T) *retried {
	s, safe := &retried{rig: newRig(t, 1)}, Report{Key: "call-1", Subject: "sos", Urgent: true}
	s.heard.Seq = 5
	s.acceptAll(t, []Report{safe})
	s.first.Cursor = ledger.Cursor{Site: s.config.Identity.Site, Seq: 77}
	s.first.Label = packet.Label{Sender: "a/b", Subject: "crews/a%2Fb/sos", Rank: packet.Rank{Tick: s.custody.ranks.last}}
	s.later.Label = s.first.Label
	s.later.Label.Rank.Number++
	s.heard.Seq, s.config.FS, s.config.Stream = 0, vfs.NewSim(2), s
	s.Uplink = New(0, s.config)
	must(t, s.send(safe))
	return s
}

func (s *retried) answerWithFirst() {
	s.custody.acceptAs(0, s.custody.queues[0].reports[0], s.first.Cursor, detailOf(s.first, true))
}

// answerAsAnEarlierRelease leaves the file unmarked.
func (s *retried) answerAsAnEarlierRelease() {
	s.custody.accept(0, s.custody.queues[0].reports[0], s.first.Cursor, false)
}

func (s *retried) isRestated() bool {
	s.custody.ranks.see(s.later.Label.Rank)
	s.custody.compareWithFiles(1000, s.later)
	return len(s.custody.restater.unsaved) > 0
}

func (s *retried) isSentAgain() bool {
	s.epochs++
	s.custody.recallStranded(0)
	return len(s.custody.queues) > 0
}

func TestTheRetryOfASubjectlessReportIsNotRestated(t *testing.T) {
	s := newRetried(t)
	s.first.Label = packet.Label{}
	if s.answerWithFirst(); s.isRestated() {
		t.Error("it is restated over the later one")
	}
}

func TestAnUnmarkedFileIsRestatedOnlyIfTheLogHasNoOtherTry(t *testing.T) {
	for _, isFirst := range []bool{false, true} {
		s := newRetried(t)
		if s.logged = true; isFirst {
			s.first.Label.Rank.Tick = s.custody.ranks.last
		}
		if s.answerAsAnEarlierRelease(); s.isRestated() != isFirst {
			t.Errorf("it is the first try: %t, and restated: %t", isFirst, !isFirst)
		}
	}
}

func TestARetryWhoseFirstTryIsInTheLogIsNotSentAgainAsNew(t *testing.T) {
	s := newRetried(t)
	s.logged = true
	s.answerWithFirst()
	showsBug(t, s.isSentAgain(), "recognised-retry-is-sent-again-over-a-later-sos")
}

// A rescue would not bring it, if the post that accepted it is revoked then or later.
func TestARetryIsSentAgainThoughItsFirstTryIsInTheLog(t *testing.T) {
	s := newRetried(t)
	s.logged = true
	if s.answerWithFirst(); !s.isSentAgain() {
		t.Error("it has been given up")
	}
}

func TestARetryWhoseFirstTryIsNotInTheLogKeepsItsAge(t *testing.T) {
	marked, stranded, unread := newRetried(t), newRetried(t), newRetried(t)
	marked.answerWithFirst()
	stranded.answerAsAnEarlierRelease()
	unread.answerAsAnEarlierRelease()
	showsBug(t, marked.isSentAgain() || stranded.isSentAgain() || unread.isRestated(), "retry-that-the-log-cannot-date-stands-as-new")
}
