package picture

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tidecast/internal/api/geojson"
	"tidecast/internal/base/cot"
	"tidecast/internal/base/crew"
	"tidecast/internal/base/distress"
)

func (r *Reading) readReport() {
	if e, err := cot.Parse(r.Body); err == nil {
		r.readCrewsEvent(&e)
	} else if report, ok := crew.Parse(r.Subject, r.Body); ok {
		r.readMapsReport(report)
	} else if len(r.Body) > 0 {
		r.readCrewsContent()
	}
	if r.Subject == "" {
		return
	} else if slices.ContainsFunc(r.Words, (*Word).isAlert) {
		r.add(alarmValue, r.Subject, Whole, nil)
		r.leaveToStamp()
	} else {
		r.add(value, r.Subject, Whole, nil)
	}
}

// leaveToStamp takes no alert to be over because it is superseded, since its own repeat may have done that. Only an end
// with a later stamp, or the state, can say.
func (r *Reading) leaveToStamp() {
	for _, w := range r.Words {
		if w.Superseded && !w.Stamp.IsZero() && w.Kind != twinAlarm {
			w.Superseded, w.Unjudged = false, true
		}
	}
}

func (r *Reading) own(uid string) string { return cot.Crew(r.Sender).Own(uid) }

// noteUID is one for all of a subject's reports, so that a status which comes every minute takes no more room than one.
func (r *Reading) noteUID() string {
	if r.Subject != "" {
		return r.own("note/" + crew.OwnSubject(r.Subject))
	}
	return r.own(ID(r.Update))
}

func (r *Reading) isPosition() bool { return crew.OwnSubject(r.Subject) == string(crew.Position) }

func (r *Reading) readCrewsEvent(e *cot.Event) {
	kind, uid, message := kindOf(e), r.own(e.Subject()), MessageUID(r.Update)
	switch {
	case e.IsChat():
		if kind, uid = Note, r.noteUID(); len(e.To) > 0 && e.Partner == "" { // which may come in several reports
			message = e.MessageID(r.Sender)
			uid = r.own(message)
		}
	case !e.IsEmergency() && !e.IsOnTheGround() && e.Subject() == e.UID:
		r.Bad = append(r.Bad, fmt.Errorf("no crew may send an event of the type %.40q, as %q has", e.Type, r.Sender))
		kind = 0
	case r.isPosition() && e.IsPosition():
		uid = cot.Crew(r.Sender).Contact("").UID
	}
	if kind != 0 {
		r.addEvent(kind, uid, e)
	}
	isRepeat := distress.MayRepeat(crew.OwnSubject(r.Subject))
	if r.Urgent || e.IsChat() || kind == Alarm && !isRepeat {
		w := r.addEvent(Message, message, e)
		if w.ID = ID(r.Update); message != MessageUID(r.Update) {
			w.ID = message
		} else if e.IsEmergency() && !e.IsChat() {
			w.Call, w.AllClear = uid, kind == Cancellation
		}
	}
	if kind == Alarm && e.HasTime() {
		r.addEvent(twinAlarm, e.UID, e)
	} else if kind == Cancellation && e.HasTime() {
		r.addEvent(twinEnd, e.UID, e)
	}
}

// readMapsReport is for what the map sends, and for a position from `tidecast send`.
func (r *Reading) readMapsReport(report crew.Report) {
	kind, uid := Note, r.noteUID()
	switch {
	case report.Kind == crew.SOS:
		kind, uid = Alarm, r.own(string(crew.SOS))
	case report.Kind == crew.Safe:
		kind, uid = Cancellation, r.own(string(crew.SOS))
	case report.Kind == crew.Position && report.At.IsValid():
		kind, uid = Thing, cot.Crew(r.Sender).Contact("").UID
	case report.Kind == crew.Position:
		kind, uid = Unplaced, cot.Crew(r.Sender).Contact("").UID
	case report.At.IsValid():
		kind, uid = Thing, r.own(ID(r.Update))
	}
	if r.add(kind, uid, Report, r.Body).Shape = cot.MarkerForm; report.Kind != crew.Position || r.Urgent {
		w := r.add(Message, MessageUID(r.Update), Report, r.Body)
		if w.ID = ID(r.Update); kind == Alarm || kind == Cancellation {
			w.Call, w.AllClear = uid, kind == Cancellation
		}
	}
	if report.Photo != "" {
		r.add(caption, PhotoUID(r.Sender, report.Photo), Whole, nil).Call = uid
	}
}

func PhotoUID(sender, digest string) string {
	return cot.Crew(sender).Own(fmt.Sprintf("photo/%.64s", digest))
}

func (r *Reading) readCrewsContent() {
	c, isDrawn := geojson.Read(geojson.Legible(r.Body))
	if r.addFeatures(c.Features, r.own); len(r.Words) == 0 {
		if note := r.addWhole(Note, r.noteUID()); note.Photo != "" {
			note.UID = PhotoUID(r.Sender, note.Photo)
		}
	}
	if r.Urgent || !isDrawn && (r.Subject == "" || distress.Of(r.Body) == distress.Raise) {
		r.addWhole(Message, MessageUID(r.Update))
	}
	r.IsPlain = !r.Urgent && !isDrawn && r.Subject != ""
}

// freshUntil is when ATAK would stop showing an event as live.
func freshUntil(e *cot.Event) time.Time {
	if e.Archived {
		return cmp.Or(e.Time, e.Stale).Add(cot.ForGood)
	}
	return e.Stale
}
