package heard

import (
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/crew"
	"tidecast/internal/base/distress"
	"tidecast/internal/protocol/uplink/try"
	"tidecast/internal/testkit/longtest"
)

var (
	callForms = []string{
		"SOS: three on the roof", "Mayday", string(crew.Report{Kind: crew.SOS}.Encode()), string(crew.Report{Kind: crew.Note, Text: "SOS"}.Encode()),
		`<event uid="a" type="b-a-o-tbl" time="2000-01-01T00:00:00Z" stale="2000-01-01T00:01:00Z"><point lat="1" lon="2"/></event>`,
	}
	endForm = string(crew.Report{Kind: crew.Safe}.Encode())
)

func (r *rig) say(by int, head try.Head, words string) *try.Try {
	t := r.boats[by].config.Notary.Sign(r.sign(by, head, 0).Head, []byte(words))
	r.boats[by].Spread(r.Now, t)
	return t
}

func TestACallStandsUntilItsEndWhateverElseIsSaid(t *testing.T) {
	for seed := range longtest.Seeds[uint64](30) {
		const size, room = 5, 40
		r := newRig(t, seed, size+1)
		for i, b := range r.boats {
			if b.urgent.room, b.routine.room = room, room; 0 < i && i < size {
				r.Link(i-1, i)
			}
		}
		var stand, ended []*try.Try
		for range 300 {
			by, head := r.Random.IntN(size), []try.Head{sos, {Urgent: true}}[r.Random.IntN(2)]
			switch luck := r.Random.IntN(40); {
			case luck < 2:
				stand = append(stand, r.say(by, head, callForms[r.Random.IntN(len(callForms))]))
			case luck < 3:
				end := r.say(by, sos, endForm)
				ended = append(ended, slices.DeleteFunc(slices.Clone(stand), func(call *try.Try) bool { return !end.Follows(call) })...)
				stand = slices.DeleteFunc(stand, end.Follows)
			default:
				head.Urgent = luck%4 > 0
				r.say(by, head, "battery low")
			}
			r.Run(100 * time.Millisecond)
		}
		r.Link(0, size) // a tablet that comes later
		r.Run(2 * offerGap)
		for _, b := range r.boats {
			for _, call := range slices.Concat(stand, ended) {
				if got := b.sees(call).Fate; got == Waiting != slices.Contains(stand, call) {
					t.Fatalf("seed %d: node %d says %q of %q", seed, b.index, got, call.Body)
				}
			}
		}
	}
}

func TestAFloodOfCallsCrowdsOutNoOtherCrewsReport(t *testing.T) {
	r := newRow(t, 3)
	r.boats[1].urgent.room = 4 * keptCalls
	call, note := r.say(2, sos, "SOS"), r.say(2, try.Head{Urgent: true}, "the bridge is out")
	for range 8 * keptCalls {
		r.say(0, try.Head{Urgent: true}, "SOS")
	}
	if r.Run(time.Minute); r.boats[1].sees(call).Fate != Waiting || r.boats[1].sees(note).Fate != Waiting {
		t.Errorf("the call is %q, and the note %q", r.boats[1].sees(call).Fate, r.boats[1].sees(note).Fate)
	}
}

func TestOnlyItselfOrItsEndInTheStreamSettlesACall(t *testing.T) {
	r := newRow(t, 2)
	r.boats[1].hasState = true
	call := r.say(0, sos, "SOS")
	r.await(call, Waiting)
	r.publish(r.say(0, position, "1,2"), r.say(0, sos, "battery low"))
	if r.Run(time.Second); r.boats[1].sees(call).Fate != Waiting || call.Call != distress.Raise {
		t.Fatalf("it is %q", r.boats[1].sees(call).Fate)
	}
	r.publish(r.boats[0].config.Notary.Sign(r.sign(0, sos, 0).Head, []byte(endForm)))
	r.await(call, Published)
}

func TestAnOldCallThatComesBackWithNoPostIsFoundInTheStream(t *testing.T) {
	r := newRow(t, 3)
	old := r.sign(0, sos, 100)
	r.publish(old)
	r.publish(make([]*try.Try, 5*lookBack)...)
	r.boats[2].Spread(r.Now, old)
	r.Run(15 * time.Second)
	for _, b := range r.boats {
		if b.sees(old).Fate == Waiting {
			t.Errorf("it waits at node %d", b.index)
		}
	}
}

func TestARetryThatTheDiskHasGivenUpIsBrought(t *testing.T) {
	r := newRow(t, 2)
	r.hasPost = true
	retry := r.send(1, try.Head{Bare: true}, 100)
	r.boats[1].Unsaved(retry)
	if r.Run(time.Minute); !r.boats[1].bringing[retry] {
		t.Error("nobody asks the post about it")
	}
}

func TestEachOfManyCallersSoonKnowsWhoHasHeard(t *testing.T) {
	const size = 40
	r, calls := newRow(t, size), []*try.Try{}
	for i := range size {
		calls = append(calls, r.say(i, sos, "SOS"))
	}
	r.Run(12 * time.Second)
	for i, call := range calls {
		if got := r.boats[i].sees(call).Crews; got != size-1 {
			t.Errorf("node %d counts %d", i, got)
		}
	}
}
