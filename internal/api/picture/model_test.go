package picture

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/backfill"
	"tidecast/internal/base/cot"
	"tidecast/internal/testkit/bridgetest"
	"tidecast/internal/testkit/longtest"
)

var (
	clients    = []string{"Ann", "Bob", "Cy"}
	addressees = [][]string{nil, nil, {"Ann"}, {"Bob"}, {"Ann", "Bob"}}
	eventTypes = []string{"a-f-G", "b-a-g", "b-a-o-tbl", "b-a-o-can", "t-x-d-d"}
)

// plainClient is an ATAK with a place for each kind, which is sent every event in the order in which it happened.
type plainClient map[[2]string]string

func (c plainClient) hear(e cot.Event) {
	switch uid := e.Subject(); {
	case e.Deletes != "":
		delete(c, [2]string{uid, "a-f-G"})
		fallthrough
	case e.IsCancel():
		delete(c, [2]string{uid, "b-a-g"})
		delete(c, [2]string{uid, "b-a-o-tbl"})
	default:
		c[[2]string{uid, e.Type}] = e.Remarks
	}
}

// drawStamped returns events that have all waited in their bridges, so that their order and their clocks say nothing, and what each client and the map must end with.
func drawStamped(s *screen, r *rand.Rand) (stream []tidecast.Update, want map[string]string) {
	plain, began := map[string]plainClient{}, s.now
	for _, name := range clients {
		plain[name] = plainClient{}
	}
	for turn := range 5 + r.IntN(40) {
		s.now = began.Add(time.Duration(r.IntN(7200)) * time.Second)
		u := s.next("", "cot", s.event(fmt.Sprint("unit ", r.IntN(3)), eventTypes[r.IntN(len(eventTypes))], fmt.Sprint("word ", turn), addressees[r.IntN(len(addressees))]...))
		e, _ := cot.Parse(u.Body)
		u.Stamp, u.Body = tidecast.StampAt(began.Add(time.Duration(turn)*time.Millisecond)), cot.Stamp(e.XML, began.Add(time.Duration(r.IntN(7200))*time.Second))
		if u.Time, u.Superseded = began.Add(time.Duration(1+r.IntN(7200))*time.Second), r.IntN(4) == 0; r.IntN(4) == 0 {
			u.Recovered, u.Origin = true, bridgetest.Place(2+r.Uint32N(2), uint64(1+turn))
		}
		for _, name := range clients {
			if cot.IsFor(e.To, []string{name}) {
				plain[name].hear(e)
			}
		}
		stream = append(stream, u)
	}
	r.Shuffle(len(stream), func(i, j int) { stream[i], stream[j] = stream[j], stream[i] })
	for i := range stream {
		stream[i].Cursor.Seq = uint64(i + 1)
	}
	want = map[string]string{}
	for name, c := range plain {
		want[name] = strings.Join(slices.Sorted(maps.Values(c)), "; ")
		for place, text := range c {
			if place[1] != "a-f-G" {
				want["alert "+text] = text
			}
		}
	}
	return stream, want
}

// readThroughCrashes reads only what the picture says that it lacks, so a place that was saved ahead of its words would show.
func readThroughCrashes(s *screen, r *rand.Rand, stream []tidecast.Update) {
	for {
		place, _ := s.Progress()
		if place.Seq == 0 {
			s.Skip(stream[len(stream)-1].Cursor.String(), false)
		} else if place.Unread().IsEmpty() {
			return
		}
		unread := slices.DeleteFunc(slices.Clone(stream), func(u tidecast.Update) bool { return place.Seq > 0 && !place.Lacks(u.Cursor.Seq) })
		switch r.IntN(40) {
		case 0:
			s.reopen()
		case 1, 2, 3:
			s.save()
		case 4, 5:
			s.refresh()
		case 6, 7:
			s.Early(Read(stream[r.IntN(len(stream))]))
		default:
			s.Fill(Read(unread[r.IntN(len(unread))]))
		}
	}
}

func TestEachClientEndsWithWhatAPlainOneWouldInAnyOrderAndThroughCrashes(t *testing.T) {
	t.Parallel()
	for seed := range longtest.Seeds[uint64](180) {
		s, r := onDisk(t), rand.New(rand.NewPCG(seed, 0))
		stream, want := drawStamped(s, r)
		readThroughCrashes(s, r, stream)
		for _, name := range clients {
			s.expect(name, want[name])
			delete(want, name)
		}
		var alerts []string
		for _, key := range s.keys() {
			for _, alert := range s.Look(key).Alerts() {
				alerts = append(alerts, textOf(alert))
			}
		}
		if slices.Sort(alerts); t.Failed() || !slices.Equal(alerts, slices.Sorted(maps.Values(want))) {
			t.Fatalf("with seed %d the map has the alerts %q, not %q", seed, alerts, want)
		}
		s.Close()
	}
}

// drawAnything makes updates that need not make sense: any sender, body and subject, with any marks and times.
func drawAnything(s *screen, r *rand.Rand) (stream []tidecast.Update) {
	pick := func(all ...string) string { return all[r.IntN(len(all))] }
	for began := s.now; len(stream) < 60; {
		anyTime := func() time.Time { return began.Add(time.Duration(r.IntN(20)) * time.Second) }
		s.now = anyTime()
		uid := pick("a", "a-9-1-1", "crews/Boat/a", "crews/Boat/sos")
		event, _ := cot.Parse([]byte(s.event(uid, pick(append(eventTypes, "b-t-f", "u-d-f")...), "", addressees[r.IntN(len(addressees))]...)))
		feature := fmt.Sprintf(`{"type":"Feature","id":%q,"geometry":%s}`, uid, pick("null", `{"type":"Point","coordinates":[5,51]}`, `{"type":"Point","coordinates":[0,0]}`))
		body := pick(string(event.XML), string(cot.Stamp(event.XML, anyTime())), feature, "Boat", "51,5", `{"type":"Feature","properties":{"kind":"`+pick("sos", "safe")+`"}}`,
			fmt.Sprintf(`{"topic":"t","arrived":%q,"json":{"type":"FeatureCollection","features":[%s]}}`, anyTime().Format(time.RFC3339), feature))
		u := s.next(pick("", "", "Boat"), pick("", "s", "t", "cot", "mqtt/t", "position", "sos", DeviceSubject("a"), EndingOf(tidecast.Name{1, 0, byte(r.IntN(60))})), body)
		u.Urgent, u.Superseded, u.Unjudged, u.Sent = u.Urgent || r.IntN(3) == 0, r.IntN(9) == 0, r.IntN(9) == 0, anyTime()
		if r.IntN(9) == 0 && u.Subject != "" && u.Sender == "" {
			u.Removes, u.Body = true, nil
		}
		if r.IntN(3) == 0 {
			u.Stamp = tidecast.StampAt(anyTime())
		}
		if u.Recovered = r.IntN(4) == 0; u.Recovered {
			u.Origin = bridgetest.Place(2+r.Uint32N(2), s.seq^7+1)
		}
		stream = append(stream, u)
	}
	return stream
}

func TestAnyUpdatesGiveOnePictureInAnyOrder(t *testing.T) {
	t.Parallel()
	seeds := []uint64{2727} // which once brought back a replaced order
	const withBridges = 10_000
	for seed := range longtest.Seeds[uint64](180) {
		seeds = append(seeds, seed, withBridges+seed)
	}
	for _, seed := range seeds {
		first, second, r := newScreen(t), onDisk(t), rand.New(rand.NewPCG(seed, 0))
		stream := drawAnything(first, r)
		for i, u := range stream {
			if e, _ := cot.Parse(u.Body); seed >= withBridges && !e.Arrived.IsZero() {
				if e.Bridge = 1 + r.Uint32N(2); !u.Stamp.IsZero() {
					stream[i].Stamp.Run = e.Bridge
				}
				stream[i].Body = e.Stamped(e.Arrived)
			}
		}
		first.read(stream...)
		readThroughCrashes(second, r, stream)
		second.refresh()
		want := first.lookAtAll()
		for key, got := range second.shown {
			if got != want[key] || len(second.shown) != len(want) {
				t.Fatalf("with seed %d, %q has\n%s\nin one order, and in the other\n%s", seed, key, want[key], got)
			}
		}
		second.Close()
	}
}

func TestAWithdrawnBranchLeavesThePictureOfTheStream(t *testing.T) {
	t.Parallel()
	for seed := range longtest.Seeds[uint64](90) {
		honest, robbed, r := newScreen(t), onDisk(t), rand.New(rand.NewPCG(seed, 0))
		all := drawAnything(honest, r)
		stream := all[:30]
		honest.read(stream...)
		readThroughCrashes(robbed, r, all)
		robbed.refresh()
		robbed.Strand(stream[len(stream)-1].Cursor)
		robbed.save()
		robbed.WithPlace(func(p *backfill.Place) {
			for _, u := range stream {
				if !p.Lacks(u.Cursor.Seq) {
					t.Fatalf("update %d is not to be read again", u.Cursor.Seq)
				}
			}
		})
		readThroughCrashes(robbed, r, stream)
		robbed.refresh()
		robbed.Withdraw(func(*Word) bool { return true })
		for _, name := range append(clients, "") {
			if robbed.expect(name, honest.seenBy(name)); t.Failed() {
				t.Fatal("with seed", seed)
			}
		}
		robbed.Close()
	}
}

func FuzzAnyUpdateCanBeSaved(f *testing.F) {
	s := newScreen(f)
	for _, body := range []string{s.event("a", "b-a-o-tbl", "help"), s.event("a", "t-x-d-d", ""), "51,5", `{"topic":"t","json":{"lat":1,"lon":2}}`, "\xff\xd8\xff\xe0\x00"} {
		f.Add(body, "position")
	}
	f.Fuzz(func(t *testing.T, body, subject string) {
		for _, sender := range []string{"", "Boat"} {
			for _, w := range Read(s.next(sender, strings.ToValidUTF8(subject, ""), body)).Words {
				content, err := encodeWord(w)
				if err != nil {
					t.Fatal(err)
				}
				if read, err := decodeWord(content); err != nil || string(read.Body) != string(w.Body) || read.Key() != w.Key() {
					t.Fatalf("%+v is read back as %+v: %v", w, read, err)
				}
				if isOwn := strings.HasPrefix(w.UID, "crews/Boat"); sender != "" && w.Kind < Message && !isOwn {
					t.Fatalf("a crew has spoken of %q", w.UID)
				}
			}
		}
	})
}
