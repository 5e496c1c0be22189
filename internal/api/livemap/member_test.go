package livemap

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidecast"
	"tidecast/internal/base/crew"
)

func TestANewMemberSendsAndAcknowledgesNothingOfTheLastOnes(t *testing.T) {
	for key, isSame := range map[string]bool{"stolen": true, "new": false} {
		name := holding(t, "")
		file := open(t, name)
		file.atlas.noteStatus(tidecast.Status{Key: []byte("stolen")})
		file.atlas.apply(update{Seq: 7, Cursor: cursorAt(7, 1), Text: "Go", Urgent: true})
		dismissAll(file.atlas)
		s := server{follower: follower{atlas: file.atlas}, outbox: newOutbox(nil, file.saveMessages), locator: &locator{}}
		if err := s.send(t.Context(), draft{Key: "k", Kind: crew.SOS}); err != nil {
			t.Fatal(err)
		}
		file.close()
		file = open(t, name)
		synctest.Test(t, func(t *testing.T) {
			var given atomic.Int32
			ctx, stop := context.WithTimeout(servedBy(t.Context(), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodPost {
					given.Add(1)
				}
				reply(w, map[string]any{"key": []byte(key), "confirmed": true, "status": "accepted"})
			})), time.Minute)
			defer stop()
			f, o := follower{node: sourceAt("127.0.0.1:0"), atlas: file.atlas}, newOutbox(file.messages, file.saveMessages)
			go o.deliver(ctx, f)
			f.acknowledge(ctx, nil)
			synctest.Wait()
			fate := o.forPage(f.atlas.member())[0].Parts[0].Fate
			// The same member draws a key, sends and acknowledges.
			if isSame && given.Load() != 3 || !isSame && (given.Load() > 0 || fate != formerly || len(sounding(f.atlas)) != 1) {
				t.Errorf("the %s member's node got %d requests, the SOS is %s, and the panel has %q", key, given.Load(), fate, sounding(f.atlas))
			}
		})
	}
}

func TestANewMemberHearsJustTheOrdersThatAreForIt(t *testing.T) {
	a := newAtlas()
	a.noteStatus(tidecast.Status{Key: []byte("old"), Number: 4})
	for i, members := range []string{`"to":["Old"],"for":[4]`, `"to":["North"],"for":[2,9],"for_others":true`, `"to":["South"],"for":[2],"for_others":true`, `"to":["Unsaved"]`} {
		a.apply(labelled(t, uint64(i+1), `"urgent":true,`+members, "Go"))
	}
	follower{atlas: a, health: &health{}}.vet()
	dismissAll(a)
	a.noteStatus(tidecast.Status{Key: []byte("new"), Number: 9})
	if got := sounding(a); len(got) != 2 || !strings.Contains(got[0], "Unsaved (MAYBE NOT YOU") || got[1] != "To North: Go" {
		t.Errorf("at first it has %q", got)
	}
	follower{atlas: a, health: &health{}}.vet()
	a.merge(labelled(t, 4, `"urgent":true,"to":["Unsaved"],"for":[4],"for_others":true`, "Go"))
	if got := sounding(a); len(got) != 1 {
		t.Errorf("once it has read them again it has %q", got)
	}
}
