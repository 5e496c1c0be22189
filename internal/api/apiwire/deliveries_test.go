package apiwire_test

import (
	"bytes"
	"encoding/json"
	"reflect"
	"testing"
	"testing/iotest"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
)

func TestDeliveriesCarryOriginsBetweenHeartbeats(t *testing.T) {
	cursor := tidecast.Cursor{Site: [16]byte{7}, Seq: 9}
	cursor.Term.Count, cursor.Term.Nonce = 3, 4
	origin := cursor
	origin.Seq, origin.Term.Count = 12, 2
	sent := []tidecast.Update{{Cursor: cursor, Body: []byte("late"), Recovered: true, Origin: origin}, {Cursor: cursor, Body: []byte("plain")}}
	stream := []byte{apiwire.Heartbeat}
	for _, u := range sent {
		stream = append(apiwire.AppendDelivery(stream, u), apiwire.Heartbeat)
	}
	for _, reader := range []*apiwire.DeliveryReader{
		apiwire.NewDeliveryReader(bytes.NewReader(stream)), apiwire.NewDeliveryReader(iotest.OneByteReader(bytes.NewReader(stream))),
	} {
		for _, want := range sent {
			if got, err := reader.Next(); err != nil || !reflect.DeepEqual(got, []tidecast.Update{want}) {
				t.Errorf("got %+v, %v, want %+v", got, err, want)
			}
		}
	}
	if sent[0].Place().Compare(sent[1].Place()) >= 0 {
		t.Error("a recovered update would replace a newer one")
	}
}

func TestFramed3AndJSONCarryUrgencyAndTime(t *testing.T) {
	plain := tidecast.Update{Cursor: tidecast.Cursor{Site: [16]byte{1}, Seq: 9}, Body: []byte("go")}
	plain.Recovered, plain.Origin = true, tidecast.Cursor{Site: [16]byte{1}, Seq: 4}
	order := plain
	order.Urgent, order.Time = true, time.Date(2030, 1, 31, 9, 0, 0, 250e6, time.UTC)
	stream := apiwire.AppendDelivery(apiwire.AppendDelivery(nil, order), plain)
	if got, err := apiwire.NewDeliveryReader(bytes.NewReader(stream)).Next(); err != nil || !reflect.DeepEqual(got, []tidecast.Update{order, plain}) {
		t.Errorf("got %+v, %v", got, err)
	}
	text, _ := json.Marshal([]apiwire.Update{apiwire.NewUpdate(order), apiwire.NewUpdate(plain)})
	if !bytes.Contains(text, []byte(`"urgent":true,"time":"2030-01-31T09:00:00.25Z"}`)) || bytes.Count(text, []byte("time")) != 1 {
		t.Errorf("as JSON: %s", text)
	}
}
