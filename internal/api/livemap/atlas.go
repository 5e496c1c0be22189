package livemap

import (
	"cmp"
	"crypto/rand"
	"maps"
	"slices"
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/api/backfill"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/cot"
	"tidecast/internal/base/site"
)

// atlas is what the page shows of a picture: the features that stand, and the alerts with what the crew has done about them.
type atlas struct {
	picture *picture.Picture

	mu sync.Mutex
	sheet
	board board
	// name is that of this tablet, once its node has said. names are those of its ATAK.
	name, callSign string
	names          []string
	// isCrew says that its node is not the site's first post, or does not lead. Its crew then owes acknowledgements.
	isCrew bool
	// isPost says that it leads, even as a stand-in, in its term. isSpare says that it may come to, or only stands in.
	isPost, isSpare bool
	term            uint32
	// At the post, calls ring until they are marked. callsChanged says that some may have been since the last review.
	calls        map[picture.Key]standingCall
	callsChanged bool
	// ownRemoved is a call of this crew's that the present review has found removed.
	ownRemoved *alert
	// own has the labels of the orders that this screen's dispatcher is sending.
	own     map[ownOrder]bool
	untried untriedKeys
	// lastCommand is commandOf the node's last status.
	lastCommand string
	// placed has the keys of this run's markers, which the picture may have yet to read.
	placed sync.Map
	// owedAt has when the node last awaited each term's stranded updates.
	owedAt    map[[2]uint64]time.Time
	knownSite string
	// allDue says that the next review must look at all of the picture.
	allDue bool
	// edition tells the sheet's revisions from another run's.
	edition string
	// alertsRevision is that of the last change to the board, which had the version shownBoard.
	alertsRevision uint64
	shownBoard     uint64
}

func newAtlas() *atlas { return atlasOf(picture.New()) }

func atlasOf(p *picture.Picture) *atlas {
	return &atlas{picture: p, sheet: newSheet(), board: newBoard(), edition: rand.Text(), allDue: true, own: map[ownOrder]bool{}, calls: map[picture.Key]standingCall{}, owedAt: map[[2]uint64]time.Time{}}
}

// position is the last update of the live stream that the map has.
func (a *atlas) position() (cursor string, seq uint64) {
	a.picture.WithPlace(func(p *backfill.Place) { cursor, seq = cmp.Or(p.Cursor, "0"), p.Seq })
	return cursor, seq
}

// noteRead is for each update. The picture keeps only an alarm's last word, and the others tell a repeat from a new alarm.
func (a *atlas) noteRead(r picture.Reading) {
	if !slices.ContainsFunc(r.Words, func(w *picture.Word) bool { return w.Kind >= picture.Breach && w.Kind <= picture.Message }) {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, w := range r.Words {
		if w.Sender == "" && (w.Kind == picture.Alarm || w.Kind == picture.Breach) {
			a.board.noteRepeat(alarmKeyOf(w), alertOf(w))
			a.reviewAlarms(a.picture.Look(w.Key()))
		}
	}
}

// review brings the map up to date with its picture. It is due before anything is shown.
func (a *atlas) review() {
	keys, all := a.picture.Changes()
	if a.learnNames(); all || a.allDue || a.hasRoomAgain() {
		urgent, routine := a.picture.Keys()
		slices.Reverse(routine) // if there is no room for all, the newest matter most
		keys, a.allDue = slices.Concat(slices.Collect(maps.Keys(a.keysOf)), slices.Collect(maps.Keys(a.calls)), keys, urgent, routine), false
		clear(a.leftOut)
	}
	for _, key := range keys {
		unit := a.picture.Look(key)
		if a.noteCalls(unit); key.IsMessage() {
			a.reviewMessage(unit)
		} else {
			a.draw(key, a.entriesOf(unit))
			a.reviewAlarms(unit)
		}
	}
	for _, key := range slices.Collect(maps.Keys(a.fromState)) {
		if e := a.entries[key]; e.Unsure == a.picture.HasState(key) {
			e.Unsure = !e.Unsure
			a.put(key, e)
		}
	}
	a.tellOfRemoval()
	a.expireWithdrawn()
	a.ringCalls()
	for _, seen := range a.board.forgotten {
		a.picture.Acknowledge(picture.KeyOfMessage(cmp.Or(seen.UID, seen.Key)))
	}
	a.board.forgotten = nil
}

func (a *atlas) learnNames() {
	if a.name == "" {
		return
	} else if sign := a.picture.CallSign(a.name); sign != a.callSign {
		a.callSign, a.allDue = sign, true
	}
	self := a.picture.Look(picture.KeyOfUID(cot.Crew(a.name).Contact("").UID))
	for _, w := range self.Words {
		if w.Event != nil && w.Stands() && !slices.Equal(a.names, w.Event.Names()) {
			a.names, a.allDue = w.Event.Names(), true
		}
	}
}

// isForUs leaves out the events that are addressed to others, but no alert, and no call for help where a dispatcher may be.
// Every map has what is for the command post, and until it knows its ATAK's team, the chat of any team or role.
func (a *atlas) isForUs(w *picture.Word) bool {
	switch e := w.Event; {
	case e == nil, e.IsEmergency(), w.Sender != "" && w.Sender == a.name, (a.isPost || a.isSpare) && w.IsSOS():
		return true
	}
	us := cot.Recipient{Names: a.names, IsPost: true, InEveryTeam: len(a.names) == 0}
	if a.name != "" {
		us.Crew = cot.Crew(a.name).Called(a.picture.CallSign(a.name))
	}
	return us.Gets(w.Event)
}

// learnRole has a dispatcher who moves to this screen hear each unseen call at once, though the crew had silenced it.
func (a *atlas) learnRole(s tidecast.Status) {
	isPost, isSpare := s.Role == "post", s.Role == "spare" || s.StandIn && s.Role == "post"
	if s.Role == "" || isPost == a.isPost && isSpare == a.isSpare && s.Term == a.term {
		return
	}
	for key, call := range a.calls {
		if isPost && !a.isPost && a.isSpare {
			call.due = time.Now()
			a.calls[key] = call
		}
	}
	a.allDue = a.allDue || (isPost || isSpare) != (a.isPost || a.isSpare)
	a.isPost, a.isSpare, a.term, a.callsChanged = isPost, isSpare, s.Term, true
	a.board.version++ // what is for the dispatcher is listed with the alerts
}

func (a *atlas) noteStatus(s tidecast.Status) {
	a.picture.NoteStatus(s)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.learnName(s.Name)
	a.learnMember(s)
	if a.learnRole(s); s.Name != "" {
		a.lastCommand = commandOf(s)
	}
	wasCrew := a.isCrew
	if a.isCrew = s.Number > uint32(site.PostID) || s.StandIn || s.PostContact == tidecast.PostHeard && s.Post != s.Name; wasCrew || !a.isCrew {
		return
	}
	for _, order := range a.board.alerts {
		if order.Own && order.Dismissed && order.Owed == "" && order.Receipt == "" && order.Text != "" {
			order.Dismissed = false
			a.board.put(order)
		}
	}
}

// learnName silences this crew's own calls.
func (a *atlas) learnName(name string) {
	if name == "" || name == a.name {
		return
	}
	a.name, a.names, a.allDue = name, nil, true
	a.picture.SetOwn(name)
	for _, call := range a.board.byClaim() {
		if call.Sender == name && call.Key != removalKey {
			a.board.put(call.dismissed())
		}
	}
}

// rewind leaves a stranded branch for the last update that it shares with the stream.
func (a *atlas) rewind(shared string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.review()
	a.picture.Strand(cursorOf(shared))
	a.board.strand(shared)
	a.review()
}

// dismiss takes the texts that the user saw, by key.
func (a *atlas) dismiss(seen map[string]string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.review()
	a.board.dismiss(seen)
}

// changes is what a page lacks.
type changes struct {
	backfill.Place
	picture.Tally
	Clock    picture.Clock    `json:"clock,omitzero"`
	Features map[string]entry `json:"features"`
	// OldReportsGone says that crews' oldest reports have made room for others.
	OldReportsGone bool `json:"old_reports_gone,omitzero"`
	// CallSign is this tablet's, if the post has given it one.
	CallSign string `json:"call_sign,omitzero"`
	Edition  string `json:"edition"`
	Revision uint64 `json:"revision"`
	// Whole says that these are all the features, and not only those that have changed.
	Whole bool `json:"whole,omitzero"`
	// Alerts is those that stand. It is left out of changes that have not touched them.
	Alerts        []alert `json:"alerts,omitzero"`
	AlertsDropped int     `json:"alerts_dropped,omitzero"` // that there is no room for, and nobody had dismissed
	// Receipts and Calls come with Alerts. Calls has the names of the updates that are calls for help, and stand.
	Calls    []tidecast.Name `json:"calls,omitzero"`
	Receipts map[receipt]int `json:"receipts,omitzero"`
}

// changes returns the features that changed after a revision, or all of them for another edition.
func (a *atlas) changes(edition string, after uint64) changes {
	a.mu.Lock()
	defer a.mu.Unlock()
	c := changes{Features: map[string]entry{}}
	c.Place, c.Tally = a.picture.Progress() // first, so that the page is never told of more than it is given
	if a.review(); a.shownBoard != a.board.version {
		a.revision++
		a.shownBoard, a.alertsRevision = a.board.version, a.revision
	}
	c.CallSign = a.picture.CallSign(a.name)
	c.Clock, _ = a.picture.Now()
	c.LeftOut += uint64(len(a.leftOut))
	c.Edition, c.Revision, c.OldReportsGone, c.AlertsDropped = a.edition, a.revision, a.oldReportsGone, a.board.waiting()
	if c.Whole = edition != a.edition || after < a.forgottenAt; c.Whole || a.alertsRevision > after {
		c.Alerts, c.Receipts, c.Calls = a.board.panel(), a.board.receipts(), a.callNames()
	}
	for key, e := range a.entries {
		if c.Whole && !e.Removed || !c.Whole && e.revision > after {
			c.Features[key] = e
		}
	}
	return c
}

// ownCall is zero unless this crew's last word is an SOS. One that is removed is on no map any more.
func (a *atlas) ownCall() (_ ownCall, isRemoved bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	call := a.picture.Look(picture.KeyOfUID(cot.Crew(a.name).Own("sos"))).For(picture.Anybody).LastCall()
	if call == nil || call.Kind != picture.Alarm {
		return ownCall{}, false
	}
	r := reportOf(call.Word)
	return ownCall{r.Made, answersOf(a.picture.Answers(call.Name)), r}, call.Fate == picture.Removed
}
