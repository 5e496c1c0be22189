package httpapi

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
)

func mixedUpdates(random *rand.Rand) (all []tidecast.Update) {
	for seq := range uint64(60) {
		size := []int{10, 5000, ownBytes - 100, 3 * ownBytes}[random.IntN(4)]
		all = append(all, tidecast.Update{Cursor: tidecast.Cursor{Seq: seq + 1}, Body: bytes.Repeat([]byte{byte(seq)}, size)})
	}
	return all
}

func TestEveryReaderGetsEveryByteFromAShelfThatIsTooSmall(t *testing.T) {
	const size = 4 * ownBytes
	log, small := mixedUpdates(rand.New(rand.NewPCG(1, 1))), newShelf(size)
	var want []byte
	for _, u := range log {
		want = apiwire.AppendDelivery(want, u)
	}
	var readers sync.WaitGroup
	for seed := range uint64(20) {
		readers.Go(func() {
			var got []byte
			random := rand.New(rand.NewPCG(seed, 2))
			read := func(_ context.Context, after tidecast.Cursor) ([]tidecast.Update, error) {
				return slices.Clone(log[after.Seq:min(int(after.Seq)+1+random.IntN(9), len(log))]), nil
			}
			c := courier{shelf: small, appendUpdate: apiwire.AppendDelivery, reread: read, send: func(piece []byte, _ bool) bool {
				if got = append(got, piece...); random.IntN(4) == 0 { // others come by while it waits
					small.release(small.put(make([]byte, size)))
				}
				return len(piece) <= ownBytes
			}}
			for after := (tidecast.Cursor{}); int(after.Seq) < len(log); {
				updates, _ := read(t.Context(), after)
				if !c.deliver(t.Context(), c.pack(after, updates)) {
					t.Errorf("reader %d was cut off after %v", seed, after)
				}
				after = updates[len(updates)-1].Cursor
			}
			if !bytes.Equal(got, want) {
				t.Errorf("reader %d got %d bytes that are not the %d of the log", seed, len(got), len(want))
			}
		})
	}
	if readers.Wait(); small.free != size {
		t.Errorf("%d bytes stay on the shelf", size-small.free)
	}
}

func TestHalfOfAnUpdateIsNeverFinishedWithAnother(t *testing.T) {
	small, pieces := newShelf(4*ownBytes), 0
	update := func(letter string) []tidecast.Update {
		return []tidecast.Update{{Cursor: tidecast.Cursor{Seq: 1}, Body: bytes.Repeat([]byte(letter), 3*ownBytes)}}
	}
	c := courier{shelf: small, appendUpdate: apiwire.AppendDelivery}
	c.reread = func(context.Context, tidecast.Cursor) ([]tidecast.Update, error) { return update("b"), nil }
	c.send = func(piece []byte, _ bool) bool {
		if len(piece) > 0 {
			pieces++
			small.release(small.put(make([]byte, 4*ownBytes)))
		}
		return true
	}
	if c.deliver(t.Context(), c.pack(tidecast.Cursor{}, update("a"))) || pieces != 1 {
		t.Errorf("it went on, and sent %d pieces", pieces)
	}
}

func TestNoHeartbeatComesWithinAnUpdate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sending, shut := context.WithCancel(t.Context())
		answer, update := httptest.NewRecorder(), tidecast.Update{Body: make([]byte, 3*ownBytes)}
		out := openStream(answer, httptest.NewRequestWithContext(context.WithValue(withConnection(t.Context(), new(connection)), shutKey{}, sending), http.MethodGet, "/", nil), []byte("♥"))
		c := courier{shelf: newShelf(shelfBytes), appendUpdate: apiwire.AppendDelivery, send: func(piece []byte, isMidway bool) bool {
			isThere := out.sendPiece(piece, isMidway)
			if len(piece) > 0 {
				shut()
			}
			time.Sleep(heartbeat * 3 / 2)
			return isThere
		}}
		c.deliver(t.Context(), c.pack(tidecast.Cursor{}, []tidecast.Update{update}))
		if out.close(); answer.Body.String() != "♥"+string(apiwire.AppendDelivery(nil, update))+"♥" {
			t.Errorf("the answer has %d heartbeats", bytes.Count(answer.Body.Bytes(), []byte("♥")))
		}
	})
}
