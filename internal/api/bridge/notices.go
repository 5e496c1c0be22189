package bridge

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
)

// noticeGap is the least time between two notices of one kind.
const noticeGap = 10 * time.Second

// notices keeps a faulty sender from flooding the log.
type notices struct {
	mu    sync.Mutex
	kinds map[string]*noticeKind // by format
}

type noticeKind struct {
	total    int
	withheld string      // the latest text, if it has not been shown
	quiet    *time.Timer // runs while this kind is withheld
}

// Say gives a notice, unless one of its kind is recent. It is for a trouble that is met again while it lasts.
func (b *Bridge) Say(format string, args ...any) {
	b.note(format, 0, func(int) string { return fmt.Sprintf(format, args...) })
}

// Count is say for something that is lost or left out. Each notice has the total since the bridge
// started, and one that is withheld follows when noticeGap is over.
func (b *Bridge) Count(more int, format string, args ...any) {
	b.note(format, more, func(total int) string { return fmt.Sprintf("%s (%d so far)", fmt.Sprintf(format, args...), total) })
}

func (b *Bridge) note(format string, more int, text func(total int) string) {
	n := &b.notices
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.kinds == nil {
		n.kinds = map[string]*noticeKind{}
	}
	if n.kinds[format] == nil {
		n.kinds[format] = new(noticeKind)
	}
	kind := n.kinds[format]
	kind.total += more
	if kind.withheld = text(kind.total); kind.quiet == nil {
		b.show(kind)
	} else if more == 0 {
		kind.withheld = ""
	}
}

func (b *Bridge) show(kind *noticeKind) {
	if kind.quiet = nil; kind.withheld == "" {
		return
	}
	b.Notice(kind.withheld)
	kind.withheld, kind.quiet = "", time.AfterFunc(noticeGap, func() {
		b.notices.mu.Lock()
		defer b.notices.mu.Unlock()
		b.show(kind)
	})
}

// LastNotices gives the totals that are being withheld, as the bridge stops.
func (b *Bridge) LastNotices() {
	b.notices.mu.Lock()
	defer b.notices.mu.Unlock()
	for _, format := range slices.Sorted(maps.Keys(b.notices.kinds)) {
		kind := b.notices.kinds[format]
		if kind.withheld != "" {
			b.Notice(kind.withheld)
		}
		kind.withheld = ""
	}
}
