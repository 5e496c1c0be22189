package ledger

import (
	"bytes"
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/election"
	"tidecast/internal/protocol/ledger/message"
)

var longLog = flag.Int("long-log", 200_000, "how many updates of 1,024 bytes BenchmarkLongLog writes")

// solo is one ledger on a real folder, with nothing simulated but its neighbours' words.
type solo struct {
	*Ledger
	b      *testing.B
	site   []*site.Identity
	now    time.Duration
	jobs   []func()
	folder vfs.FS
	random *rand.ChaCha8
}

func newSolo(b *testing.B, id int) *solo {
	folder, err := vfs.OpenFolder(b.TempDir())
	must(b, err)
	b.Cleanup(func() { must(b, folder.Close()) })
	s := &solo{b: b, folder: folder, random: rand.NewChaCha8([32]byte{})}
	_, s.site = testSite(b, 3)
	must(b, election.Found(folder))
	s.open(id)
	return s
}

func (s *solo) Tell(control.Port, uint64, []byte, control.Urgency) {}
func (s *solo) Waiting(control.Port) int                           { return 0 }
func (s *solo) Withdraw(control.Port, uint64)                      {}
func (s *solo) Link(control.Port) control.Link                     { return control.Link{Goodput: 400} }
func (s *solo) Run(work func() error, done func(time.Duration, error)) {
	s.jobs = append(s.jobs, func() { done(s.now, work()) })
}

// advance finishes the disk's jobs, and lets that much time pass.
func (s *solo) advance(span time.Duration) {
	for s.now += span; len(s.jobs) > 0 || s.Deadline() <= s.now; s.Wake(s.now) {
		if len(s.jobs) > 0 {
			job := s.jobs[0]
			s.jobs = s.jobs[1:]
			job()
		}
	}
}

// open starts the ledger, and takes a post through its poll.
func (s *solo) open(id int) {
	var err error
	s.Ledger, err = Open(s.now, Config{Identity: s.site[id], FS: s.folder, Disk: s, Random: s.random}, s)
	must(s.b, err)
	if id != 0 {
		return
	}
	s.advance(0) // the ballot goes out once it is durable
	for _, tablet := range s.site[1:] {
		s.Joined(s.now, control.Port(tablet.ID), tablet.Member)
		s.Heard(s.now, control.Port(tablet.ID), s.notary.Sign(tablet.SignSecret, message.Answer{Poll: s.promise(), Voter: tablet.ID}, nil))
	}
	for began := s.now; !s.Leads(); s.advance(time.Millisecond) {
		if s.now-began > time.Minute {
			s.b.Fatal("the post opened no term")
		}
	}
	s.confirm()
}

func (s *solo) confirm() {
	for port := range control.Port(2) {
		released := s.post.press.Released
		beat, _ := s.post.tally.Beat(s.now)
		s.Heard(s.now, port+1, message.Encode(message.Receipt{Term: s.term.Term, Held: released, Marked: released, Echo: beat.Count}, nil))
	}
	s.advance(roundPatience)
}

// publish has a batch of updates accepted.
func (s *solo) publish(count int, body []byte) {
	accepted := 0
	done := func(_ time.Duration, outcome Outcome) {
		if outcome.Verdict != Accepted {
			s.b.Fatalf("%+v", outcome)
		}
		accepted++
	}
	s.Admit(s.now, 0, 1e6)
	for i := range count {
		s.Offer(s.now, Offer{Counter: s.Delivered() + uint64(i) + 1, Body: body, Done: done})
	}
	s.Admit(s.now, count, 1e6)
	s.advance(0)
	s.confirm()
	if accepted != count {
		s.b.Fatalf("%d of %d accepted", accepted, count)
	}
}

// BenchmarkStream times each side's share of an update, syncs included, in the batches of a fast LAN.
func BenchmarkStream(b *testing.B) {
	const batch = 256
	post, tablet := newSolo(b, 0), newSolo(b, 1)
	body := bytes.Repeat([]byte{7}, packet.Capacity)
	var atPost, atTablet time.Duration
	var raw []byte
	var got []Update
	for b.Loop() {
		start := time.Now()
		post.publish(batch, body)
		atPost += time.Since(start)

		start = time.Now()
		for _, proof := range post.View().Proofs() {
			tablet.Adopt(tablet.now, proof)
		}
		seq := tablet.Delivered()
		for n := tablet.Missing(0); n < post.Missing(0); n++ {
			raw = post.Packet(n, raw[:0])
			tablet.Put(tablet.now, n, raw)
		}
		tablet.advance(roundPatience)
		var err error
		if got, err = tablet.Read(Cursor{Seq: seq}, batch, got[:0]); err != nil || len(got) != batch || !bytes.Equal(got[0].Body, body) {
			b.Fatal(len(got), err)
		}
		atTablet += time.Since(start)
	}
	b.ReportMetric(float64(b.N*batch)/atPost.Seconds(), "post-updates/s")
	b.ReportMetric(float64(b.N*batch)/atTablet.Seconds(), "tablet-updates/s")
}

// BenchmarkLongLog times a post's start, up to where it accepts, and a read from a random number.
func BenchmarkLongLog(b *testing.B) {
	s := newSolo(b, 0)
	body := bytes.Repeat([]byte{7}, packet.Capacity)
	for s.Delivered() < uint64(*longLog) {
		s.publish(2000, body)
	}
	total := s.Delivered()
	b.Run("start", func(b *testing.B) {
		for b.Loop() {
			must(b, s.Close(s.now))
			s.open(0)
		}
	})
	b.Run("read", func(b *testing.B) {
		for b.Loop() {
			seq := s.random.Uint64() % total
			if got, err := s.Read(Cursor{Seq: seq}, 1, nil); err != nil || len(got) != 1 || got[0].Cursor.Seq != seq+1 {
				b.Fatal(got, err)
			}
		}
	})
}
