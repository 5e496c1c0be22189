package main

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/packet"
	"tidecast/internal/node"
	"tidecast/internal/protocol/ledger"
)

func TestReadersAreToldThatAPostCouldNotTellWhomAnOrderIsFor(t *testing.T) {
	for members, isUnsure := range map[packet.Members]bool{"": true, packet.MembersOf([]uint32{3}): false} {
		logged := node.UpdateOf(ledger.Update{Cursor: ledger.Cursor{Seq: 7}, Urgent: true, Body: []byte("Go"), Label: packet.Label{To: packet.To("North"), For: members}})
		framed, err := apiwire.NewDeliveryReader(bytes.NewReader(apiwire.AppendLabelledDelivery(nil, logged))).Next()
		noError(t, err)
		var inJSON apiwire.Update
		noError(t, json.Unmarshal(jsonLine(apiwire.NewUpdate(logged)), &inJSON))
		for _, u := range []tidecast.Update{framed[0], inJSON.Native()} {
			var said bytes.Buffer
			cmd := new(cobra.Command)
			cmd.SetErr(&said)
			noError(t, printer(cmd, newOutput(&said), false)([]tidecast.Update{u}))
			onScreen := picture.Addressed(&picture.Word{Update: u}, "Go")
			if strings.Contains(said.String(), "may be for other crews") != isUnsure || strings.Contains(onScreen, "MAYBE NOT YOU") != isUnsure {
				t.Errorf("with the set %q the command says %q, and a screen %q", members, &said, onScreen)
			}
		}
	}
}

// The post is a stand-in, since a real one is unsure only while it cannot read its state. The ledger's tests stage that.
func TestThePublisherIsToldThatAPostCouldNotTellWhomAnOrderIsFor(t *testing.T) {
	t.Parallel()
	for reason, isUnsure := range map[string]bool{"it has gone to EVERY crew": true, "": false} {
		post := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Path == "/v1/status":
				_, _ = w.Write(jsonLine(tidecast.Status{Accepting: true, Role: "post"}))
			case r.URL.Path == "/v1/members":
				_, _ = w.Write(jsonLine([]tidecast.Member{{Name: "Boat 7", Listed: true, Unsure: isUnsure}}))
			case r.Method == http.MethodGet:
				_, _ = w.Write(jsonLine(tidecast.Receipts{Order: tidecast.Order{Seq: 7, To: "North", ToUnsure: isUnsure}}))
			default:
				_ = http.NewResponseController(w).EnableFullDuplex() // a stream's request ends only after its answers
				_, _ = r.Body.Read(make([]byte, 1))
				w.Header().Set("Content-Type", apiwire.OutcomeLines)
				_, _ = w.Write(apiwire.NewOutcome(tidecast.Outcome{Verdict: tidecast.Accepted, Cursor: tidecast.Cursor{Seq: 7}, Reason: reason}).AppendLine(nil))
				_ = http.NewResponseController(w).Flush()
				_, _ = io.Copy(io.Discard, r.Body)
			}
		}))
		t.Cleanup(post.Close)
		for warning, args := range map[string][]string{
			"update 7 is published, but " + reason: {"publish", "--urgent", "--to", "North", "Go"},
			"may be OUT OF DATE":                   {"crew"},
			"it went to every crew":                {"order", "status", "7"},
		} {
			out, notices, err := run(t, append(args, "--node", post.URL)...)
			if err != nil || !strings.Contains(out, "7") || strings.Contains(notices, warning) != isUnsure {
				t.Errorf("with the reason %q, %q printed %q and %q, and gave %v", reason, args, out, notices, err)
			}
		}
	}
}
