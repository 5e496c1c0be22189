package mqtt

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
)

// known is the records of a site at one broker.
type known struct{ inFolder, atBroker []record }

func find(list []record, session string) (record, bool) {
	if i := slices.IndexFunc(list, func(r record) bool { return r.Session == session }); i >= 0 {
		return list[i], true
	}
	return record{Session: session}, false
}

// recordOf goes by the broker where that has one.
func (k known) recordOf(session string) record {
	own, _ := find(k.inFolder, session)
	kept, isKept := find(k.atBroker, session)
	if !isKept {
		return own
	} else if len(kept.Topics.all()) == 0 || kept.Format == 0 && own.Topics.equal(kept.Topics) { // it has no room for them, or is the fourth release's
		kept.Topics, kept.Before = own.Topics, own.Before
	}
	if kept.Past == nil && kept.Switches == nil && own.Topics.equal(kept.Topics) { // nor for these
		kept.Switches = own.Switches
	}
	own.remember(kept.Past)
	kept.Holder, kept.Past = own.Holder, own.Past
	return kept
}

// choice is a bridge's session, and any others that it drains first and then ends.
type choice struct {
	session  string
	retiring []string
	// isBorrowed says that the session is on other topics, and is only to be read (borrow.go).
	isBorrowed bool
}

func (c choice) equal(other choice) bool {
	return c.session == other.session && c.isBorrowed == other.isBorrowed && slices.Equal(c.retiring, other.retiring)
}

// choose finds a bridge's session. One that has no --session goes on with the session that has a topic in common
// with it, or begins one that is named after its topics. If the broker cannot keep the record, no other machine
// could find a session whose topics have changed, so the name must then follow the topics.
func (o *Options) choose(site string, k known, brokerKeepsRecord bool) choice {
	t, all := o.topics(), map[string]record{}
	var related []record
	for _, r := range slices.Concat(k.inFolder, k.atBroker) {
		if _, isListed := all[r.Session]; !isListed {
			if r = k.recordOf(r.Session); !r.Named && r.mayHoldAnyOf(t) && o.mayOpen(r) {
				related = append(related, r)
			}
			all[r.Session] = r
		}
	}
	slices.SortStableFunc(related, func(a, b record) int { return cmp.Compare(k.fit(b, t), k.fit(a, t)) })
	c := choice{session: cmp.Or(o.Session, defaultSession(site, t))}
	for o.Session == "" && all[c.session].Session != "" && !slices.ContainsFunc(related, func(r record) bool { return r.Session == c.session }) {
		c.session = defaultSession(c.session, t) // the name is another bridge's
	}
	if o.Session == "" && len(related) > 0 && brokerKeepsRecord {
		c.session = related[0].Session
	}
	own, exists := all[c.session]
	for i, r := range related {
		_, isHere := find(k.inFolder, r.Session)
		isPredecessor := i == 0 && (!exists || own.unused) && isHere
		_, isKept := find(k.atBroker, r.Session)
		isMerged := (!own.Topics.equal(t) || own.unused || !isKept && len(k.atBroker) > 0) && len(uncovered(r.Topics.all(), t.all())) == 0
		if r.Session != c.session && (isPredecessor || isMerged || r.abandoned) {
			c.retiring = append(c.retiring, r.Session)
		}
	}
	return c
}

// fit says how likely a session is to be that of a bridge with these topics.
func (k known) fit(r record, t topics) (score int) {
	_, isHere := find(k.inFolder, r.Session)
	_, isKept := find(k.atBroker, r.Session)
	for _, holds := range []bool{!r.unused && !r.abandoned, isKept && len(uncovered(t.all(), r.Topics.all())) == 0, r.Topics.equal(t), len(uncovered(r.Topics.all(), t.all())) == 0, isHere} {
		if score *= 2; holds {
			score++
		}
	}
	return score
}

// mayOpen is false for another user's session, unless this bridge has taken on all its topics.
// A broker deletes from a session what the user who opens it may not read.
func (o *Options) mayOpen(r record) bool {
	return r.Login == loginOf(o.User) || r.Login == "" ||
		!slices.ContainsFunc(r.Topics.all(), func(filter string) bool { return !slices.Contains(o.topics().all(), filter) })
}

func defaultSession(site string, t topics) string {
	filters := t.Ordinary
	if len(filters) == 0 {
		filters = t.Urgent
	}
	hash := sha256.Sum256(fmt.Appendf(nil, "%v %q", site, filters))
	return fmt.Sprintf("tidecast%x", hash[:7])
}

// queueName is a client id. A broker sends each client's messages in order, so a session's urgent topics have a queue of their own.
func queueName(session string, urgent bool) string {
	if urgent {
		return session + urgentSuffix
	}
	return session
}
