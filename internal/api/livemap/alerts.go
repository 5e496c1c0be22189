package livemap

import (
	"maps"
	"slices"
	"strconv"
	"time"

	"tidecast/internal/api/picture"
)

const (
	// mostBoardBytes is room to remember some 50,000 alerts that are out of the panel, which history may bring again.
	mostBoardBytes = 12 << 20
	alertBytes     = 200
)

// Why an alert from a branch that the stream has left is not to be trusted.
const (
	unconfirmed = "unconfirmed" // it is to come again
	withdrawn   = "withdrawn"   // its post's key is revoked
)

// alert is an urgent update or a call for help, which the page shows until somebody dismisses it.
type alert struct {
	// Key is its update's name, but is the same for an alarm and its repeats, and for the copies of a chat message.
	Key  string `json:"key"`
	Text string `json:"text,omitzero"`
	mark
	tenure
	Carrier   place     `json:"carrier,omitzero"`
	Time      time.Time `json:"time,omitzero"`
	Made      int64     `json:"made_ms,omitzero"` // as in a crew's report
	Feature   string    `json:"feature,omitzero"` // the key of the first that it draws
	Astray    string    `json:"astray,omitzero"`
	Dismissed bool      `json:"dismissed,omitzero"`
	// Owed is the number of one that the user has dismissed, until the node has acknowledged that.
	Owed    string  `json:"owed,omitzero"`
	Receipt receipt `json:"receipt,omitzero"`
	// Sender is empty for the post's own.
	Sender string `json:"sender,omitzero"`
	// Routine says that it is a call for help which was not sent as urgent, and so cannot be acknowledged.
	Routine bool `json:"routine,omitzero"`
	// IsCall says that it is a call for help, whether or not that still stands.
	IsCall bool `json:"is_call,omitzero"`
	// Removal says that it cancels an order.
	Removal bool `json:"removal,omitzero"`
	// Chat says that the post only heard it from ATAK. Own says that this screen's dispatcher sent it.
	Chat bool `json:"chat,omitzero"`
	Own  bool `json:"own,omitzero"`
	// Repeat says that it seems to cancel what the crew knows to be cancelled. It is silent, and is acknowledged once all earlier orders have been read.
	Repeat bool `json:"repeat,omitzero"`
	// Leave is how far these words have been cleared to sound. HasRung says that they, or earlier ones under this key, have sounded.
	Leave   leave `json:"leave,omitzero"`
	HasRung bool  `json:"has_rung,omitzero"`
	// MayRepeat says that the post, or a bridge's broker, may have given it before.
	MayRepeat bool `json:"may_repeat,omitzero"`
	// OutOfTurn is as in its word.
	OutOfTurn bool `json:"out_of_turn,omitzero"`
	// Dropped says that there was no room even to keep it.
	Dropped bool         `json:"dropped,omitzero"`
	Fate    picture.Fate `json:"fate,omitzero"`
	// ForOthers says that it is listed only to be looked up, whatever its Fate.
	ForOthers bool `json:"for_others,omitzero"`
	// Guessed says that whom it is for is unknown until it has been read again.
	Guessed bool `json:"guessed,omitzero"`
	// UID is that of its word. Earlier releases did not save it.
	UID string `json:"uid,omitzero"`
	// Alarm is set for one that a bridge has heard, and IsEnd then says that this is its cancellation or deletion.
	Alarm *alarm `json:"alarm,omitzero"`
	IsEnd bool   `json:"end,omitzero"`
	// SaidOverBy is a crew which says that the alarm is over. That would end it if the post said that the Device is that crew's.
	SaidOverBy string `json:"said_over_by,omitzero"`
	Device     string `json:"device,omitzero"`
}

func (a alert) stands() bool { return !a.Dismissed && !a.Dropped && a.Fate == picture.Stands }

func (a alert) hasEnded() bool { return a.Fate != picture.Stands && a.Fate != picture.ForOthers }

func (a alert) size() int {
	if a.Dropped { // and so is the first to be forgotten
		return 0
	}
	return alertBytes + len(a.Key) + len(a.Subject) + len(a.Text)
}

// board has the alerts that the map has read.
type board struct {
	alerts   map[string]alert
	standing map[string]bool
	// alarms has the keys of each uid's.
	alarms map[string][]string
	// shown is the panel, or nil after a change.
	shown   []alert
	dropped int
	bytes   int
	// version counts changes.
	version uint64
	// member is the key of the node whose crew has dismissed them.
	member string
	// changed has the keys that are still to be saved. It is nil if all must be.
	changed map[string]bool
	// forgotten has the dismissed ones that it has had no room for, until the picture has been told of them.
	forgotten []alert
	// hasForgotten says that it may lack any that has ended, or has been dismissed.
	hasForgotten bool

	mostStanding int
}

func newBoard() board {
	return board{alerts: map[string]alert{}, standing: map[string]bool{}, alarms: map[string][]string{}, mostStanding: mostAlerts}
}

// hasAcknowledgedTheLike reports that the crew has acknowledged another cancellation of the same order, by another post.
// The alerts cannot show that for a subject which has had other values than orders.
func (a *atlas) hasAcknowledgedTheLike(cancellation alert) bool {
	var order, seen mark
	for _, other := range a.board.alerts {
		// That the post found one of them superseded says nothing of which came first.
		switch other.Superseded = false; {
		case other.Subject != cancellation.Subject:
		case !other.Removal && order.Before(other.mark):
			order = other.untimed()
		case other.Removal && (other.Owed != "" || other.Receipt != "") && seen.Before(other.mark):
			seen = other.mark
		}
	}
	isAnotherPosts := cancellation.Recovered || seen.Recovered || seen.Stranded || termOf(seen.Place) != termOf(cancellation.Place)
	return isAnotherPosts && order.Before(seen) && !a.picture.HasHadRoutineValue(cancellation.Subject)
}

func (b *board) show(a alert) {
	if b.put(a); b.bytes > mostBoardBytes {
		b.makeRoom()
	}
}

func (b *board) put(a alert) {
	old := b.alerts[a.Key]
	if a.HasRung = a.HasRung || old.HasRung; a.Leave == held && old.Text == a.Text {
		a.Leave = old.Leave
	}
	b.forget(a.Key)
	b.alerts[a.Key], b.bytes = a, b.bytes+a.size()
	if a.stands() {
		b.standing[a.Key] = true
	} else if a.Dropped && !a.Dismissed {
		b.dropped++
	}
	if a.Alarm != nil && a.UID != "" && !slices.Contains(b.alarms[a.UID], a.Key) {
		b.alarms[a.UID] = append(b.alarms[a.UID], a.Key)
	}
	if b.version++; b.changed != nil {
		b.changed[a.Key] = true
	}
}

// forget is saved only if all the board is.
func (b *board) forget(key string) {
	b.shown = nil
	if old, known := b.alerts[key]; known {
		delete(b.alerts, key)
		delete(b.standing, key)
		if b.bytes -= old.size(); old.Dropped && !old.Dismissed {
			b.dropped--
		}
	}
}

// dismiss leaves up an alert whose text has changed since the user saw it. The count of dropped ones goes with the last.
func (b *board) dismiss(seen map[string]string) {
	for key, text := range seen {
		if a := b.alerts[key]; b.standing[key] && a.Text == text {
			if a.Astray != withdrawn && !a.Routine {
				a.Owed = strconv.FormatUint(a.Seq, 10)
			}
			b.put(a.dismissed())
		}
	}
	if len(b.standing) > 0 || b.dropped == 0 {
		return
	}
	for _, a := range slices.Collect(maps.Values(b.alerts)) {
		if a.Dropped {
			b.put(a.dismissed())
		}
	}
}

func (a alert) dismissed() alert {
	if a.Dismissed, a.Dropped = true, false; a.Alarm != nil {
		a.Alarm = a.Alarm.seen(a)
	}
	return a
}

// raisedAgain undoes dismissed, so that an alarm's next repeat does not silence it.
func (a alert) raisedAgain() alert {
	if a.Dismissed = false; a.Alarm != nil {
		record := *a.Alarm
		record.SeenText, a.Alarm = "", &record
	}
	return a
}

// strand is for a stream that has left the updates after a cursor. The picture says which alerts those are.
func (b *board) strand(shared string) {
	for _, a := range b.alerts {
		if a.Alarm != nil {
			a.Alarm = a.Alarm.strand(seqOf(shared))
			b.put(a)
		}
	}
}
