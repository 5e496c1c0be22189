package mqtt

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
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
	if err := t.endTries(ctx); err != nil {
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
	next.Left = false
	next.Place, next.Holder, next.Named, next.Login = t.place(t.site), t.holder, t.Session == next.Session, loginOf(t.User)
	if t.successor != nil && len(next.Topics.all()) > 0 { // whose topics stand
		t.setRecord(next)
		return found, nil
	}
	wanted := t.subscribed()
	if t.chosen.isBorrowed {
		wanted = found.Topics
	} else if !post.Accepting { // so it may have been replaced, by one whose bridge has more topics
		wanted = wanted.withAllOf(found.Topics)
	}
	var retiring []record
	for _, session := range t.retiring {
		retiring = append(retiring, k.recordOf(session))
	}
	next.Doubled = k.doubledBy(append(retiring, found))
	if next.turnTo(wanted, retiring...); t.hasOneSession && len(retiring) == 0 { // where no topic can move
		next.Before = nil
	}
	if post.Accepting { // or else it may have been replaced
		next.Term, next.Post = post.Term, post.Name
	} else if next.Post == "" { // with no term, it succeeds none
		next.Post = post.Name
	}
	if err := t.refuseDoubledMerge(k, found, retiring, wanted); err != nil {
		return found, err
	} else if err := t.tryFilters(ctx, found.Topics, next.Topics); err != nil {
		return found, err
	} else if err := refuseSharedSwitch(next, found, retiring); err != nil {
		return found, err
	} else if err := t.refuseBlindSwitch(ctx, next, append(retiring, found)); err != nil {
		return found, err
	} else if err := t.saveEverywhere(ctx, next); err != nil {
		return found, err
	}
	t.isSettled, t.retiring = true, nil
	return found, nil
}

// endTries takes the session from any bridge that could still win a try, and then reads whether it has.
func (t *turn) endTries(ctx context.Context) error {
	kept, _ := find(t.atBroker, t.chosen.session)
	if s := kept.openSwitch(); s == nil || s.Won != 0 || len(s.Tries) == 0 {
		return nil
	}
	link, err := t.connect(ctx, kept.Session)
	if err != nil {
		return err
	}
	link.hangUp(!link.SessionPresent)
	return t.readRecordsAtBroker(ctx, t.site, kept.Session)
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

// refuseDoubledMerge is for two sessions that have had a topic at once. Either may hold second copies, and those of the one
// that goes on would wait at the barrier for a switch which waits for them. A new session has none, so it can drain both.
// Records of releases that began a session with each change are an upgrade's, which is never refused.
func (t *turn) refuseDoubledMerge(k known, found record, retiring []record, wanted topics) error {
	merged := slices.DeleteFunc(k.current(), func(r record) bool {
		_, isRetiring := find(retiring, r.Session)
		return r.Format != notesFormat || r.Post == "" || !isRetiring && r.Session != found.Session
	})
	for i, a := range merged {
		for _, b := range merged[:i] {
			if a.Session == b.Session || wanted.equal(found.Topics) || !a.mayHaveDoubled(b) && !b.mayHaveDoubled(a) {
				continue
			}
			both := fmt.Sprintf("sessions %s, on %q, and %s, on %q, have had a topic at the same time", a.Session, a.Topics.all(), b.Session, b.Topics.all())
			other, isOwn := map[string]string{a.Session: b.Session, b.Session: a.Session}[found.Session]
			if !isOwn {
				t.Say("%s, so readings that wait there may come twice", both)
				continue
			}
			wayOn := "give this bridge and the spare's a --session that has never been used, and keep it"
			if found.Named { // which no other session takes on
				wayOn = "first start a bridge once with --session " + other + " and a topic that no other has"
			}
			return refusal{fmt.Errorf("%s, so merging them could repeat readings, and the change is not made. Go back to the earlier flags. Or, to publish all that waits, second copies too, %s", both, wayOn)}
		}
	}
	return nil
}

// refuseSharedSwitch is for a change that no try can decide. An upgrade, and a change that has begun, are never refused.
func refuseSharedSwitch(next, found record, retiring []record) error {
	s := topicSwitch{To: stage{next.Session, next.Topics}}
	for _, r := range append(retiring, found) {
		if r.Format == notesFormat && r.Post != "" {
			s.From = append(s.From, stage{r.Session, r.Topics})
		}
	}
	d := s.sides()
	if next.Topics.equal(found.Topics) || len(d.movers()) == 0 || d.canBeTried() {
		return nil
	}
	// A shared subscription is ended by a start in its own session.
	from := s.From[max(slices.IndexFunc(s.From, func(st stage) bool {
		return slices.ContainsFunc(d.removed, func(r request) bool {
			return strings.HasPrefix(r.Filter, sharedPrefix) && slices.Contains(st.Topics.all(), r.Filter)
		})
	}), 0)]
	return refusal{fmt.Errorf("a shared subscription is part of the change, so that could repeat readings on %q, and is not made. "+wayRound, d.movers()[0].Filter, from.Session)}
}

const wayRound = "Go back to the earlier flags, or use --session %s: you can then add and remove topics, and replace one by removing it in one start and adding the new one in the next"

// refuseBlindSwitch is for a broker without identifiers, where nothing tells a reading's two copies from two equal readings,
// and for one that cannot keep the switch for a successor. An upgrade with the same topics is never refused.
func (t *turn) refuseBlindSwitch(ctx context.Context, next record, earlier []record) error {
	s := next.openSwitch()
	if s == nil {
		return nil
	}
	from, _ := find(earlier, s.From[0].Session)
	longest := *s
	longest.Tries, longest.Won = slices.Repeat([]uint32{math.MaxUint32}, 2*mostTries), math.MaxUint32
	isKept := t.shelf.fitted(next.with(longest)).Switches != nil
	isChange := len(from.Topics.all()) > 0 && !from.Topics.equal(next.Topics)
	isThirds := from.Format == notesFormat && from.Post == "" // that release did not save which topics it had last
	if isThirds || from.Format != notesFormat && (isKept || !isChange) || from.openSwitch() != nil {
		return nil
	}
	link, err := t.connect(ctx, from.Session)
	if errors.As(err, new(rejection)) {
		return nil // it is not read, so it has no second copies
	} else if err != nil {
		return err
	}
	if link.hangUp(!link.SessionPresent); !link.SessionPresent || link.hasSubscriptionIDs() && isKept {
		return nil
	}
	lack, remedy := "has no subscription identifiers", ""
	if link.hasSubscriptionIDs() {
		lack, remedy = "keeps no record for a bridge that takes over", "Allow retained messages of some kilobytes, and "+allowNotes+". Failing that: "
	}
	return refusal{fmt.Errorf("this broker %s, so the change could repeat readings on %q, and is not made. %s"+wayRound, lack, s.sides().movers()[0].Filter, remedy, from.Session)}
}

// fitted is as much of a record as the broker has room for.
func (s shelf) fitted(r record) record {
	if r.Place, r.Holder = "", ""; !s.keeps(r) {
		r.Past, r.Doubled = nil, nil
	}
	if !s.keeps(r) {
		r.Switches = nil
	}
	if !s.keeps(r) {
		r.Topics, r.Before = topics{}, nil
	}
	return r
}

func (t *turn) storingRecord(l *brokerLink, r record) []io.WriterTo {
	if kept := t.shelf.fitted(r); t.shelf.keeps(kept) {
		return []io.WriterTo{l.storing(t.shelf, t.shelf.recordTopic(r.Session), kept.encode())}
	}
	return nil
}

// saveEverywhere also deletes the records of the sessions that this one has taken on.
func (t *turn) saveEverywhere(ctx context.Context, r record) error {
	if t.shelf.retains {
		kept := t.shelf.fitted(r)
		err := t.visit(ctx, r.Session, func(l *brokerLink) error {
			list := t.storingRecord(l, r)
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
	t.saveHere(r)
	return nil
}

func (t *turn) saveHere(r record) {
	t.setRecord(r)
	err := saveRecord(t.Bridge, r) // it tells of a failure itself
	if t.isSwitchSaved = err == nil || t.shelf.fitted(r).Switches != nil; err == nil {
		for _, session := range t.retiring {
			for _, suffix := range []string{recordSuffix, headsSuffix} {
				_ = t.Disk.Remove(groupOf(r.Place, session) + suffix) // there may be none
			}
		}
	}
}

// endChange takes the barrier down.
func (ch *change) endChange(ctx context.Context) error {
	r := ch.recorded()
	if r.Before == nil && r.openSwitch() == nil {
		return nil
	}
	return ch.save(ctx, r.changed())
}

func (t *turn) recorded() record { return *t.record.Load() }

func (t *turn) setRecord(r record) { t.record.Store(&r) }
