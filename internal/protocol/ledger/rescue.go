package ledger

import (
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/rescue"
	"tidecast/internal/protocol/store"
)

// claimGap is how long the post lets news of a branch gather before it looks at it.
const claimGap = 10 * time.Millisecond

func (l *Ledger) openShelf(now time.Duration) (err error) {
	l.shelf, err = rescue.Open(now, rescue.Config{
		Replica: rescueHost{&l.offers}, Log: l.log, Terms: &l.facts.terms, FS: l.folder, Disk: l.disk, Outbox: l.outbox,
	})
	return err
}

func (l *Ledger) heardOfBranch(now time.Duration, from *neighbour, raw []byte) {
	if l.shelf.Heard(now, from.port, raw); l.post != nil {
		l.post.reviewBy(now + claimGap)
	}
}

// rescueHost is the ledger as a rescue.Replica and, while it leads, a rescue.Post.
type rescueHost struct{ l *offers }

func (h rescueHost) Term() *lineage.Term { return h.l.term }

func (h rescueHost) Marked() uint64 { return h.l.mark.packets }

func (h rescueHost) Verified(term TermID, start uint64, block [][]byte) [][]byte {
	return h.l.verified(term, start, block)
}

func (h rescueHost) SignedByPost(term TermID, raw []byte) bool {
	return h.l.keys.SignedByPost(term, raw)
}

func (h rescueHost) OpenLog(now time.Duration, folder vfs.FS) (*store.Log, error) {
	return h.l.openLog(now, folder)
}

func (h rescueHost) Restored(now time.Duration) {
	h.l.intake.revision++
	h.l.progressed(now)
}

func (h rescueHost) Rescuer() *rescue.Rescuer { return h.l.rescuer() }

func (l *offers) rescuer() *rescue.Rescuer {
	if l.post == nil {
		return nil
	}
	return l.post.rescuer
}

func (h rescueHost) Load() rescue.Load {
	p := h.l.post
	return rescue.Load{
		Blocked: p.blocked, Pace: p.pace, Waiting: p.packetsIn(p.byOwner[owner{rescue: true}]), Room: p.room(), Recovered: p.recovered,
		Head: p.head.packets, Confirmed: p.confirmed.packets,
	}
}

func (h rescueHost) Recover(now time.Duration, record packet.Record, share float64) rescue.Fate {
	h.l.post.rescueShare = share
	return h.l.offerRecovered(now, record)
}

func (h rescueHost) Sign(fields message.Fields) []byte {
	return h.l.signAsPost(h.l.term.Term, fields, nil)
}
