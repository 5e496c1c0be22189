package picture

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"

	"tidecast"
	"tidecast/internal/api/geojson"
	"tidecast/internal/base/cot"
)

// Reading is what an update says. It is made with no lock held, since that is most of the work.
type Reading struct {
	tidecast.Update
	Words []*Word
	// Bad says why each part that cannot be shown cannot.
	Bad []error
	// IsPlain says that it is routine, and has nothing to draw.
	IsPlain bool

	// common is what all of its words have.
	common Word
}

// Read never fails. What it cannot show is in Bad, or is plain.
func Read(u tidecast.Update) Reading {
	r := newReading(u)
	switch {
	case u.Part:
	case strings.HasPrefix(u.Subject, "files/"):
		r.readManifest()
	case u.Sender == "":
		r.readPosts()
	default:
		r.readReport()
	}
	return r
}

func newReading(u tidecast.Update) Reading {
	u.Name = NameOf(u)
	r := Reading{Update: u, common: Word{Update: u, Sum: crc32.ChecksumIEEE(u.Body)}}
	r.common.Body = nil
	return r
}

func (r *Reading) add(kind Kind, uid string, form Form, body []byte) *Word {
	w := r.common
	w.Kind, w.UID, w.Form, w.Body = kind, uid, form, body
	r.Words = append(r.Words, &w)
	return &w
}

func (r *Reading) addEvent(kind Kind, uid string, e *cot.Event) *Word {
	w := r.add(kind, uid, Event, e.XML)
	if w.Event, w.To = e, e.To; kind == Thing {
		w.Shape = e.Form()
	}
	if kind == Thing || kind == Breach || kind == Unplaced {
		w.FreshUntil = freshUntil(e)
	}
	return w
}

// addWhole keeps the update's body, unless that is a file.
func (r *Reading) addWhole(kind Kind, uid string) *Word {
	w := r.add(kind, uid, Whole, r.Body)
	if w.ID = ID(r.Update); !utf8.Valid(r.Body) && geojson.Legible(r.Body) == "" {
		if w.Form, w.Body, w.Size = File, nil, len(r.Body); IsPhoto(r.Body) {
			w.Photo = Digest(r.Body)
		}
	}
	return w
}

func IsPhoto(data []byte) bool { return strings.HasPrefix(http.DetectContentType(data), "image/") }

func Digest(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:])
}

func (r *Reading) readPosts() {
	e, err := cot.Parse(r.Body)
	switch {
	case e.Passed:
		r.IsPlain = true
	case err == nil && !e.IsControl():
		r.common.Arrived, r.common.Shared = e.Arrived, strings.HasPrefix(r.Subject, "cot/"+e.Subject())
		r.readEvent(&e)
	default:
		r.readContent()
	}
	if r.Subject == "" || r.common.Shared {
		return
	}
	w := r.add(value, r.Subject, Whole, nil)
	if w.WasRoutine = !r.Urgent && !r.Removes; isSetting(r.Subject) {
		w.Body = []byte(strings.TrimSpace(geojson.Legible(r.Body)))
	}
}

func (r *Reading) readEvent(e *cot.Event) {
	if e.IsChat() { // which two bridges may have published
		r.addEvent(Message, e.MessageID(""), e)
		r.addEvent(plain, shelfOf(e.UID), e).ID = e.MessageID("")
		return
	}
	w := r.addEvent(kindOf(e), e.Subject(), e)
	if !e.Arrived.IsZero() {
		w.Bridge = cmp.Or(r.Stamp.Run, e.Bridge)
	}
	if r.Urgent && !e.IsEmergency() {
		r.addEvent(Message, MessageUID(r.Update), e)
	}
}

var kinds = map[cot.Kind]Kind{cot.Delete: Deletion, cot.Disconnect: Lost, cot.Cancel: Cancellation, cot.Breach: Breach, cot.Alarm: Alarm}

func kindOf(e *cot.Event) Kind {
	if e.Kind() == cot.Plain && e.Lat == 0 && e.Lon == 0 && e.Form() == cot.MarkerForm {
		return Unplaced
	}
	return cmp.Or(kinds[e.Kind()], Thing)
}

// readContent is for GeoJSON, a message from MQTT, text, and a removal.
func (r *Reading) readContent() {
	c, isDrawn := geojson.Read(geojson.Legible(r.Body))
	isSweep := r.Removes
	if e := c.Envelope; e != nil {
		r.common.Arrived, r.common.Shared = e.Arrived, strings.HasPrefix(r.Subject, "mqtt/")
		if !r.Urgent { // an urgent one may be another call for help
			e.NameByTopic(c.Features)
			isSweep = e.IsCollection && r.common.Shared
		}
	}
	_, isEnding := Ending(r.Subject)
	if !isEnding {
		r.addFeatures(c.Features, func(id string) string { return id })
	} else if len(c.Features) == 1 {
		if f, err := geojson.Parse(c.Features[0]); err == nil && f.Removes && !isCrews(f.ID()) {
			r.add(answer, removalsOf(f.ID()).String(), Whole, nil)
		}
	}
	if c.Unplaced != "" {
		r.add(Unplaced, c.Unplaced, Whole, nil)
	}
	if isSweep {
		r.add(sweep, r.Subject, Whole, nil)
	}
	isFiller := r.Recovered && len(r.Body) == 0 && !r.Removes
	if r.Urgent && !isFiller {
		r.addWhole(Message, MessageUID(r.Update))
	}
	call, isAnswer := Answered(r.Subject)
	r.IsPlain = !r.Urgent && !isDrawn && !isFiller && !isEnding && !isAnswer && !r.Removes
	if isAnswer && !r.Removes && !isFiller {
		r.addWhole(answer, call)
	} else if r.IsPlain && c.Envelope == nil && !isSetting(r.Subject) {
		r.addText(geojson.Legible(r.Body))
	}
}

// addFeatures keeps only the last of those that share an id.
func (r *Reading) addFeatures(features []json.RawMessage, uidOf func(id string) string) {
	seen, first := map[string]bool{}, len(r.Words)
	r.common.IsOneOfMany = len(features) > 1
	for i, raw := range slices.Backward(features) {
		f, err := geojson.Parse(raw)
		if f.Unfixed && f.Key == "" {
			err = cmp.Or(err, geojson.ErrNoFix)
		}
		if err != nil {
			r.Bad = append(r.Bad, err)
		}
		uid := f.ID()
		if f.Key == "" {
			uid = cot.MadeUp(fmt.Sprint(ID(r.Update), "-", i))
		}
		switch {
		case seen[uid] || f.Key == "" && (err != nil || f.Removes):
		case f.Unfixed:
			r.add(Unplaced, uidOf(uid), Feature, f.JSON) // which is nil unless it is at 0, 0
		case f.Removes:
			r.add(Deletion, uidOf(uid), Feature, f.JSON)
		default:
			r.add(Thing, uidOf(uid), Feature, f.JSON).Shape = f.Form()
		}
		seen[uid] = seen[uid] || err == nil && !f.Unfixed
	}
	slices.Reverse(r.Words[first:])
}
