package uplink

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
)

// rig is one uplink with no way uphill, and all that it needs. Its stream takes offers, and accepts none.
type rig struct {
	*Uplink
	Stream
	control.BulkOutbox
	members []*site.Identity
	revoked string
	offers  []ledger.Offer
	serial  uint32
	heard   packet.Origin
	values  map[string]int
	logged  map[ledger.PublisherID]ledger.Cursor
	doubt   error // about what is not logged
}

func newRig(t testing.TB, member int) *rig {
	random := rand.NewChaCha8([32]byte{})
	members, err := site.Generate(random, []string{site.PostName, "a/b", "c"})
	if err != nil {
		t.Fatal(err)
	}
	r := &rig{members: members}
	r.Uplink = New(0, Config{
		Identity: members[member], FS: vfs.NewSim(1), Disk: r, Random: random, Allowed: true, Stream: r, Outbox: r, Uphill: func(control.Port) float64 { return 0 },
		Offers: func() (int, time.Duration) { return 0, control.Never },
	})
	r.Joined(0, 0, members[1].Member)
	return r
}

func (r *rig) Run(work func() error, done func(time.Duration, error)) { done(0, work()) }
func (r *rig) Tell(control.Port, uint64, []byte, control.Urgency)     {}
func (r *rig) Leads() bool                                            { return r.config.Identity.ID == site.PostID }
func (r *rig) LastMark() packet.Origin                                { return r.heard }
func (r *rig) MarkedPackets() uint64                                  { return 0 }
func (r *rig) ReadablePackets() uint64                                { return 0 }
func (r *rig) Missing(uint64) uint64                                  { return 0 }
func (r *rig) HasRead(uint64) bool                                    { return true }
func (r *rig) UpdateAt(uint64) (ledger.Update, bool)                  { return ledger.Update{}, true }
func (r *rig) HasLeft(ledger.Cursor) bool                             { return true }
func (r *rig) Continues(epoch, updates uint64) bool                   { return epoch == r.Epoch() || updates == 0 }
func (r *rig) Withholds(ledger.Cursor) bool                           { return true }
func (r *rig) Epoch() uint64                                          { return 1 }
func (r *rig) Waiting(control.Port) int                               { return 0 }
func (r *rig) Shuns(m *site.Member) bool                              { return m.Name == r.revoked }
func (r *rig) Offer(_ time.Duration, offer ledger.Offer)              { r.offers = append(r.offers, offer) }

func (r *rig) ValueSizes(string) (map[string]int, bool) { return r.values, true }

func (r *rig) Locate(_ time.Duration, publisher ledger.PublisherID) (ledger.Cursor, bool) {
	at, found := r.logged[publisher]
	return at, found
}

func (r *rig) Published(time.Duration, ledger.PublisherID, uint64) ([]byte, uint64, error) {
	return nil, 0, cmp.Or(r.doubt, io.EOF)
}

func (r *rig) PostKeys() (ed25519.PublicKey, ed25519.PrivateKey) {
	return r.members[0].SignKey, r.members[0].SignSecret
}

// pieceOf is a whole report of the first tablet.
func (r *rig) pieceOf(h heading, label packet.Label) []byte {
	data, _ := label.Prefix([]byte("help"))
	h.Count, h.Epoch = 1, cmp.Or(h.Epoch, r.Epoch())
	return (&notary{Config: &Config{Identity: r.members[1]}}).seal(h, data).raw
}

func (r *rig) hear(raw []byte) {
	r.serial++
	r.Heard(0, 0, append([]byte{kindPiece}, encode(r.serial, raw)...))
	r.Wake(0)
}

func (r *rig) send(report Report) (err error) {
	r.Send(0, report, func(_ Entry, refusal error) { err = refusal })
	return err
}

func TestThePostBelievesOnlyTheSignatureAboutWhoSentAReport(t *testing.T) {
	r := newRig(t, 0)
	raw := r.pieceOf(heading{ID: 1}, packet.Label{Subject: "at", Sender: "c", Removes: true, About: 7})
	for i := range raw {
		forged := bytes.Clone(raw)
		forged[i] ^= 1
		r.hear(forged)
	}
	r.revoked = "a/b"
	if r.hear(raw); len(r.offers) > 0 {
		t.Fatal("it took a report that was forged, or whose sender is revoked")
	}
	r.revoked = ""
	if r.hear(raw); len(r.offers) != 1 || r.offers[0].Label != (packet.Label{Subject: "crews/a%2Fb/at", Sender: "a/b"}) {
		t.Fatalf("%+v", r.offers)
	}
}

func TestAReportWaitsForTheOneBeforeIt(t *testing.T) {
	r := newRig(t, 0)
	if r.hear(r.pieceOf(heading{ID: 2, premise: premise{After: 1}}, packet.Label{Subject: "second"})); len(r.offers) > 0 {
		t.Fatal("the second went first")
	}
	if r.hear(r.pieceOf(heading{ID: 1}, packet.Label{})); len(r.offers) != 2 || r.offers[1].Label.Subject == "" || r.offers[0].Line != r.offers[1].Line {
		t.Fatalf("%+v", r.offers)
	}
}

func TestOnlyAnUrgentReportGoesOnWithoutTheOneBeforeIt(t *testing.T) {
	r := newRig(t, 0)
	r.hear(r.pieceOf(heading{ID: 2, premise: premise{After: 1}}, packet.Label{}))
	r.hear(r.pieceOf(heading{ID: 4, premise: premise{After: 3}, Urgent: true}, packet.Label{}))
	if r.Wake(orphanPatience); len(r.offers) != 1 || !r.offers[0].Urgent {
		t.Fatalf("%+v", r.offers)
	}
}

func TestOneSenderCannotFillTheState(t *testing.T) {
	var shares subjectShares
	taken := 0
	for ; taken < 100 && shares.reserve(1, fmt.Sprint(taken), packet.MaxValue); taken++ {
	}
	if taken != 15 || !shares.reserve(1, "0", packet.MaxValue) || !shares.reserve(2, "new", packet.MaxValue) {
		t.Errorf("it took %d subjects, and then none", taken)
	}
}

func TestThePostsAnswerSaysThatASubjectWasLost(t *testing.T) {
	r := newRig(t, 2)
	r.config.Stream = steadyStream{r}
	if err := r.send(Report{Subject: "at"}); err != nil {
		t.Fatal(err)
	}
	r.Heard(0, 0, r.notary.sealAnswer(answer{verdict{Name: r.custody.inquiry(), Standing: dated}, encode(dating{Latest: packet.Origin{Seq: 1}})}))
	r.custody.send(0, &r.relay, true)
	r.custody.send(0, &r.relay, true)
	sent := r.custody.queues[0].reports[0]
	r.Heard(0, 0, r.notary.sealAnswer(r.gate.publishedAt(name{sent.lane, sent.ID}, ledger.Cursor{Seq: 1})))
	if got := r.Find(sent.ID.String()); got.Fate != Accepted || got.Warning != lostSubject {
		t.Errorf("%+v", got)
	}
}

func (r *rig) acceptAll(t *testing.T, reports []Report) {
	for i, report := range reports {
		if err := r.send(report); err != nil {
			t.Fatal(err)
		}
		r.custody.accept(0, r.custody.queues[0].reports[0], ledger.Cursor{Seq: uint64(i + 1)}, false)
	}
}

// acceptOnABranch returns what waits when the node has then restarted, and heard that the stream has left that branch.
func (r *rig) acceptOnABranch(t *testing.T, reports ...Report) []Entry {
	r.acceptAll(t, reports)
	restarted := New(0, r.config)
	if waiting, _ := restarted.Waiting(); len(waiting) > 0 {
		t.Errorf("%v wait, though they are accepted", waiting)
	}
	restarted.Wake(0)
	waiting, _ := restarted.Waiting()
	// Each has a receipt. Those that were given up leave one mark between them, and the file of fates.
	if files, _ := r.config.FS.List(); len(files) != 2*len(waiting)+1+2*min(len(reports)-len(waiting), 1) {
		t.Errorf("it keeps %q for %d reports", files, len(waiting))
	}
	return waiting
}

func TestAcceptedReportsOutlastARestartButForOldPositions(t *testing.T) {
	got := newRig(t, 2).acceptOnABranch(t, Report{Subject: "at"}, Report{}, Report{Subject: "at", Urgent: true}, Report{Subject: "at", Body: []byte("new")})
	if len(got) != 3 || !got[0].Urgent || got[1].Subject != "" || got[2].Bytes != 3 {
		t.Errorf("%+v", got)
	}
}

func TestEveryReportThatAThiefAcceptedIsSentAgain(t *testing.T) {
	photo := Report{Body: make([]byte, packet.MaxUpdate)}
	if got := newRig(t, 2).acceptOnABranch(t, Report{Body: []byte("first")}, photo, photo, photo, photo); len(got) != 5 || got[0].Bytes != len("first") {
		t.Errorf("%+v", got)
	}
	if got := newRig(t, 2).acceptOnABranch(t, make([]Report, 2*recallPieces)...); len(got) != 2*recallPieces {
		t.Errorf("%d of %d are sent again", len(got), 2*recallPieces)
	}
}

type smallDisk struct{ vfs.FS }

func (smallDisk) Space() (free, size int64) { return 50 << 20, 100 << 20 }

func TestASenderTellsOfWithheldReportsThatItHadNoRoomToKeep(t *testing.T) {
	r := newRig(t, 2)
	r.config.FS = smallDisk{r.config.FS}
	r.acceptAll(t, slices.Repeat([]Report{{Body: make([]byte, packet.MaxUpdate)}}, 7))
	restarted := New(0, r.config)
	for _, u := range []*Uplink{r.Uplink, restarted} {
		u.Wake(0)
		files, _ := r.config.FS.List()
		if waiting, _ := u.Waiting(); len(waiting) != 4 || len(u.Withheld()) != 1 || u.Withheld()[0].Seq != 3 || len(files) != 2*4+3 {
			t.Errorf("%d wait, %v are withheld, and it keeps %q", len(waiting), u.Withheld(), files)
		}
	}
}

func TestAFullOutboxStillTakesAnSOSAndANewerPosition(t *testing.T) {
	r := newRig(t, 2)
	position := Report{Body: []byte("here"), Subject: "at"}
	if err := r.send(position); err != nil {
		t.Fatal(err)
	}
	r.custody.queues[0].bytes = MaxWaitingBytes
	if err := r.send(Report{Body: []byte("more")}); !errors.Is(err, ErrFull) {
		t.Error(err)
	}
	if err := errors.Join(r.send(position), r.send(Report{Body: []byte("SOS"), Urgent: true})); err != nil {
		t.Error(err)
	}
}

func TestAReportOutlastsOneFaultOnTheDiskAndTwoAreToldOf(t *testing.T) {
	r := newRig(t, 2)
	if err := r.send(Report{Body: make([]byte, 100)}); err != nil {
		t.Fatal(err)
	}
	file, _ := r.config.FS.Open(fmt.Sprintf(fileName, 1), false)
	for faults, at := range []int64{50, 200} {
		_, _ = file.WriteAt([]byte{1}, at)
		if waiting, damaged := New(0, r.config).Waiting(); len(waiting) != 1-faults || len(damaged) != faults {
			t.Errorf("%v wait, and %v are damaged", waiting, damaged)
		}
	}
}

func TestAReportOutlastsTheLossOfItsFilesSecondHalf(t *testing.T) {
	r := newRig(t, 2)
	if err := r.send(Report{Body: make([]byte, 100)}); err != nil {
		t.Fatal(err)
	}
	file, _ := r.config.FS.Open(fmt.Sprintf(fileName, 1), false)
	whole, _ := file.Size()
	for size := whole + 10; size >= 0; size-- {
		_ = file.Truncate(size)
		if waiting, damaged := New(0, r.config).Waiting(); len(waiting)+len(damaged) != 1 || (len(waiting) == 1) != (size >= whole/2) {
			t.Fatalf("with %d of %d bytes, %v wait, and %v are damaged", size, whole, waiting, damaged)
		}
	}
}

func FuzzHeard(f *testing.F) {
	r := newRig(f, 0)
	f.Add(append([]byte{kindPiece, 0, 0, 0, 1}, r.pieceOf(heading{ID: 1, Asks: true}, packet.Label{})...))
	f.Add(r.notary.sealAnswer(answer{}))
	f.Add([]byte{kindRelease, 0, 0, 0, 0, 0, 1})
	f.Add([]byte{kindGeneration, 0, 0, 0, 1})
	f.Add(append([]byte{kindReminder}, r.pieceOf(heading{ID: 1}, packet.Label{})...))
	f.Fuzz(func(t *testing.T, message []byte) {
		r.Heard(0, 0, message)
		r.notary.splitPieces(message)
		if r.Wake(0); len(r.offers) > 1 {
			t.Fatal("a report was forged")
		}
	})
}
