package livemap

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
)

// update is one as the node gives it in JSON.
type update struct {
	Seq    uint64        `json:"seq"`
	Cursor string        `json:"cursor"`
	Name   tidecast.Name `json:"name,omitzero"`
	Text   string        `json:"text"`
	Bytes  []byte        `json:"base64,omitzero"` // in place of Text, if that is not UTF-8
	Urgent bool          `json:"urgent"`
	Sender string        `json:"sender,omitzero"`
	Time   time.Time     `json:"time,omitzero"`
	Sent   time.Time     `json:"sent,omitzero"`
	Part   bool          `json:"part,omitzero"` // of a file
	// Subject, Removed and Expires are its part in the state.
	Subject string         `json:"subject,omitzero"`
	Removed bool           `json:"removed,omitzero"`
	Expires float64        `json:"expires_s,omitzero"`
	Stamp   tidecast.Stamp `json:"stamp,omitzero"`
	// A recovered update comes late, from a stranded branch. Origin is the cursor that it had there.
	Recovered  bool   `json:"recovered"`
	Origin     string `json:"origin,omitzero"`
	Superseded bool   `json:"superseded,omitzero"`
	Unjudged   bool   `json:"unjudged,omitzero"`
	Again      bool   `json:"again,omitzero"`
	Signed     bool   `json:"signed,omitzero"`

	To        tidecast.Address `json:"to,omitzero"`
	For       tidecast.Members `json:"for,omitzero"`
	ForOthers bool             `json:"for_others,omitzero"`
}

func (u update) native() tidecast.Update {
	n := tidecast.Update{
		Cursor: cursorOf(u.Cursor), Name: u.Name, Sender: u.Sender, Sent: u.Sent, Urgent: u.Urgent, Time: u.Time,
		Recovered: u.Recovered, Origin: cursorOf(u.Origin), Superseded: u.Superseded, Unjudged: u.Unjudged, Again: u.Again, Signed: u.Signed,
		Label: tidecast.Label{Subject: u.Subject, Removes: u.Removed, Expires: time.Duration(u.Expires * float64(time.Second)).Round(time.Millisecond)},
	}
	n.Cursor.Seq, n.Stamp, n.Part, n.Body = max(n.Cursor.Seq, u.Seq), u.Stamp, u.Part, append([]byte(u.Text), u.Bytes...)
	n.To, n.For, n.ForOthers = u.To, u.For, u.ForOthers
	return n
}

func (a *atlas) apply(u update)     { follower{atlas: a}.Live(u.native()) }
func (a *atlas) fill(u update) bool { return follower{atlas: a}.Fill(u.native()) }
func (a *atlas) merge(u update)     { follower{atlas: a}.Early(u.native()) }

// send writes it in the form that a request has asked for.
func (u update) send(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/v1/updates" {
		_, _ = w.Write(apiwire.AppendLabelledDelivery(nil, u.native()))
		return
	}
	data, _ := json.Marshal(u)
	fmt.Fprintf(w, "data: %s\n\n", data)
}

// updatesIn reads a file of Server-Sent Events.
func updatesIn(t *testing.T, name string) (all []update) {
	for line := range bytes.Lines(contentsOf(t, name)) {
		var u update
		if data, found := bytes.CutPrefix(line, []byte("data:")); !found {
			continue
		} else if err := json.Unmarshal(data, &u); err != nil {
			t.Fatal(err)
		} else if u.Seq > 0 {
			all = append(all, u)
		}
	}
	return all
}
