package main

import (
	"bytes"
	"encoding/json"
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
