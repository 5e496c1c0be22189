package node

import (
	"cmp"
	"maps"
	"strings"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/core"
	"tidecast/internal/protocol/ledger"
)

// crews is what a post or spare has read of roster/ in its own state. Nothing in it changes.
type crews struct {
	namings site.Namings
	changes site.Changes
	isExact bool
}

// followCrews keeps that up, since a spare must name crews just when no post can tell it how.
func (n *Node) followCrews() {
	turns, place := n.NewReader(Latest), core.TableWatch{Watch: ledger.Watch{Prefix: site.RosterPrefix}}
	for {
		var news ledger.TableNews
		err := turns.takeTurn(n.life, func(now time.Duration) (busy bool, _ error) {
			if n.core.Ledger().MayReadCrews() {
				news = n.core.ReadTable(now, &place, turns.turnIsOver)
			}
			return news.Paused, nil
		})
		if err != nil {
			return
		}
		if read := n.crews.Load().with(news); !place.MustStartAgain() {
			n.crews.Store(read)
		}
		if !news.Paused {
			select {
			case <-n.nextSecond():
			case <-n.life.Done():
				return
			}
		}
	}
}

func (c crews) with(news ledger.TableNews) *crews {
	taken := site.Namings{}
	for u := range news.Updates() {
		taken[u.Label.Subject] = u.Naming()
	}
	if news.Reset || len(taken) > 0 {
		all := site.Namings{}
		if !news.Reset {
			maps.Copy(all, c.namings)
		}
		maps.Copy(all, taken)
		c.namings, c.changes = all, all.Changes()
	}
	c.isExact = news.Exact && !news.Partial
	return &c
}

// changes runs on the loop. A tablet has none.
func (n *Node) changes(now time.Duration) site.Changes {
	log, read := n.core.Ledger(), n.crews.Load()
	if log.Leads() {
		return log.RosterChanges(now)
	}
	changes := read.changes
	changes.Unsure = n.identity.IsPost() && !read.isExact
	return changes
}

// shown runs on the loop. It takes an enrolled name.
func (n *Node) shown(name string) string { return n.changes(n.now()).Show(name) }

// callSignOf is for a report that the post took before it had read them. met has the changes that its reader has passed, if any.
func (n *Node) callSignOf(u ledger.Update, met site.Namings) string {
	return cmp.Or(met.CallSignBefore(u.Cursor.Seq, u.Label.Sender), n.crews.Load().namings.CallSignBefore(u.Cursor.Seq, u.Label.Sender))
}

// meet is given each update that a reader passes.
func (r *Reader) meet(u *ledger.Update) {
	switch {
	case u.Label.LacksCallSign():
		u.Label.CallSign = r.node.callSignOf(*u, r.namings)
	case strings.HasPrefix(u.Label.Subject, site.RosterPrefix) && !u.Superseded && !r.progress.OnlyUrgent:
		if r.namings == nil {
			r.namings = site.Namings{}
		}
		r.namings[u.Label.Subject] = u.Naming()
	}
}
