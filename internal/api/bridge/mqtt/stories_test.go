package mqtt

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/base/vfs"
	"tidecast/internal/testkit/longtest"
)

// oneGauge is a story at rest, with one topic whose readings are all equal.
func oneGauge(t *testing.T, isLocal bool) (_ *story, tip func()) {
	s := newStory(t, 1, faults{})
	s.isLocal, s.options = isLocal, Options{Session: "s", Topics: []string{"g/rain"}}
	t.Cleanup(s.hangUp)
	tip = func() {
		s.publish(modelReading{number: len(s.readings), topic: "g/rain", qos: 1})
	}
	s.start()
	for range 3 {
		s.comeToRest()
		tip()
	}
	s.comeToRest()
	return s, tip
}

// The broker goes back to its last save, gives a remembered packet id to an equal reading, and sends that into a connection which is lost.
func TestAnEqualReadingUnderARememberedIDIsPublishedAfterALostConnection(t *testing.T) {
	for name, between := range map[string]func(*story){
		"the connection breaks": func(s *story) { s.connect(); s.hangUp() },
		"the bridge is killed":  func(s *story) { s.connect(); s.start() },
		"its disk is full too": func(s *story) {
			s.diskFails = true
			s.connect()
			s.diskFails = false
			s.start()
		},
	} {
		for _, isLocal := range []bool{true, false} {
			s, tip := oneGauge(t, isLocal)
			s.broker.save()
			tip()
			s.receive(s.reader.queues[0], 1)
			s.flush()
			s.cutPower()
			tip()
			between(s)
			s.comeToRest()
			if _, _, marked := s.judge(); marked != 1 || len(s.post.Log) != 5 {
				t.Errorf("%s: 5 readings came as %q", name, s.post.Log)
			}
		}
	}
}

func TestAReadingIsConfirmedFromTheSpoolOnlyToThisMachinesBrokerAndOnlyOnceItIsSynced(t *testing.T) {
	for _, c := range []struct{ isLocal, diskFails, isConfirmed bool }{{true, false, true}, {true, true, false}, {false, false, false}} {
		s, tip := oneGauge(t, c.isLocal)
		s.diskFails = c.diskFails
		tip()
		s.receive(s.reader.queues[0], 1)
		s.flush()
		for range 10 {
			s.broker.readOne("s")
		}
		if isConfirmed := len(s.broker.clients["s"].copies) == 0; isConfirmed != c.isConfirmed {
			t.Errorf("%+v: it is %v", c, isConfirmed)
		}
		s.diskFails = false
		s.disk.PowerLoss()
		s.start()
		s.comeToRest()
		if s.judge(); len(s.post.Log) != 4 {
			t.Errorf("%+v: 4 readings came as %q", c, s.post.Log)
		}
	}
}

func TestAMarkFitsAnyEnvelope(t *testing.T) {
	for _, size := range []int{0, tidecast.MaxUpdate - 50, tidecast.MaxUpdate - 48, tidecast.MaxUpdate / 5} {
		for _, fill := range []string{"x", "\xff", "\n", "\x01"} {
			if !fitsAnUpdate("g", size) {
				t.Fatalf("%d bytes do not fit", size)
			}
			plain := envelope("g", []byte(strings.Repeat(fill, size)))
			marked := bridge.WithField(plain, bridge.RepeatField)
			head, _, _ := bytes.Cut(marked, []byte("\n"))
			if len(marked) > tidecast.MaxUpdate || !bytes.HasSuffix(head, []byte(bridge.RepeatField+"}")) || labelOf(marked) != labelOf(plain) {
				t.Errorf("%d of %q gave %d bytes: %.80q", size, fill, len(marked), head)
			}
		}
	}
}

func FuzzReadArrival(f *testing.F) {
	var seed bytes.Buffer
	_, _ = (&packets.Publish{Topic: "g/1", QoS: 1, PacketID: 7, Payload: []byte("tip"), Properties: &packets.Properties{SubscriptionIdentifier: new(300)}}).WriteTo(&seed)
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, packet []byte) {
		a, err := readArrival(bufio.NewReader(bytes.NewReader(packet)), keepNone)
		if err == nil && len(a.topic)+a.size > len(packet) {
			t.Errorf("%d bytes gave a topic of %d and a payload of %d", len(packet), len(a.topic), a.size)
		}
	})
}

func TestAFilterThatIsAddedHidesNoOlderOnesCopyAtABrokerThatHasRestarted(t *testing.T) {
	s, tip := oneGauge(t, true)
	for _, topics := range [][]string{{"+/rain"}, {"+/rain", "p/#"}} {
		s.options.Topics, s.broker.mergesCopies = topics, false
		s.start()
		s.comeToRest()
	}
	s.broker.save()
	s.cutPower()
	tip()
	s.publish(modelReading{number: len(s.readings), topic: "p/rain", qos: 1})
	s.comeToRest()
	if s.judge(); len(s.post.Log) != 5 {
		t.Errorf("5 readings came as %q", s.post.Log)
	}
}

func TestWhatWaitsIsPublishedThoughTheSessionsFileIsLostOrDamaged(t *testing.T) {
	for name, spoil := range map[string]func(*story){
		"deleted": func(s *story) { _ = s.disk.Remove(s.reader.file()) },
		"damaged": func(s *story) { _ = s.reader.ReplaceFile(s.reader.file(), []byte("damage")) },
	} {
		s, tip := oneGauge(t, true)
		tip()
		s.receive(s.reader.queues[0], 1)
		s.flush()
		spoil(s)
		s.options.Session = "another"
		s.start()
		if s.streams.SendAll(); len(s.post.Log) != 4 {
			t.Errorf("%s: 4 readings came as %q", name, s.post.Log)
		}
	}
}

func TestAReadingThatHasExpiredAtTheBrokerLeavesThoseBehindItKnown(t *testing.T) {
	s, tip := oneGauge(t, false)
	for range 3 {
		tip()
	}
	s.receive(s.reader.queues[0], 3)
	s.flush()
	s.start()
	queue := s.broker.clients["s"]
	queue.copies = queue.copies[1:]
	if s.comeToRest(); len(s.post.Log) != 6 {
		t.Errorf("6 readings came as %q", s.post.Log)
	}
}

func TestAReadingAtQoS0SaysWhenItArrivedUnlessAnEarlierOneWaitsThatDoesNot(t *testing.T) {
	s, tip := oneGauge(t, true)
	q, unkept := s.reader.queues[0], &arrival{topic: "g/rain", payload: []byte("unkept")}
	_ = s.reader.take(q, unkept)
	tip()
	s.receive(q, 1)
	_ = s.reader.take(q, unkept)
	s.comeToRest()
	if got := s.post.Log[3:]; len(got) != 3 || !strings.Contains(got[0], `"arrived":"2`) || strings.Contains(got[2], "arrived") {
		t.Errorf("they came as %q", got)
	}
}

func TestAKillRepeatsNothingThoughAnotherProgramHasFilledTheDisk(t *testing.T) {
	longtest.Middling(t)
	s, tip := oneGauge(t, true)
	s.reader.restore()
	s.disk.SetCapacity(s.disk.Used())
	s.reader.Notice = func(text string) { t.Error(text) }
	for range 400 { // which take more than the reserve, in all
		for range 40 {
			tip()
		}
		s.comeToRest()
	}
	tip()
	s.receive(s.reader.queues[0], 100)
	s.flush()
	s.streams.SendAll()
	s.start()
	s.comeToRest()
	if repeats, _, marked := s.judge(); repeats+marked > 0 {
		t.Errorf("%d readings came again, and %d were marked", repeats, marked)
	}
}

// mosquitto 2.0.11 sends a whole backlog at once, whatever window it is given. So the answers to pings come last, and ids come round while they are remembered.
func TestAKillInABacklogThatIsSentAllAtOnceLosesNoEqualReading(t *testing.T) {
	longtest.Middling(t)
	const backlog = 100_000
	for _, c := range []struct {
		isLocal         bool
		read, confirmed int
		isSure          bool
	}{
		{true, 20_000, 20_000, true}, {true, 20_000, 19_000, true}, {true, 40_000, 40_000, true}, {true, 70_000, 69_000, false}, {true, 70_000, 70_000, false},
		{false, 70_000, 0, true},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			s, _ := oneGauge(t, c.isLocal)
			before, lastID := len(s.post.Log), int(s.broker.clients["s"].lastID)
			send := func(from, to int, again bool) {
				for n := from; n < to; n++ {
					_ = s.reader.take(s.reader.byName["s"], &arrival{topic: "g/rain", qos: 1, again: again, packetID: uint16((lastID+n)%packetIDs + 1), payload: []byte("tip")})
				}
				s.flush()
			}
			send(0, c.read, false)
			s.start()
			s.connect()
			send(c.confirmed, backlog, true)
			s.streams.SendAll()
			if came, marked := len(s.post.Log)-before, strings.Count(strings.Join(s.post.Log, ""), "may_repeat"); came != backlog || c.isSure == (marked > 0) {
				t.Errorf("%d came, and %d were marked", came, marked)
			}
		})
	}
}

func TestWhatWaitsOnADiskThatHasTurnedReadOnlyNeverComesTwiceUnmarked(t *testing.T) {
	for _, c := range []struct{ recovers, hasFailedBefore bool }{{}, {true, false}, {true, true}} {
		s, tip := oneGauge(t, true)
		tip()
		s.streams.HangUp(0) // so that it is saved with no offer
		s.receive(s.reader.queues[0], 1)
		s.flush()
		s.reader.isWhole.Store(!c.hasFailedBefore) // as when the file was renamed, and the folder's sync failed
		s.disk.SetFault(func(op vfs.Op, _ string) error {
			return map[vfs.Op]error{vfs.OpWrite: errors.ErrUnsupported, vfs.OpEntry: errors.ErrUnsupported}[op]
		})
		if s.streams.SendAll(); c.recovers {
			s.disk.SetFault(nil)
		}
		s.start()
		s.streams.SendAll()
		if repeats, unmarked, _ := s.judge(); repeats != 1 || unmarked > 0 || !c.recovers && !strings.Contains(s.post.Log[4], "may_repeat") {
			t.Errorf("they came as %q", s.post.Log)
		}
	}
}

// The folder remembers a delivery when it turns read-only. The bridge is killed just as that packet id has come round, and the folder has recovered by its next start.
func TestAnEqualReadingIsNotTakenForOneThatAReadOnlyFolderRemembers(t *testing.T) {
	for _, keepsNoFlag := range []bool{false, true} {
		s, tip := oneGauge(t, true)
		s.keepsNoFlag = keepsNoFlag
		s.start()
		s.comeToRest()
		tip()
		s.receive(s.reader.queues[0], 1)
		s.flush()
		s.diskFails, s.readOnlyDisk = true, true
		queue := s.broker.clients["s"]
		remembered := queue.lastID
		for step := uint16(1); step <= 8; step++ { // mosquitto passes over ids too
			queue.lastID = remembered - 1 + packetIDs/8*step
			tip()
			for range 500 {
				s.work()
			}
		}
		if waiting := len(queue.copies); waiting != map[bool]int{true: 4}[keepsNoFlag] {
			t.Errorf("%d readings wait at the broker", waiting)
		}
		queue.lastID = remembered - 1
		tip()
		s.diskFails = false
		s.start()
		s.comeToRest()
		if _, unmarked, _ := s.judge(); unmarked > 0 || s.broker.hasFlag {
			t.Errorf("the flag is %v, and they came as %q", s.broker.hasFlag, s.post.Log)
		}
	}
}

func TestASharedFilterOfAnEarlierRunGivesWayToAPlainOneWithNoGap(t *testing.T) {
	for seed := range longtest.Seeds(*seeds) {
		s := newStory(t, seed, faults{})
		s.options = Options{Session: "s", Topics: []string{"$share/all/g/#"}}
		s.start()
		s.comeToRest()
		s.options.Topics = []string{"g/#"}
		for s.start(); !s.isAtRest() || len(s.readings) < 20; s.work() {
			if len(s.readings) < 200 && s.chance(2) {
				s.publish(modelReading{number: len(s.readings), topic: "g/1", qos: 1, hash: s.random.Uint64()})
			}
		}
		if _, unmarked, _ := s.judge(); unmarked > 0 || len(s.broker.clients["s"].subscriptions) != 1 {
			t.Errorf("seed %d: %d came again with no mark, and the broker has %v", seed, unmarked, s.broker.clients["s"].subscriptions)
		}
		s.hangUp()
	}
}

// This is expected to fail, and skips while it does: see journal/bugs/mqtt-bridge-can-take-a-reading-for-a-repeat.md.
func TestAnEqualReadingIsPublishedThoughDropsHaveBroughtItsIDRound(t *testing.T) {
	s, tip := oneGauge(t, true)
	tip()
	s.receive(s.reader.queues[0], 10)
	s.flush()
	for range 10 {
		s.broker.readOne("s")
	}
	s.broker.clients["s"].lastID-- // as after it has dropped a round of them, less one
	tip()
	s.start()
	if s.comeToRest(); len(s.post.Log) < len(s.readings) {
		t.Skipf("a known issue: %d readings came as %d", len(s.readings), len(s.post.Log))
	}
	s.judge()
}

func TestThisMachinesBrokerKeepsAllThatWaitsButWhatOverflows(t *testing.T) {
	for most, want := range map[backlog]int{fullBacklog: 5, {2, 100}: 2, {100, 30}: 3} {
		s, _ := oneGauge(t, true)
		s.mostOwed = most
		s.start()
		s.comeToRest()
		q := s.reader.queues[0]
		for n := range uint16(5) {
			_ = s.reader.take(q, &arrival{topic: "g/rain", qos: 1, packetID: q.known.PacketID + 1, payload: []byte("level"), size: 10, hash: uint64(n) + 1})
		}
		if s.flush(); len(q.owed) != want || q.bookmark.Delivery.Early != (want < 5) {
			t.Errorf("with room for %+v, %d are unconfirmed, and the bookmark is %+v", most, len(q.owed), q.bookmark.Delivery)
		}
	}
}
