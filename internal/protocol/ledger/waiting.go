package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
)

// PromoteAdvice ends the reason of every node that waits because another may be the post.
const PromoteAdvice = "`tidecast promote` ends the wait, but if another post is still accepting, that gives one number to two updates until they meet"

// mostNamed keeps a reason to a line or two.
const mostNamed = 6

// named lists members for a reason.
func (l *Ledger) named(ids []site.ID) string {
	var names []string
	for _, m := range l.members(ids[:min(len(ids), mostNamed)]) {
		if l.showName != nil && m.Name != "" {
			m.Name = l.showName(m.Name)
		}
		names = append(names, cmp.Or(m.Name, fmt.Sprint("#", m.ID)))
	}
	if len(ids) > mostNamed {
		names = append(names, fmt.Sprint(len(ids)-mostNamed, " more"))
	}
	return strings.Join(names, ", ")
}

// awaiting is the part of a reason that says whom the node waits for.
func (l *Ledger) awaiting(ids []site.ID) string {
	var near, far []site.ID
	neighbours := (host{l}).Neighbours()
	for _, id := range ids {
		if slices.Contains(neighbours, id) {
			near = append(near, id)
		} else {
			far = append(far, id)
		}
	}
	var parts []string
	if names := l.named(near); names != "" {
		parts = append(parts, names+english.PluralWord(len(near), " is in reach but has", " are in reach but have")+" given no answer that counts")
	}
	if names := l.named(far); names != "" && l.election.MayNeedPromote() {
		parts = append(parts, "it has no word from "+names+" that counts, and may go on waiting even when they are back, since its roster may be an old one")
	} else if names != "" {
		parts = append(parts, "it has no word from "+names+" that counts, and goes on by itself when enough are back")
	}
	if len(parts) == 0 {
		return "; " + PromoteAdvice
	}
	return " (" + strings.Join(parts, "; ") + "); " + PromoteAdvice
}

// WhyNoTakeover is empty unless this node hears no post, and would have taken over if it could.
func (l *Ledger) WhyNoTakeover(now time.Duration) string {
	if !l.takeover.Thwarted() || len(l.neighbours) == 0 {
		return ""
	}
	if len(l.takeover.Awaited()) == 0 && l.isStillReading() {
		return stillReading
	}
	if len(l.takeover.Awaited()) == 0 && !(host{l}).Progress(now).Fit {
		return "it lacks part of the stream, or cannot write to its disk" + l.awaiting(nil)
	}
	return l.whyUnsure()
}

// whyUnready is empty if this spare could take over now, on the panel's answers alone.
func (l *Ledger) whyUnready() string {
	switch {
	case !(host{l}).CanWrite():
		return "its disk is full or failing"
	case l.clerk.AwaitsBriefing():
		return "it has heard no working post since it started"
	case !l.holdsStream():
		return "it lacks part of the stream"
	case l.isStillReading():
		return stillReading
	case !l.takeover.IsHeir():
		return "it has yet to hear of a panel that names it as an heir"
	case !l.clerk.Traits(l.term.ID(), l.mark.packets).Has(message.Briefed):
		return "it has yet to catch up with the post"
	}
	return ""
}

const stillReading = "it is still reading its log, so as to know every key that has been used"

func (l *Ledger) isStillReading() bool { return l.term != nil && l.index().IsFarBehind(l.mark.packets) }

// whyUnsure is for a spare that is Thwarted.
func (l *Ledger) whyUnsure() string {
	why := "too few nodes, or too few of the post's panel, are in reach"
	if !l.takeover.IsHeir() {
		why = "it was away, or has lost its disk, and the post may have gone on without telling it"
	}
	return why + l.awaiting(l.takeover.Awaited())
}
