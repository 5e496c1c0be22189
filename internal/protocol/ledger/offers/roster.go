package offers

import (
	"errors"
	"strings"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/table"
)

// The roster's changes are compared with the table after changesLife, since they may expire, or sooner if some were unread.
const changesLife, unsureLife = time.Second, 50 * time.Millisecond

var (
	errChangesUnread = retry{errors.New("the post is reading the crews' call signs and teams")}
	errChangeWaits   = retry{errors.New("an earlier change of the crews is waiting")}
)

// roster is the members as the state has them.
type roster struct {
	*site.Directory
	// It was made from the node's revision'th list of members, and has taken in those entries. It is good until then.
	revision int
	read     map[string]table.Entry
	until    time.Duration
}

// directory takes account of all that is numbered.
func (d *Desk) directory(now time.Duration) *site.Directory {
	if r := &d.roster; now >= r.until || r.revision != d.node.RosterRevision() {
		if d.readRoster(); r.IsUnsure() {
			r.until = now + unsureLife
		} else {
			r.until, d.forTeams = now+changesLife, wait{}
		}
	}
	d.roster.LacksMembers = len(d.node.Unlisted()) > 0
	return d.roster.Directory
}

func (d *Desk) readRoster() {
	r := &d.roster
	if revision := d.node.RosterRevision(); r.Directory == nil || r.revision != revision {
		*r = roster{Directory: site.NewDirectory(d.node.Listed()), revision: revision}
	}
	held, isSure := d.Subjects.HeldUnder(site.RosterPrefix)
	before := r.read
	r.SetUnsure(!isSure)
	r.read = make(map[string]table.Entry, len(held))
	for _, e := range held {
		if r.read[e.Subject()] = e; before[e.Subject()] != e {
			r.take(e.Subject(), e)
		}
	}
	for subject := range before {
		if r.read[subject] == "" {
			r.Remove(subject)
		}
	}
}

// take is given a subject's entry, which may be "".
func (r *roster) take(subject string, e table.Entry) {
	if e == "" || e.Removes() {
		r.Remove(subject)
		delete(r.read, subject)
		return
	}
	_, value, _ := e.Record().CutLabel()
	r.Set(subject, string(value))
	r.read[subject] = e
}

// numberedChange hears of each update under site.RosterPrefix.
func (d *Desk) numberedChange(subject string) {
	if d.roster.Directory != nil {
		held, _ := d.Subjects.Held(subject)
		d.roster.take(subject, held)
		d.lastAddress = lastAddress{}
	}
}

// RosterChanges is empty outside a term.
func (d *Desk) RosterChanges(now time.Duration) site.Changes {
	if d.term == nil {
		return site.Changes{}
	}
	return d.directory(now).Changes()
}

// Observers reads them afresh, given those known before, which are all that it has outside a term.
func (d *Desk) Observers(before []site.ID) []site.ID {
	if d.term == nil {
		return before
	}
	d.readRoster()
	return d.roster.Observers(before, d.node)
}

// checkChange gives the answer that a change would get if all before it had been numbered, and the table read.
func (d *Desk) checkChange(now time.Duration, t *ticket, subject, value string) error {
	directory, claim := d.directory(now), site.Claim(subject, value)
	err := directory.Check(subject, value, d.node)
	switch {
	case claim == "":
	case directory.IsUnsure() && !d.Subjects.HasLost():
		return errChangesUnread
	case d.claims[claim] > 0 || err != nil && d.claims[anyChange] > 0:
		return errChangeWaits
	case directory.IsUnsure():
		t.remark = "the post cannot read all of the call signs and roles, so it could not check this against the others"
	}
	return err
}

func isChange(subject string) bool { return strings.HasPrefix(subject, site.RosterPrefix) }
