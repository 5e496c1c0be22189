package stick

import (
	"context"
	"strings"
	"sync"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger"
)

// hindsight is what other parts of the record say about a report. Few records need any of it, so each part is read when it is first asked for.
type hindsight struct {
	firstCopies func() map[ledger.PublisherID]ledger.FirstCopy
	// renamed has the senders that have a call sign in one of those.
	renamed func() map[string]bool
	namings func() []site.Naming
}

func (s *Source) newHindsight(ctx context.Context, view ledger.View) (h hindsight) {
	h.firstCopies = sync.OnceValue(func() map[ledger.PublisherID]ledger.FirstCopy {
		if view.FirstSplit() == view.Accepted {
			return nil
		}
		_, index, _ := openIndex(s.config.FS, readOnly{}, s.view) // without one, it only takes longer
		return index.firstCopies(view)
	})
	h.renamed = sync.OnceValue(func() map[string]bool {
		senders := map[string]bool{}
		for _, first := range h.firstCopies() {
			senders[first.Sender] = senders[first.Sender] || first.CallSign != ""
		}
		return senders
	})
	h.namings = sync.OnceValue(func() []site.Naming { return namingsIn(ctx, s.view) })
	return h
}

func namingsIn(ctx context.Context, view ledger.View) (all []site.Naming) {
	isNaming := func(label *packet.Label) bool { return strings.HasPrefix(label.Subject, site.RosterPrefix) }
	view, _ = view.Vetted() // the reading itself reports what it lacks
	for u := range view.Skimmed(0, ledger.Skim{
		MayWant:  func(_ time.Time, _ bool, label *packet.Label) bool { return label == nil || isNaming(label) },
		Passed:   func(_, _ uint64) {},
		Progress: func(_, _ uint64) bool { return ctx.Err() == nil },
	}) {
		if isNaming(&u.Label) && !u.Superseded {
			all = append(all, u.Naming())
		}
	}
	return all
}

// widen keeps a search from passing over a report whose call sign is not in its own label.
func (h hindsight) widen(mayWant func(time.Time, *packet.Label) bool) func(time.Time, *packet.Label) bool {
	if mayWant == nil {
		return nil
	}
	return func(at time.Time, label *packet.Label) bool {
		return mayWant(at, label) || label != nil && label.Sender != "" && (label.LacksCallSign() || h.renamed()[label.Sender])
	}
}

// name gives a report the call sign that its post had yet to read.
func (h hindsight) name(u *ledger.Update) {
	if !u.Label.LacksCallSign() {
		return
	}
	then := site.Namings{}
	for _, naming := range h.namings() {
		if naming.Seq < u.Cursor.Seq {
			then[naming.Subject] = naming
		}
	}
	u.Label.CallSign = then.CallSignBefore(u.Cursor.Seq, u.Label.Sender)
}
