package mqtt

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/eclipse/paho.golang/packets"
)

// errTooSoon keeps a bridge from another post's session until the record can name its own. Until then the other's bridge
// would take the session back.
var errTooSoon = errors.New("the post has yet to accept")

// settleRecord saves the one record from which the next connection's subscriptions follow, and returns the one that it found.
// It fails with errNewTurn if the broker knows of a session or a bridge that the turn has not reckoned with.
func (t *turn) settleRecord(ctx context.Context) (found record, err error) {
	if err := t.readRecordsAtBroker(ctx, t.site, t.chosen.session); err != nil {
		return found, err
	}
	k, post := t.known(t.site), t.latest.Load().Status
	k.inFolder = append([]record{t.recorded()}, k.inFolder...) // which the disk may lack
	found = k.recordOf(t.chosen.session)
	switch {
	case !t.isSettled && !t.chooseSession(t.site).equal(t.chosen), slices.ContainsFunc(found.sessions(), t.lacksQueuesOf):
		return found, errChooseAgain
	case t.successor == nil && found.succeeds(post):
		t.successor = &found
		return found, errNewTurn
	case t.successor == nil && found.Post != "" && found.Post != post.Name && !post.Accepting:
		return found, errTooSoon
	}
	next := found
	next.Place, next.Holder, next.Named, next.Login = t.place(t.site), t.holder, t.Session == next.Session, loginOf(t.User)
	if t.successor != nil && len(next.Topics.all()) > 0 { // whose topics stand
		t.setRecord(next)
		return found, nil
	}
	wanted := t.subscribed()
	if !post.Accepting { // so it may have been replaced, by one whose bridge has more topics
		wanted = wanted.withAllOf(found.Topics)
	}
	if next.turnTo(wanted); t.hasOneSession { // where no topic can move
		next.Before = nil
	}
	for _, session := range t.retiring {
		next.follow(k.recordOf(session))
	}
	if post.Accepting { // or else it may have been replaced
		next.Term, next.Post = post.Term, post.Name
	} else if next.Post == "" { // with no term, it succeeds none
		next.Post = post.Name
	}
	if err := t.tryFilters(ctx, found.Topics, next.Topics); err != nil {
		return found, err
	} else if err := t.saveEverywhere(ctx, next); err != nil {
		return found, err
	}
	t.isSettled, t.retiring = true, nil
	return found, nil
}

func (t *turn) lacksQueuesOf(session string) bool {
	return !slices.ContainsFunc(t.queues, func(q *queue) bool { return q.session == session })
}

// tryFilters keeps a change that the broker will refuse from ending the subscriptions that there are.
func (t *turn) tryFilters(ctx context.Context, from, to topics) error {
	added := slices.DeleteFunc(to.all(), func(filter string) bool {
		return slices.Contains(from.all(), filter) || strings.HasPrefix(filter, sharedPrefix) // which would take messages from others
	})
	if len(added) == 0 || len(from.all()) == 0 || t.hasOneSession {
		return nil
	}
	return t.visit(ctx, t.chosen.session, func(l *brokerLink) error {
		for _, filter := range added {
			trial := l.subscribing(packets.SubOptions{Topic: filter, QoS: 1, RetainHandling: neverRetained})
			came, err := l.ask(append([]io.WriterTo{trial}, l.unsubscribing([]string{filter})...)...)
			for _, packet := range came {
				if answer, ok := packet.(*packets.Suback); ok {
					err = checkGrant(filter, answer)
				}
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// saveEverywhere also deletes the records of the sessions that this one has taken on.
func (t *turn) saveEverywhere(ctx context.Context, r record) error {
	if t.shelf.retains {
		kept := r
		if kept.Place, kept.Holder = "", ""; !t.shelf.keeps(kept) {
			kept.Past = nil
		}
		if !t.shelf.keeps(kept) {
			kept.Topics, kept.Before = topics{}, nil
		}
		err := t.visit(ctx, r.Session, func(l *brokerLink) error {
			var list []io.WriterTo
			if t.shelf.keeps(kept) {
				list = append(list, l.storing(t.shelf, t.shelf.recordTopic(r.Session), kept.encode()))
			}
			for _, session := range t.retiring {
				list = append(list, l.storing(t.shelf, t.shelf.recordTopic(session), nil))
			}
			_, err := l.ask(list...)
			if notes, _ := l.readRetained(t.shelf.root); len(kept.encode()) > t.shelf.room && string(notes[groupOf("", r.Session)]) != string(kept.encode()) && t.shelf.keeps(kept) {
				t.shelf.packetRoom, err = t.shelf.room, errNextChange // it has a limit of which it does not tell
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	if t.setRecord(r); saveRecord(t.Bridge, r) == nil { // it tells of a failure itself
		for _, session := range t.retiring {
			_ = t.Disk.Remove(groupOf(r.Place, session) + recordSuffix) // there may be none
		}
	}
	return nil
}

// endChange takes the barrier down.
func (t *turn) endChange(ctx context.Context) error {
	r := t.recorded()
	if r.Before == nil {
		return nil
	}
	r.Before = nil
	return t.saveEverywhere(ctx, r)
}

func (t *turn) recorded() record { return *t.record.Load() }

func (t *turn) setRecord(r record) { t.record.Store(&r) }
