package bridge

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/base/vfs"
	"tidecast/internal/testkit/bridgetest"
)

// shed is a simulated folder and a model post, for one bridge after another.
type shed struct {
	t    *testing.T
	disk *bridgetest.SimDisk
	post *bridgetest.ModelPost
	told string
}

func newShed(t *testing.T) *shed {
	return &shed{t: t, disk: bridgetest.NewSimDisk(1), post: bridgetest.NewModelPost(t)}
}

func (s *shed) start() *modelSender {
	o := (&Bridge{Disk: s.disk, Notice: func(text string) { s.told += text + "\n" }}).NewOutbox(EventsGroup)
	o.Adopt()
	return sending(o, s.post)
}

func (s *shed) stop(o *modelSender) {
	if err := o.Close(); err != nil {
		s.t.Fatal(err)
	}
}

func (s *shed) expect(want ...string) {
	s.t.Helper()
	if !slices.Equal(s.post.Log, want) {
		s.t.Fatalf("the post took %.200q, not %.200q; the bridge said: %s", s.post.Log, want, s.told)
	}
}

func (s *shed) edit(change func(data []byte)) {
	names, _ := s.disk.List()
	file, _ := s.disk.Open(names[0], false)
	data, _ := ReadAll(file)
	change(data)
	_, _ = file.WriteAt(data, 0)
}

func (o *Outbox) addAll(bodies ...string) {
	for _, body := range bodies {
		o.Add(&Message{Body: []byte(body)})
	}
}

func failing(op vfs.Op) vfs.Fault {
	return func(seen vfs.Op, _ string) error {
		if seen == op {
			return syscall.EIO
		}
		return nil
	}
}

func TestAnyFlippedBitInASpoolIsMended(t *testing.T) {
	s := newShed(t)
	first := s.start()
	first.addAll("lat 51.25", "second")
	first.Offer(0)
	_ = first.Save()
	first.Offer(0) // the post has it, and the bridge never hears so
	s.stop(first)
	saved, size := s.disk.Snapshot(), 1
	for bit := 0; bit < 8*size; bit += 11 {
		s.disk.Restore(saved)
		s.edit(func(data []byte) { data[bit/8], size = data[bit/8]^1<<(bit%8), len(data) })
		o := s.start()
		o.SendAll()
		s.expect("lat 51.25", "second")
		if s.stop(o); strings.Contains(s.told, "damaged") {
			t.Fatalf("bit %d: %s", bit, s.told)
		}
	}
}

func TestWorseDamageCostsOnlyTheMessagesThatItHits(t *testing.T) {
	s := newShed(t)
	first := s.start()
	first.addAll("first", "hit twice", "third")
	s.stop(first)
	s.edit(func(data []byte) { copy(data[bytes.Index(data, []byte("hit twice")):], "rot") })
	o := s.start()
	o.SendAll()
	s.stop(o)
	s.expect("first", "third")
	if names, _ := s.disk.List(); !strings.Contains(s.told, "damaged") || len(names) != 1 || !strings.HasSuffix(names[0], damagedSuffix) {
		t.Errorf("it left %v, and said: %s", names, s.told)
	}
}

func TestASpoolThatCannotBeReadForAWhileIsNotTakenForEmpty(t *testing.T) {
	s := newShed(t)
	first := s.start()
	first.addAll("saved")
	s.stop(first)
	s.disk.SetFault(failing(vfs.OpRead))
	o := s.start()
	o.SendAll()
	s.disk.SetFault(nil)
	o.Adopt()
	o.SendAll()
	s.expect("saved")
}

func TestASpoolIsTakenUpOnceItsBridgeHasGoneAndGoesFirst(t *testing.T) {
	s := newShed(t)
	old := s.start()
	old.addAll("older")
	_ = old.Save()
	o := s.start()
	if o.addAll("newer"); o.Unaccepted() != 1 {
		t.Fatal("a running bridge's spool was taken")
	}
	s.stop(old)
	o.Adopt()
	o.SendAll()
	s.expect("older", "newer")
}

func TestSpoolsOfAFormerSessionGoFirstWhateverItsName(t *testing.T) {
	s := newShed(t)
	old := s.start()
	old.groups = []string{"z"}
	old.addAll("older")
	s.stop(old)
	o := sending(old.NewOutbox("a", "z"), s.post)
	o.addAll("newer")
	o.Adopt()
	o.SendAll()
	s.expect("older", "newer")
}

func TestAnotherSitesSpoolIsLeftAlone(t *testing.T) {
	s := newShed(t)
	old := s.start()
	old.addAll("theirs")
	_, _ = old.Save(), old.Learn(Survey{Site: "another"})
	s.stop(old)
	s.start().SendAll()
	s.expect()
}

func TestABridgeOnAFullDiskSendsWhatIsSavedAndWhatIsNew(t *testing.T) {
	s := newShed(t)
	old := s.start()
	old.addAll("saved")
	s.stop(old)
	s.disk.SetCapacity(s.disk.Used())
	o := s.start()
	o.addAll(strings.Repeat("new", 5000))
	o.SendAll()
	if !strings.Contains(s.told, "cannot write") || len(o.current.changed) > 0 {
		t.Errorf("%d are remembered, and it said: %s", len(o.current.changed), s.told)
	}
	s.stop(o)
	s.disk.SetCapacity(0)
	s.start().SendAll()
	s.expect("saved", strings.Repeat("new", 5000))
}

func TestAfterAFailingDiskEqualMessagesAreNeitherLostNorRepeated(t *testing.T) {
	for _, op := range []vfs.Op{vfs.OpWrite, vfs.OpSync} {
		s := newShed(t)
		o := s.start()
		o.addAll("tip")
		o.Offer(0)
		_ = o.Save()
		s.disk.SetFault(failing(op))
		o.addAll("tip", "tip")
		o.SendAll()
		s.disk.SetFault(nil)
		clear(s.disk.Locked) // it is killed
		o = s.start()
		o.addAll("tip", "tip")
		o.SendAll()
		s.expect("tip", "tip", "tip", "tip", "tip")
	}
}

func TestWhatAFailedSaveDidWriteIsNotSentAgain(t *testing.T) {
	s := newShed(t)
	o := s.start()
	o.addAll("marker")
	s.disk.SetFault(vfs.FailNth(vfs.OpSync, 2, syscall.EIO)) // the folder's, after the file's
	if o.Save() == nil {
		t.Fatal("the save did not fail")
	}
	s.disk.SetFault(failing(vfs.OpWrite))
	o.SendAll()
	s.disk.SetFault(nil)
	_ = o.Save()
	clear(s.disk.Locked) // it is killed
	s.start().SendAll()
	s.expect("marker")
}

func TestABacklogIsLeftToTheDiskWhileThatHasRoom(t *testing.T) {
	s := newShed(t)
	o := s.start()
	o.spillFrom = 0
	var sent []string
	for n := range 20 {
		sent = append(sent, fmt.Sprintf("%60000d", n))
	}
	o.addAll(sent[:10]...)
	if _ = o.Save(); o.memory > 10*indexCost {
		t.Errorf("%d bytes are in memory", o.memory)
	}
	s.disk.SetCapacity(s.disk.Used() * 5 / 2)
	o.addAll(sent[10:]...)
	if _ = o.Save(); o.memory < 10*60000 {
		t.Error("it would fill the disk")
	}
	o.SendAll()
	s.expect(sent...)
}

func TestAMessageKeepsItsTimeOfArrival(t *testing.T) {
	s, m := newShed(t), &Message{Body: []byte("event")}
	old := s.start()
	old.Add(m)
	m.Arrived = m.Arrived.Add(time.Hour) // as if the clock is then put back
	s.stop(old)
	if found := s.start().queue.peek(time.Now(), 0); !found.Arrived.Equal(m.Arrived) {
		t.Errorf("it came at %v, not %v", m.Arrived, found.Arrived)
	}
}

func TestAReplacedPostsRefusalRenamesNothing(t *testing.T) {
	s := newShed(t)
	old := s.start()
	old.addAll("in doubt")
	old.Offer(0)
	_, _ = old.Save(), old.Learn(Survey{Status: tidecast.Status{Name: "spare", Term: 7}})
	s.stop(old)
	o := s.start()
	m := o.queue.lanes[0].offered[0]
	first := m.Offer
	if o.RenameRefused(0, tidecast.Status{Name: "post", Term: 1}); m.Offer != first {
		t.Error("an offer that the spare may have was renamed")
	}
	if o.RenameRefused(0, tidecast.Status{Name: "post", Term: 1, Revoked: []string{"spare"}}); m.Offer == first {
		t.Error("it waits for a spare that is revoked")
	}
}

func TestWhatThePostTookInAHoleHoldsNothingUp(t *testing.T) {
	s := newShed(t)
	o := s.start()
	o.addAll("in the hole", "next")
	stream := o.OpenStream(0)
	_ = o.Save()
	stream.PassOver(1)
	o.HangUp(0)
	if next := o.OpenStream(0); next.Publisher.Sent != 1 || string(<-next.Bodies) != "next" || !strings.Contains(s.told, "passed over") {
		t.Errorf("it goes on after %d, and said: %s", next.Publisher.Sent, s.told)
	}
}

func TestAnUnusableFolderIsNamed(t *testing.T) {
	b := &Bridge{StateDir: filepath.Join(t.TempDir(), "file")}
	if err := os.WriteFile(b.StateDir, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := b.OpenFolder(); err == nil || !strings.Contains(err.Error(), "--state") {
		t.Error(err)
	}
}

// A survey that began before the promotion can still name the old post.
func TestAReplacedPostsRefusalRenamesNothingThatALaterOneHasBegunToAccept(t *testing.T) {
	o := newShed(t).start()
	o.addAll("accepted", "in doubt")
	o.Offer(0)
	_ = o.Save()
	o.postName = "spare"
	o.report(0, tidecast.Attempt{Outcome: tidecast.Outcome{Verdict: tidecast.Accepted, Cursor: bridgetest.Place(7, 1)}})
	m := o.queue.lanes[0].offered[0]
	first := m.Offer
	if o.RenameRefused(0, tidecast.Status{Name: "post", Term: 1}); m.Offer != first {
		t.Error("an offer that the spare may have was renamed")
	}
}

// It would send an event again without its stamp, and take an MQTT bookmark for a reading.
func TestTheSixthReleaseLeavesASpoolOfThisOneAlone(t *testing.T) {
	const newestThatItReads = 2
	s := newShed(t)
	first := s.start()
	first.addAll("waiting")
	s.stop(first)
	if saved := s.start().spools[0].facts.Format; saved <= newestThatItReads {
		t.Errorf("it has format %d", saved)
	}
}
