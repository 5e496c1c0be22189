package cotout

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"slices"
	"time"

	"tidecast/internal/api/backfill"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/cot"
)

// messageLife is how long an alarm that nobody cancels, or a chat message, is still served.
const messageLife = 24 * time.Hour

// part is one of the events that make a uid right on a client, whatever that has held before.
type part struct {
	// id is the same for as long as the client need not be sent it again.
	id  uint64
	xml []byte
	// word is set if it shows one, as event.
	word  *picture.Word
	event cot.Event
}

var seed = maphash.MakeSeed()

func idOf(parts ...any) uint64 { return maphash.Bytes(seed, fmt.Appendln(nil, parts...)) }

// rendering is the parts of one key, for one client.
type rendering struct {
	*screen
	client *watcher
	queued
	now   time.Time
	had   []uint64
	parts []part
}

// add takes an event that the bridge has made up about a word.
func (r *rendering) add(why string, about *picture.Word, xml []byte) {
	if xml != nil {
		r.parts = append(r.parts, part{id: idOf(why, about.Kind, about.Name, about.Sum), xml: xml})
	}
}

func (r *rendering) partOf(s *picture.Said, e cot.Event, variant ...any) part {
	if s.Footing == picture.Heard && s.Kind < picture.Cancellation && !r.isFix(s.Word) && !e.IsDevice() && e.Deletes == "" { // a unit's name is also its name in chat
		e.XML, variant = cot.NotAtPost(e), append(variant, s.Footing)
	}
	if s.MayBeOlder() && s.Sender == "" && !e.IsCancel() && e.Deletes == "" {
		e.XML, variant = cot.MayHaveChanged(e), append(variant, "may have changed")
	} else if s.MayBeOlder() && s.Kind < picture.Cancellation && e.Deletes == "" {
		e.XML, variant = cot.MayBeOld(e), append(variant, "may be old")
	}
	return part{idOf(s.Kind, s.Name, s.Sum, e.Lat, e.Lon, variant), e.XML, s.Word, e}
}

func (r *rendering) isDoubted(s *picture.Said) bool { return s.IsStranded() && r.doubted[s.Name] }

// addWord is for anything but a marker. It follows that with a warning if it may be a thief's.
func (r *rendering) addWord(s *picture.Said, e cot.Event) {
	if r.parts = append(r.parts, r.partOf(s, e)); r.isDoubted(s) {
		r.add("doubted", s.Word, cot.Doubt(r.now, e))
	}
}

// mention is for what cannot be checked. ATAK has no silent list, so the bridge tells of it in its own name, and nothing is raised or can be acknowledged.
func (r *rendering) mention(w *picture.Word, words string) {
	r.add("unchecked", w, cot.Notice(w.Name.String()+"-unchecked", r.now, mayHaveEnded+words))
}

// isFresh leaves out what is stale, since ATAK times an event's life from its arrival. One that is live goes whatever the tablet's clock says.
// Where the post's clock is not the tablet's, its age goes by the post's. A stale time that its sender gave may be right by either.
func (r *rendering) isFresh(p part) bool {
	e, atPost := p.event, r.now.Add(time.Duration(r.postIsAhead.Load()))
	age, earliest := atPost.Sub(cmp.Or(p.word.Time, atPost)), atPost
	isYoung := age < e.Stale.Sub(e.Time) || atPost.Equal(r.now)
	if p.word.Sender == "" && p.word.Form == picture.Event && r.now.Before(atPost) {
		earliest = r.now
	}
	switch {
	case e.Archived || earliest.Before(e.Stale) && isYoung || slices.Contains(r.had, p.id):
		return true
	case e.IsAlarm() || e.IsChat(): // a sender whose clock is behind must be heard too
		if earliest.Before(e.Stale.Add(messageLife)) || r.now.Before(e.Arrived.Add(messageLife)) || !p.word.Time.IsZero() && age < messageLife {
			return true
		}
	}
	return r.now.Sub(r.changedAt) < max(p.event.Stale.Sub(p.event.Time), stallTime) && r.isLive(r.now, p.word.Update, p.event)
}

// isMine leaves out what this tablet's own client has sent, which has that already.
func (r *rendering) isMine(w *picture.Word) bool {
	return w.Kind != picture.Note && (w.Sender == "" || w.Sender != string(r.own) || w.Form != picture.Event && !r.isOwnPosition(w)) &&
		(len(w.To) == 0 || w.Event != nil && r.recipient(r.client.names...).Gets(w.Event))
}

func (r *rendering) render() {
	unit := r.picture.Look(r.key)
	sight := unit.For(r.isMine)
	if r.key.IsMessage() {
		if !r.served.wasOutdone(sight.Message) {
			r.renderMessage(unit, sight)
		}
		if call := unit.For(picture.Anybody).Message; call != nil && call.Call == "" && call.IsSOS() { // which is in words
			r.tellIfRemoved(call)
		}
		return
	} else if r.served.wasOutdone(sight.LastCall()) {
		sight.Alarm, sight.Breach, sight.Cancellation = nil, nil, nil
	}
	r.undoVoid(sight)
	r.renderUnit(sight)
	for _, e := range r.takenBack[r.key] {
		isPutRight := sight.Alarm != nil || !e.IsAlarm() && len(r.parts) > 0
		if xml := cot.Retraction(r.now, e); xml != nil && !isPutRight && len(sight.Void) == 0 && cot.IsFor(e.To, r.client.names) {
			r.parts = slices.Insert(r.parts, 0, part{id: idOf("taken back", e.Type), xml: xml})
		}
	}
	if call := unit.For(picture.Anybody).LastCall(); call != nil && call.Kind == picture.Alarm {
		r.tellIfRemoved(call)
	}
}

// undoVoid takes back a thief's words. His ends are sent again only if nothing stands, for a client that has missed them.
func (r *rendering) undoVoid(s picture.Sight) {
	for _, void := range s.Void {
		isEnd := void.Kind == picture.Cancellation || void.Kind == picture.Deletion
		isBack := slices.ContainsFunc([]*picture.Said{s.Thing, s.Breach, s.Alarm}, func(other *picture.Said) bool {
			return other.Stands() && (isEnd || other.Name == void.Name && other.Sum == void.Sum)
		})
		if e, isShown := r.eventOf(void.Word); isShown && !isBack {
			r.add("void", void.Word, cot.Retraction(r.now, e))
		}
	}
}

// renderUnit has the ends first, since a client has one marker for a uid, and either kind of end takes that away.
func (r *rendering) renderUnit(s picture.Sight) {
	uid, alert, thing := r.key.UID(), s.Alarm, s.Thing
	if !alert.Stands() && s.Breach.Stands() || alert == nil {
		alert = s.Breach
	}
	if s.Unplaced != nil && s.Unplaced.Form == picture.Event { // ATAK needs a contact that has no fix
		thing, s.Unplaced = s.Unplaced, nil
	}
	// To take back the post's copy of this crew's own alarm would cancel the true one.
	if isOwn := s.Alarm != nil && s.Alarm.Fate == picture.Twinned && s.Alarm.TwinOf == string(r.own); !isOwn && !s.Alarm.Stands() {
		r.end(cmp.Or(s.Alarm, s.Breach), s.Cancellation, func() []byte { return cot.Cancellation(uid, r.now) })
	}
	if !thing.Stands() {
		r.end(thing, s.Deletion, func() []byte {
			e, _ := r.eventOf(thing.Word)
			return cot.Deletion(r.now, cot.Event{UID: uid, Type: cmp.Or(e.Type, "none")})
		})
	}
	var inFront []part
	if r.renderThing(thing, s); r.shows(thing) {
		s.FreshUntil = time.Time{} // a stale alert must not take it away
	}
	if r.shows(thing) && alert.Before(thing) {
		r.parts, inFront = r.parts[:len(r.parts)-1], slices.Clone(r.parts[len(r.parts)-1:])
	}
	r.renderAlert(alert, s)
	r.parts = append(r.parts, inFront...)
	if lost := s.Lost; lost.Stands() && !lost.Before(alert) {
		if e, isShown := r.eventOf(lost.Word); isShown && (r.shows(thing) || r.shows(alert) || r.isLive(r.now, lost.Update, e) && !r.changedAt.IsZero()) {
			r.parts = append(r.parts, r.partOf(lost, e))
		}
	}
}

func (r *rendering) shows(s *picture.Said) bool {
	return s != nil && slices.ContainsFunc(r.parts, func(p part) bool { return p.word == s.Word })
}

// end sends the word that has ended something, or makes one up. It stands for good: a client keeps its markers across a restart, and nothing tells which ends it has missed.
func (r *rendering) end(ended, end *picture.Said, makeUp func() []byte) {
	if end != nil && !end.Before(ended) && (end.Kind == picture.Deletion || !end.MayBeOlder()) {
		if e, isShown := r.eventOf(end.Word); isShown {
			r.addWord(end, e)
			return
		}
	}
	if ended != nil && !ended.Stands() {
		r.parts = append(r.parts, part{id: idOf("ended", ended.Kind), xml: makeUp()})
	}
}

func (r *rendering) renderAlert(alert *picture.Said, s picture.Sight) {
	if !alert.Stands() {
		return
	}
	e, isShown := r.eventOf(alert.Word)
	if alert.Sender != "" && e.IsAlarm() && e.Lat == 0 && e.Lon == 0 {
		if caller := r.picture.Caller(alert.Word, false); caller != nil {
			at, _ := r.eventOf(caller)
			e = e.MovedTo(cot.Point{Lat: at.Lat, Lon: at.Lon})
		}
	}
	p := r.partOf(alert, e)
	switch leave := r.leaveOf(alert.Word); {
	case !isShown:
	case !slices.Contains(r.had, p.id) && leave < backfill.Checked:
		if r.held[r.key] = leave; leave == backfill.Uncheckable && r.isFresh(p) {
			r.mention(alert.Word, fmt.Sprintf("an alert from %.100s at %.5f, %.5f. %s", cmp.Or(e.Callsign, e.UID), e.Lat, e.Lon, e.Remarks))
		}
	case !slices.Contains(r.had, p.id) && !slices.ContainsFunc(r.picture.Look(r.key).Alerts(), func(now *picture.Said) bool { return now.Is(alert.Word) }):
		// Its end has come since it was looked at, and may be what gave it leave.
	case !r.isFresh(p):
		r.withdrawStale(s, e)
	default:
		if r.addWord(alert, e); alert.TwinOf != "" {
			words := fmt.Sprintf("%s says that the alarm from %.100s is over. The command post has not confirmed that the device is that crew's.", alert.TwinOf, cmp.Or(e.Callsign, e.UID))
			r.add("said to be over", alert.Word, cot.Notice(alert.Name.String()+"-over", r.now, words))
		}
	}
}

func (r *rendering) renderThing(thing *picture.Said, s picture.Sight) {
	if !thing.Stands() {
		return
	}
	e, isShown := r.eventOf(thing.Word)
	p := r.partOf(thing, e, s.Unplaced != nil, r.isDoubted(thing))
	switch {
	case !isShown:
		return
	case e.Deletes != "": // only the map can draw it
		if thing.Event != nil {
			defer r.add("too long", thing.Word, thing.Event.TooLong())
		}
	case !r.isFresh(p):
		r.withdrawStale(s, e)
		return
	case r.isDoubted(thing):
		p.xml = cot.Unconfirmed(e)
	case s.Unplaced != nil:
		p.xml = cot.Outdated(e)
	}
	if r.isFix(thing.Word) && thing.MayBeOlder() && thing.Footing != picture.Heard { // once for all its positions, since remarks show only on a tap
		words := cmp.Or(thing.CallSign, thing.Sender) + " may not be where it is shown: its position may be an old one, sent again. Ask the crew."
		r.parts = append(r.parts, part{id: idOf("may be old"), xml: cot.Notice(thing.Name.String()+"-old", r.now, words)})
	}
	if s.Reshaped && e.Deletes == "" { // a client may hold what refuses the new shape
		r.add("reshaped", thing.Word, cot.Deletion(r.now, e))
	}
	r.parts = append(r.parts, p)
}

// withdrawStale is for a client that may be showing an earlier event as live.
func (r *rendering) withdrawStale(s picture.Sight, e cot.Event) {
	if r.now.Before(s.FreshUntil) {
		r.parts = append(r.parts, part{id: idOf("stale"), xml: cot.Withdrawal(r.now, e)})
	}
}
