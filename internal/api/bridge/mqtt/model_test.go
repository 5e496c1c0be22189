package mqtt

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"tidecast/internal/api/bridge"
	"tidecast/internal/base/vfs"
	"tidecast/internal/testkit/bridgetest"
	"tidecast/internal/testkit/longtest"
)

var (
	seeds        = flag.Uint64("seeds", 60, "the number of stories of each kind")
	modelTopics  = strings.Fields("g/1 g/rain g/1/deep p/rain p/2 o")
	modelFilters = strings.Fields("# g/# g/+ +/rain g/1 g/rain p/# +/+ o p/2")
)

func (m *modelCopy) arrival() *arrival {
	return &arrival{topic: m.topic, qos: m.qos, again: m.wasSent, packetID: m.packetID, ids: m.ids, payload: strconv.AppendInt(nil, int64(m.number), 10), hash: m.hash, isFile: m.isFile}
}

// faults are those that a story may have, beside kills, power cuts at the bridge, broken connections and clean restarts of the broker.
type faults struct {
	files, changes, rollbacks, reusedIDs, failingDisk, readOnlyDisk, lostFolders bool
	// earlyBreaks lets a connection end before the broker has sent again all that it had.
	earlyBreaks bool
	// keepsBacklog has a local broker, which is left to keep half its window.
	keepsBacklog bool
}

// story is a bridge's runs at a model broker, a step at a time.
type story struct {
	faults
	t       *testing.T
	random  *rand.Rand
	broker  *modelBroker
	disk    *bridgetest.SimDisk
	post    *bridgetest.ModelPost
	isLocal bool
	// mostOwed is the reader's. With none, every reading at a local broker overflows.
	mostOwed backlog
	now      time.Time

	options Options
	reader  *reader
	streams *bridgetest.ModelStreams
	links   map[*queue]*modelConnection
	// killIn counts the disk's calls down to a kill.
	killIn            int
	isDead, diskFails bool
	// keepsNoFlag is for a broker that allows one client id.
	keepsNoFlag bool

	readings []modelReading
	// promised are the topics that every run has asked for since one said that it had subscribed.
	promised map[string]bool
	// owed are the readings that must be published, and unconfirmed counts their copies at the broker.
	owed        map[int]bool
	unconfirmed map[int]int
	// unwanted are those that a run has been sent, though it lacked their topic. They may have gone to another bridge too.
	unwanted map[int]bool
}

func newStory(t *testing.T, seed uint64, f faults) *story {
	s := &story{faults: f, t: t, random: rand.New(rand.NewPCG(seed, 0)), post: bridgetest.NewModelPost(t), now: time.Unix(1, 0)}
	s.promised, s.owed, s.unconfirmed, s.unwanted = map[string]bool{}, map[int]bool{}, map[int]int{}, map[int]bool{}
	s.isLocal = s.chance(2) && !f.lostFolders
	s.broker = &modelBroker{
		clients: map[string]*modelClient{}, connections: map[string]*modelConnection{}, window: 2 << s.random.IntN(5),
		reusesIDs: f.reusedIDs, mergesCopies: s.chance(3), onConfirm: func(r modelReading) { s.unconfirmed[r.number]-- },
	}
	if f.keepsBacklog {
		s.isLocal, s.mostOwed = true, backlog{s.broker.window / 2, fullBacklog.bytes}
	}
	s.newFolder()
	s.changeTopics()
	return s
}

func (s *story) chance(oneIn int) bool { return s.random.IntN(oneIn) == 0 }

func (s *story) newFolder() {
	s.disk = bridgetest.NewSimDisk(s.random.Uint64())
	s.disk.SetFault(func(op vfs.Op, _ string) error {
		s.killIn--
		if s.isDead = s.isDead || s.killIn == 0; s.isDead || s.diskFails && (op == vfs.OpWrite || s.readOnlyDisk && op == vfs.OpEntry) {
			return errors.New("the disk fails")
		}
		return nil
	})
}

func (s *story) changeTopics() {
	some := func(count int) (filters []string) {
		for range count {
			filters = append(filters, modelFilters[s.random.IntN(len(modelFilters))])
		}
		return sortedSet(filters)
	}
	s.options = Options{Session: "s", Topics: some(1 + s.random.IntN(3)), UrgentTopics: some(s.random.IntN(3))}
	maps.DeleteFunc(s.promised, func(topic string, _ bool) bool { return !matchesAny(s.options.all(), topic) })
}

func (s *story) start() {
	s.hangUp()
	if s.chance(2) {
		s.disk.PowerLoss()
	}
	clear(s.disk.Locked)
	s.isDead, s.killIn = false, 0
	b := &bridge.Bridge{Disk: s.disk, Notice: func(string) {}}
	session, _, err := openSession(b, "site", "broker", s.options)
	if err != nil {
		s.t.Fatal(err)
	}
	s.reader = newReader(s.t.Context(), b, s.options, session)
	s.reader.mostOwed = s.mostOwed
	s.reader.visitFlag = func(isWanted func(bool) bool) error {
		if s.keepsNoFlag {
			return errNoFlag
		} else if !s.isDead {
			s.broker.hasFlag = isWanted(s.broker.hasFlag)
		}
		return nil
	}
	s.streams = bridgetest.NewModelStreams(s.reader.Outbox, s.post)
}

func (s *story) hangUp() {
	if s.links != nil {
		s.reader.stop()
	}
	s.links = nil
	clear(s.broker.connections)
}

func (s *story) connect() {
	if err := errors.Join(s.reader.readFlag(), s.reader.begin()); err != nil {
		s.t.Fatal(err)
	}
	s.links = map[*queue]*modelConnection{}
	for _, name := range s.reader.Queues {
		if q := s.reader.prepare(name); s.reader.raiseFlag() != nil {
			s.hangUp()
			return
		} else if !s.isDead {
			link, present := s.broker.connect(name)
			s.links[q] = link
			_ = s.reader.connected(q, &requester{Connack: &packets.Connack{SessionPresent: present, Properties: new(packets.Properties)}}, s.isLocal)
		}
	}
}

func (s *story) sense() {
	at := s.random.IntN(len(modelTopics))
	r := modelReading{number: len(s.readings), topic: modelTopics[at], qos: 1 + byte(at/5), hash: uint64(at)}
	if s.chance(8) {
		r.hash = s.random.Uint64()
	}
	r.isFile = s.files && r.hash%3 == 0
	s.publish(r)
}

func (s *story) publish(r modelReading) {
	s.readings = append(s.readings, r)
	s.unconfirmed[r.number], s.owed[r.number] = s.broker.publish(r), s.promised[r.topic]
}

func (s *story) receive(q *queue, most int) {
	for link := s.links[q]; most > 0 && len(link.toBridge) > 0 && !s.isDead; most-- {
		packet := link.toBridge[0]
		link.toBridge = link.toBridge[1:]
		if a, ok := packet.(*arrival); ok {
			number, _ := strconv.Atoi(string(a.payload))
			a.isUnprompted, s.unwanted[number] = link.unanswered == 0, s.unwanted[number] || !matchesAny(s.reader.all(), a.topic)
		} else if _, ok := packet.(*packets.Pingresp); ok {
			link.unanswered--
		}
		if err := s.reader.receive(q, packet); err != nil {
			s.t.Fatal(err)
		}
	}
}

func (s *story) flush() {
	s.now = s.now.Add(lookGap)
	answers := s.reader.flush(s.now, false)
	if s.reader.keepFlag() != nil {
		s.hangUp()
		return
	}
	for q, out := range answers {
		if link := s.links[q]; !s.isDead {
			link.toBroker = append(link.toBroker, out...)
			link.unanswered += len(keeping(out, func(p io.WriterTo) bool { _, isPing := p.(*packets.Pingreq); return isPing }))
		}
	}
	for _, topic := range modelTopics {
		s.promised[topic] = s.promised[topic] || s.reader.hasSaid && !s.isDead && matchesAny(s.options.all(), topic)
	}
}

// work is a step of the bridge's, the broker's or the post's.
func (s *story) work() {
	switch choice := s.random.IntN(10); {
	case s.isDead:
		s.start()
	case s.links == nil:
		s.connect()
	case choice < 3 && len(s.reader.queues) > 0:
		s.receive(s.reader.queues[s.random.IntN(len(s.reader.queues))], 1+s.random.IntN(8))
	case choice < 6:
		names := slices.Sorted(maps.Keys(s.broker.connections))
		for range min(len(names), 1) * s.random.IntN(12) {
			s.broker.readOne(names[s.random.IntN(len(names))])
		}
	case choice < 8:
		s.flush()
	case choice < 9:
		_ = s.reader.Save() // some stories have it fail
	default:
		s.sendLarge()
		for kind := range uint8(2) {
			for range s.random.IntN(20) {
				s.streams.Offer(kind)
			}
			for range s.random.IntN(20) {
				s.streams.Answer(kind)
			}
		}
	}
}

// isSure reports that every queue has a saved bookmark, and has seen that the broker counts.
func (s *story) isSure() bool {
	return s.links != nil && !s.isDead && !slices.ContainsFunc(s.reader.queues, func(q *queue) bool {
		return q.bookmark == nil || q.bookmark.Delivery.InDoubt || !q.repeatsEnded || !q.bookmark.Delivery.Counts
	})
}

func (s *story) strike() {
	switch choice := s.random.IntN(9); {
	case choice == 0:
		s.isDead = true
	case choice == 1:
		s.killIn = 1 + s.random.IntN(6)
	case choice == 2:
		s.hangUp()
	case choice == 3:
		s.hangUp()
		s.broker.save()
		s.broker.restart()
	case choice == 4 && s.rollbacks:
		s.cutPower()
	case choice == 5:
		s.broker.save()
	case choice == 6 && s.changes:
		s.changeTopics()
		s.isDead = true
	case choice == 7 && s.failingDisk:
		s.diskFails = !s.diskFails
		s.isDead = s.isDead || s.readOnlyDisk && !s.diskFails // a card is mounted again at a restart
	case choice == 8 && s.lostFolders:
		s.newFolder()
		s.isDead = true
	}
}

// cutPower takes the broker back to its last save. Of the readings since, those that it has been told are safe are still owed.
func (s *story) cutPower() {
	s.hangUp()
	s.broker.restart()
	kept := map[int]bool{}
	for _, c := range s.broker.clients {
		for _, m := range c.copies {
			kept[m.number] = true
		}
	}
	maps.DeleteFunc(s.owed, func(number int, _ bool) bool { return !kept[number] && s.unconfirmed[number] > 0 })
}

func (s *story) play() {
	s.start()
	for range 30 {
		pace, calm := 2<<s.random.IntN(6), 1<<s.random.IntN(9)
		for step := 0; step < calm || !s.earlyBreaks && !s.isSure(); step++ {
			if s.work(); s.chance(pace) && len(s.readings) < 3000 {
				s.sense()
			} else if step > 5000 { // a queue has had too few readings to show that the broker counts
				break
			}
		}
		if s.earlyBreaks || s.isSure() && s.killIn <= 0 {
			s.strike()
		}
	}
	s.diskFails, s.killIn = false, 0
	s.comeToRest()
}

func (s *story) comeToRest() {
	for step := 0; !s.isAtRest(); step++ {
		if s.work(); step > 100_000 {
			s.t.Fatal("it never came to rest")
		}
	}
}

// isAtRest wants all sent and confirmed, each topic in its queue, and no other subscription.
func (s *story) isAtRest() bool {
	r := s.reader
	return s.links != nil && !s.isDead && r.hasSaid && r.isTidy && r.Unaccepted() == 0 && slices.Equal(r.Plan.Routes, r.wanted) &&
		!slices.ContainsFunc(slices.Collect(maps.Values(s.broker.clients)), func(c *modelClient) bool { return len(c.copies) > 0 })
}

// judge counts the copies beyond the first, and those on wanted topics that are marked.
func (s *story) judge() (repeats, unmarkedRepeats, marked int) {
	came, cameUnmarked, latest := map[int]bool{}, map[int]bool{}, map[string]int{}
	for _, body := range s.post.Log {
		var u struct {
			Topic, Text string
			MayRepeat   bool `json:"may_repeat"`
		}
		if err := json.Unmarshal([]byte(body), &u); err != nil {
			s.t.Fatal(err)
		}
		number, _ := strconv.Atoi(u.Text)
		if came[number] {
			repeats++
		} else if number < latest[u.Topic] && s.owed[number] && (!s.failingDisk || !s.changes) {
			s.t.Errorf("on %s, %d came after %d", u.Topic, number, latest[u.Topic])
		}
		if came[number] = true; u.MayRepeat {
			if !s.unwanted[number] {
				marked++
			}
			continue
		} else if cameUnmarked[number] {
			unmarkedRepeats++
		}
		cameUnmarked[number], latest[u.Topic] = true, max(latest[u.Topic], number)
	}
	for number, isOwed := range s.owed {
		if isOwed && !came[number] {
			s.t.Errorf("reading %d, on %s, was lost", number, s.readings[number].topic)
		}
	}
	return repeats, unmarkedRepeats, marked
}

func TestNoReadingIsLostAndAnyRepeatIsMarked(t *testing.T) {
	for name, c := range map[string]struct {
		faults
		isExact, mayBeUnmarked bool
	}{
		"kills and restarts":                         {isExact: true},
		"files, kills and restarts":                  {faults: faults{files: true}, isExact: true},
		"files, and lost folders":                    {faults: faults{files: true, earlyBreaks: true, lostFolders: true}},
		"files, and a failing disk":                  {faults: faults{files: true, earlyBreaks: true, failingDisk: true}},
		"kills and restarts, below the overflow":     {faults: faults{keepsBacklog: true}, isExact: true},
		"rollbacks, below the overflow":              {faults: faults{keepsBacklog: true, earlyBreaks: true, rollbacks: true}},
		"changes of topics":                          {faults: faults{changes: true}, isExact: true},
		"breaks in a row":                            {faults: faults{changes: true, earlyBreaks: true}},
		"reused packet ids":                          {faults: faults{changes: true, earlyBreaks: true, reusedIDs: true}},
		"lost folders":                               {faults: faults{earlyBreaks: true, lostFolders: true}},
		"the broker goes back":                       {faults: faults{earlyBreaks: true, rollbacks: true}},
		"a failing disk":                             {faults: faults{earlyBreaks: true, failingDisk: true}},
		"a read-only disk, and reused packet ids":    {faults: faults{earlyBreaks: true, failingDisk: true, readOnlyDisk: true, reusedIDs: true}},
		"a read-only disk, and the broker goes back": {faults: faults{earlyBreaks: true, failingDisk: true, readOnlyDisk: true, rollbacks: true}, mayBeUnmarked: true},
		// A disk that takes nothing cannot keep the packet ids that would show the broker going back, nor the plan that keeps a topic in one queue.
		"all but a lost folder": {faults: faults{changes: true, earlyBreaks: true, rollbacks: true, failingDisk: true}, mayBeUnmarked: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var readings, repeats, marks int
			for seed := range longtest.Seeds(*seeds) {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					s := newStory(t, seed, c.faults)
					defer s.hangUp()
					s.play()
					repeated, unmarked, marked := s.judge()
					if c.isExact && repeated+marked > 0 || unmarked > 0 && !c.mayBeUnmarked {
						t.Errorf("%d came again, %d of them with no mark; %d were marked", repeated, unmarked, marked)
					}
					readings, repeats, marks = readings+len(s.post.Log)-repeated, repeats+repeated, marks+marked
				})
			}
			t.Logf("%d readings, %d repeats, %d marks", readings, repeats, marks)
		})
	}
}
