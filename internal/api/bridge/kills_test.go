package bridge

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tidecast/internal/base/vfs"
	"tidecast/internal/testkit/bridgetest"
)

type trial struct {
	*bridgetest.Trial
	sender *modelSender
}

func (r *trial) start(group string) (saved []*Message) {
	if r.sender != nil {
		r.EndRun(r.sender.Close)
	}
	o := (&Bridge{Disk: r.Disk, Notice: func(string) {}}).NewOutbox(group)
	o.spillFrom = r.Random.IntN(2) * OutboxRoom
	o.room = []int{OutboxRoom, 4 * indexCost}[r.Seed%2]
	r.sender = sending(o, r.Post)
	saved, _ = o.Adopt()
	return saved
}

// work is one step of the outbox's. It reports a save that succeeded.
func (r *trial) work() (saved bool) {
	switch kind, choice := laneKind(r.Random.IntN(2))*urgentLane, r.Random.IntN(20); {
	case choice < 6:
		return r.sender.Save() == nil
	case !r.Step():
	case choice < 13:
		r.sender.Offer(kind)
	case choice < 18:
		r.sender.Answer(kind)
	case choice < 19:
		r.sender.HangUp(kind)
	default:
		r.sender.current = nil // as when a spool is full
	}
	return false
}

func (r *trial) expectNoSpools() {
	err := r.sender.Close()
	names, _ := r.Disk.List()
	if names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, spoolSuffix) }); err != nil || len(names) > 0 {
		r.T.Fatalf("%v are left; %v", names, err)
	}
}

func TestEachSavedEventGoesOnceAndInOrderWhereverTheBridgeIsKilled(t *testing.T) {
	bridgetest.AtEachStep(t, func(base *bridgetest.Trial) {
		r := &trial{Trial: base}
		var sent int
		var owed []string
		for range 4 {
			r.start(EventsGroup)
			var unsaved []string
			for i := 0; i < 50 && !r.Dead; i++ {
				if r.Random.IntN(4) == 0 {
					sent++
					subject := fmt.Sprint(r.Random.IntN(3))
					unsaved = append(unsaved, fmt.Sprintf("%s %04d", subject, sent))
					r.sender.Add(&Message{Subject: subject, Body: []byte(unsaved[len(unsaved)-1]), Urgent: r.Random.IntN(4) == 0})
				} else if r.work() {
					owed, unsaved = append(owed, unsaved...), nil
				}
			}
		}
		r.KillAt = 0
		r.start(EventsGroup)
		r.sender.SendAll()
		latest := map[byte]string{}
		for _, body := range r.Post.Log {
			if body <= latest[body[0]] {
				r.T.Fatalf("%q came after %q", body, latest[body[0]])
			}
			latest[body[0]] = body
		}
		if lost := slices.DeleteFunc(owed, func(body string) bool { return slices.Contains(r.Post.Log, body) }); len(lost) > 0 {
			r.T.Fatalf("%q were saved, and never sent", lost)
		}
		r.expectNoSpools()
	})
}

func (r *trial) kill() {
	clear(r.Disk.Locked)
	r.Dead, r.sender = false, nil
}

func (r *trial) addAhead(body string) {
	r.sender.WritesAhead = true
	r.sender.Add(&Message{Subject: body[:1], Body: []byte(body)})
	r.sender.writeAhead()
}

func TestEachEventThatIsWrittenAheadOutlivesAKillAndGoesOnce(t *testing.T) {
	bridgetest.AtEachStep(t, func(base *bridgetest.Trial) {
		r := &trial{Trial: base}
		var sent int
		var owed, unsynced []string
		for range 4 {
			r.start(EventsGroup)
			for i := 0; i < 40 && !r.Dead; i++ {
				if r.Random.IntN(3) == 0 {
					sent++
					body := fmt.Sprintf("%d %04d", r.Random.IntN(3), sent)
					if r.addAhead(body); !r.Dead {
						unsynced = append(unsynced, body)
					}
				} else if r.work() && !r.Dead {
					owed, unsynced = append(owed, unsynced...), nil
				}
			}
			if r.Random.IntN(4) == 0 {
				r.Disk.PowerLoss()
				unsynced = nil
			}
			r.kill()
		}
		r.KillAt = 0
		r.start(EventsGroup)
		r.sender.SendAll()
		latest := map[byte]string{}
		for _, body := range r.Post.Log {
			if body <= latest[body[0]] {
				r.T.Fatalf("%q came after %q", body, latest[body[0]])
			}
			latest[body[0]] = body
		}
		if lost := slices.DeleteFunc(append(owed, unsynced...), func(body string) bool { return slices.Contains(r.Post.Log, body) }); len(lost) > 0 {
			r.T.Fatalf("%q were never sent", lost)
		}
		r.expectNoSpools()
	})
}

func TestAnEventThatWentUnsavedIsNotFoundAheadByTheNextRun(t *testing.T) {
	for name, settle := range map[string]func(*trial){
		"the disk failed": func(r *trial) {
			r.Disk.SetFault(func(op vfs.Op, name string) error {
				if op == vfs.OpWrite && strings.HasSuffix(name, spoolSuffix) {
					return syscall.ENOSPC
				}
				return nil
			})
			r.sender.SendAll()
			r.Disk.SetFault(nil)
		},
		"another bridge had published it": func(r *trial) {
			r.sender.Drop(slices.Clone(r.sender.current.changed))
			r.Post.Log = append(r.Post.Log, "1 alarm")
			_ = r.sender.Save()
		},
	} {
		r := &trial{Trial: bridgetest.NewTrial(t, 0, 0)}
		r.start(EventsGroup)
		r.addAhead("1 alarm")
		settle(r)
		r.kill()
		if found := r.start(EventsGroup); len(found) > 0 || len(r.Post.Log) != 1 {
			t.Errorf("after %s, the stream has %q, and the next run %d more", name, r.Post.Log, len(found))
		}
	}
}

func TestASavedEventOfAGroupIsNotSentInTheRoundThatFindsIt(t *testing.T) {
	r := &trial{Trial: bridgetest.NewTrial(t, 0, 0)}
	r.start(EventsGroup)
	r.sender.Add(&Message{Subject: "boat", Body: []byte("event"), Group: "239.2.3.1:6969"})
	if err := r.sender.Close(); err != nil {
		t.Fatal(err)
	}
	o := r.sender.NewOutbox(EventsGroup)
	if first, second := o.adoptAndMaySend(), o.adoptAndMaySend(); first || !second || o.Unaccepted() != 1 {
		t.Errorf("it may send: %v, and then %v, with %d waiting", first, second, o.Unaccepted())
	}
}
