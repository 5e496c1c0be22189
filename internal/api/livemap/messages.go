package livemap

import (
	"mime"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"tidecast/internal/api/picture"
	"tidecast/internal/base/packet"
)

// A pattern that has come seriesSize times is given to the page as one message. If that many have come within feedSpan, nobody
// has typed them: it is a feed, which goes below the others and is never counted as new.
const seriesSize, feedSpan = 20, 10 * time.Minute

// notice is a plain message of the post's, a file, or chat, as the page lists it.
type notice struct {
	Key  string    `json:"key"`
	Seq  uint64    `json:"seq"`
	Time time.Time `json:"time,omitzero"`
	Text string    `json:"text"`
	// Link opens a file, and needs no key.
	Link      string `json:"link,omitzero"`
	Chat      bool   `json:"chat,omitzero"`
	Series    bool   `json:"series,omitzero"`
	Feed      bool   `json:"feed,omitzero"`
	Withdrawn bool   `json:"withdrawn,omitzero"`
}

func (s server) notices(w http.ResponseWriter, _ *http.Request) { reply(w, s.noticeList()) }

func (s server) noticeList() []*notice {
	all, times, folded := []*notice{}, map[string][]time.Time{}, map[string]*notice{}
	words := s.atlas.plainForUs()
	for _, said := range words {
		times[said.ID] = append(times[said.ID], said.Time)
	}
	for _, said := range words {
		n := &notice{Key: picture.MessageUID(said.Update), Seq: said.Cursor.Seq, Time: said.Time, Text: shortened(string(said.Body)), Withdrawn: said.Fate == picture.Withdrawn}
		switch newest := folded[said.ID]; {
		case said.Form == picture.File && n.Withdrawn:
			continue
		case said.Form == picture.File:
			n.Link = "open/" + s.keys.ticketFor(n.Text) + "/" + url.PathEscape(n.Text)
		case said.Event != nil && newest != nil: // another bridge's copy, or another addressee's
			continue
		case said.Event != nil:
			n.Text, n.Chat, folded[said.ID] = textOf(said.Word), true, n
		case n.Withdrawn:
		case newest != nil:
			newest.Text += "\n" + n.Text
			continue
		case len(times[said.ID]) >= seriesSize:
			n.Series, n.Feed, folded[said.ID] = true, said.Time.Sub(times[said.ID][seriesSize-1]) < feedSpan, n
			if n.Feed {
				n.Key = "feed " + said.ID
			}
		}
		all = append(all, n)
	}
	return all
}

func (a *atlas) plainForUs() (ours []picture.Said) {
	all := a.picture.Plain()
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, said := range all {
		if a.isForUs(said.Word) {
			ours = append(ours, said)
		}
	}
	return ours
}

// ticketFor opens one file for this run. A link can carry no key, and on Android it goes to another app.
func (k keys) ticketFor(name string) string { return keyFor(packet.FilePrefix+name, k.tickets) }

// openFile lets the browser show only what can run no script. Anything else is saved.
func (s server) openFile(w http.ResponseWriter, r *http.Request) {
	name := r.PathValue("name")
	if r.PathValue("ticket") != s.keys.ticketFor(name) {
		http.Error(w, "this link is out of date: tap the file on the map again", http.StatusNotFound)
		return
	}
	kind, use := shownTypes[strings.ToLower(path.Ext(name))], "inline"
	if kind == "" {
		kind, use = "application/octet-stream", "attachment"
	}
	w.Header().Set("Content-Security-Policy", "script-src 'none'; frame-ancestors 'none'")
	s.node.relayAs(w, r, "/v1/files/"+name, http.Header{"Content-Type": {kind}, "Content-Disposition": {mime.FormatMediaType(use, map[string]string{"filename": name})}})
}

var shownTypes = map[string]string{
	".pdf": "application/pdf", ".txt": "text/plain; charset=utf-8", ".jpg": "image/jpeg", ".jpeg": "image/jpeg", ".png": "image/png", ".webp": "image/webp", ".mp4": "video/mp4", ".mp3": "audio/mpeg",
}
