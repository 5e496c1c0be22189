package livemap

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/crew"
	"tidecast/internal/base/distress"
	"tidecast/internal/host/sleep"
)

const (
	longestNote = 1000 // letters
	// Notes are refused while mostWaiting messages wait. An SOS never is.
	mostWaiting, mostEnded = 50, 100
	outboxGap              = 500 * time.Millisecond
	// The same SOS sounds again only once secondPress has passed.
	secondPress = time.Minute

	// keepPatience is how long the node is given to take a message that cannot be saved.
	keepPatience = 5 * time.Second

	// unsent is the fate of a part until the node has it.
	unsent tidecast.Fate = "unsent"
)

var errUnkept = errors.New("NOT SAVED, and the node has not taken it. The map keeps trying, but only until it is stopped")

// message is an SOS, its end or a note, which this crew has sent.
type message struct {
	Key  string    `json:"key"`
	Kind crew.Kind `json:"kind"`
	Text string    `json:"text,omitzero"`
	Time time.Time `json:"time"`
	// Member is the key of the node that it is for, or empty until one is known.
	Member string `json:"member,omitzero"`
	// Placed says that it tells where the crew is.
	Placed bool `json:"placed"`
	// Parts are its words, and then any photo.
	Parts []part `json:"parts"`
}

// part is one report. It keeps its Body in case the node loses it, unless it is a photo that has ended.
type part struct {
	Subject string `json:"subject,omitzero"`
	Urgent  bool   `json:"urgent,omitzero"`
	Body    []byte `json:"body,omitzero"`
	// Key, if set, holds the node's stamp for it, and goes before the map's own key.
	Key string `json:"key,omitzero"`
	progress
	// untried says that the node has never been offered it.
	untried bool
}

// progress is the part of a report's status that the map uses.
type progress struct {
	ID     string        `json:"id,omitzero"`
	Fate   tidecast.Fate `json:"status"`
	Reason string        `json:"reason,omitzero"`
	Crews  int           `json:"crews,omitzero"`
}

func (p part) waits() bool {
	return p.Fate != tidecast.ReportAccepted && p.Fate != tidecast.ReportReplaced && p.Fate != formerly
}

func (m message) waits() bool { return slices.ContainsFunc(m.Parts, part.waits) }

// isFresh is false for a message that was read from the file. Its time has no steady clock, and the wall clock may have been put back.
func (m message) isFresh() bool {
	return m.Time != m.Time.Round(0) && since(m.Time) < secondPress //nolint:staticcheck // Equal would ignore the steady clock
}

// outbox sees this crew's messages into the stream, also while the node is down.
type outbox struct {
	mu       sync.Mutex
	messages []message // the oldest first
	// save is given them all, and the one that has changed.
	save    func(all []message, changed message) error
	unsaved error
	added   chan struct{}
}

func newOutbox(saved []message, save func([]message, message) error) *outbox {
	return &outbox{messages: saved, save: save, added: make(chan struct{}, 1)}
}

// saveAgain is for a disk that may have room again.
func (o *outbox) saveAgain() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.unsaved != nil {
		o.unsaved = o.save(o.messages, o.messages[0])
	}
}

// draft is a message as the page gives it.
type draft struct {
	Key   string    `json:"key"`
	Kind  crew.Kind `json:"kind"`
	Text  string    `json:"text"`
	Photo []byte    `json:"photo"`
}

func (d draft) message(here fix) (message, error) {
	r, now := here.report(d.Kind), time.Now()
	r.Text, r.Made = strings.TrimSpace(d.Text), now.UnixMilli()
	hasPhoto := len(d.Photo) > 0
	switch {
	case !isKey(d.Key), !slices.Contains([]crew.Kind{crew.SOS, crew.Safe, crew.Note}, d.Kind):
		return message{}, errors.New("it needs a key, and the kind sos, safe or note")
	case utf8.RuneCountInString(r.Text) > longestNote:
		return message{}, fmt.Errorf("it has over %d letters", longestNote)
	case hasPhoto && (!picture.IsPhoto(d.Photo) || len(d.Photo) > tidecast.MaxUpdate):
		return message{}, errors.New("its photo must be a picture of at most 1 MiB")
	case d.Kind == crew.Note && r.Text == "" && !hasPhoto:
		return message{}, errors.New("a note needs some words or a photo")
	}
	m := message{Key: d.Key, Kind: d.Kind, Text: r.Text, Time: now, Placed: r.At.IsValid(), Parts: []part{{progress: progress{Fate: unsent}}}}
	if hasPhoto {
		r.Photo, m.Parts = picture.Digest(d.Photo), append(m.Parts, part{Body: d.Photo, progress: progress{Fate: unsent}})
	}
	if m.Parts[0].Body = r.Encode(); d.Kind != crew.Note {
		m.Parts[0].Subject, m.Parts[0].Urgent = string(crew.SOS), true
	} else {
		m.Parts[0].Urgent = distress.OfReport(r) == distress.Raise
	}
	return m, nil
}

// add is safe to repeat.
func (o *outbox) add(m message) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	waiting := 0
	for _, old := range o.messages {
		if old.Key == m.Key {
			return nil
		} else if old.waits() {
			waiting++
		}
	}
	if m.Kind == crew.Note && distress.OfWords(m.Text) == distress.None && waiting >= mostWaiting {
		return fmt.Errorf("%d messages are still waiting to leave this tablet", waiting)
	}
	for i := range m.Parts {
		m.Parts[i].untried = true
	}
	o.messages = withoutOldest(append(o.messages, m))
	o.unsaved = o.save(o.messages, m)
	sleep.Wake(o.added)
	return nil
}

// isOnlyInMemory reports a message that neither this program's disk nor the node is known to have.
func (o *outbox) isOnlyInMemory(key string) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.unsaved != nil && slices.ContainsFunc(o.messages, func(m message) bool {
		return m.Key == key && slices.ContainsFunc(m.Parts, func(p part) bool { return p.Fate == unsent })
	})
}

// awaitKept leaves such a message unsettled, so that the page keeps its draft.
func (o *outbox) awaitKept(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(ctx, keepPatience)
	defer cancel()
	for o.isOnlyInMemory(key) {
		if !sleep.For(ctx, keepPatience/100) {
			return errUnkept
		}
	}
	return nil
}

// standingCall is the last word on an SOS, if that is a call of this member's.
func (o *outbox) standingCall(member string) (call message, stands bool) {
	for _, m := range o.copy() {
		if m.Kind != crew.Note {
			call = m
		}
	}
	return call, call.Kind == crew.SOS && (call.Member == "" || call.Member == member)
}

// withoutOldest keeps all that wait, and the last word on an SOS.
func withoutOldest(messages []message) (kept []message) {
	hasCall := false
	for _, m := range slices.Backward(messages) {
		if isCall := m.Kind != crew.Note; len(kept) < mostEnded || m.waits() || isCall && !hasCall {
			kept, hasCall = append(kept, m), hasCall || isCall
		}
	}
	slices.Reverse(kept)
	return kept
}

func (o *outbox) copy() []message {
	o.mu.Lock()
	defer o.mu.Unlock()
	all := slices.Clone(o.messages)
	for i := range all {
		all[i].Parts = slices.Clone(all[i].Parts)
	}
	return all
}

func (o *outbox) forPage(member string) []message {
	all := slices.DeleteFunc(o.copy(), func(m message) bool { return m.Member != "" && m.Member != member && !m.waits() })
	for _, m := range all {
		for i := range m.Parts {
			m.Parts[i].Body = nil
		}
	}
	return all
}

func (o *outbox) change(key string, index int, edit func(*part)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, m := range o.messages {
		if m.Key != key {
			continue
		}
		p := &m.Parts[index]
		before := *p
		if edit(p); !p.waits() && index > 0 {
			p.Body = nil
		}
		if before.ID != p.ID || before.Fate != p.Fate || before.Key != p.Key {
			o.unsaved = o.save(o.messages, m)
		}
	}
}

// deliver goes on until ctx ends.
func (o *outbox) deliver(ctx context.Context, f follower) {
	for ctx.Err() == nil {
		var again <-chan time.Time
		if slices.ContainsFunc(o.copy(), message.waits) {
			member, err := f.confirmMember(ctx)
			if err == nil {
				o.keepFor(member)
			}
			o.advance(ctx, f.node, true, err)
			o.advance(ctx, f.node, false, err)
			again = time.After(outboxGap)
		}
		select {
		case <-ctx.Done():
		case <-o.added:
		case <-again:
		}
	}
}

// takeBack follows the node, which has a report wait again once the post that accepted it turns out to be a thief.
func (o *outbox) takeBack(ctx context.Context, f follower) {
	for sleep.For(ctx, askGap) {
		if len(f.health.node().Revoked) == 0 {
			continue
		}
		held, _ := f.node.Outbox(ctx) // it is asked again
		for _, m := range o.copy() {
			words := m.Parts[0]
			if words.Fate == tidecast.ReportAccepted && words.Body != nil && slices.ContainsFunc(held.Waiting, func(s tidecast.ReportStatus) bool { return s.ID == words.ID }) {
				o.change(m.Key, 0, func(p *part) { p.Fate = tidecast.ReportQueued })
				sleep.Wake(o.added)
			}
		}
	}
}

// advance takes the urgent parts, or the others, a step further. After any trouble the rest wait, and so keep their order.
func (o *outbox) advance(ctx context.Context, n node, urgent bool, trouble error) {
	var parcels []client.Parcel
	var changes []func(func(*part))
	for _, m := range o.copy() {
		for index, p := range m.Parts {
			if p.Urgent == urgent {
				report := tidecast.Report{Key: fmt.Sprint("map ", m.Key, " ", index), Subject: p.Subject, Urgent: p.Urgent, Body: p.Body, New: p.untried}
				parcels = append(parcels, client.Parcel{Report: report, DrawnKey: p.Key, ID: p.ID, HasEnded: !p.waits()})
				changes = append(changes, func(edit func(*part)) { o.change(m.Key, index, edit) })
			}
		}
	}
	var found []tidecast.ReportStatus
	if trouble == nil && slices.ContainsFunc(parcels, func(p client.Parcel) bool { return !p.HasEnded }) {
		found, trouble = n.TraceParcels(ctx, parcels)
	}
	for i, p := range parcels {
		var s tidecast.ReportStatus
		if p.HasEnded {
			continue
		} else if found != nil {
			s = found[i]
		}
		if s.Fate == "" && trouble == nil {
			s, trouble = n.SendParcel(ctx, p, func(key string) { changes[i](func(p *part) { p.Key, p.untried = key, false }) })
		}
		changes[i](func(p *part) {
			if s.Fate != "" {
				p.progress = progress{s.ID, s.Fate, s.Reason, s.Crews}
			} else if trouble != nil {
				p.progress = progress{ID: p.ID, Fate: p.Fate, Reason: plainly(trouble)}
			}
		})
	}
}
