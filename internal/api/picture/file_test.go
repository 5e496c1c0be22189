package picture

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/bbolt"

	"tidecast"
	"tidecast/internal/host/clock"
	"tidecast/internal/testkit/longtest"
)

func (s *screen) marker(n int, geometry string) tidecast.Update {
	u := s.next("", fmt.Sprint("markers/", n), fmt.Sprintf(`{"type":"Feature","id":"%d","geometry":%s}`, n, geometry))
	binary.BigEndian.PutUint64(u.Name[:], s.seq)
	return u
}

const somewhere = `{"type":"Point","coordinates":[5,51]}`

func (s *screen) markers(count int) (stream []tidecast.Update) {
	for n := range count {
		stream = append(stream, s.marker(n, somewhere))
		s.Live(Read(stream[n]))
	}
	s.save()
	return stream
}

func TestAfterAnyDamageThePictureIsRightOrIsReadAgain(t *testing.T) {
	t.Parallel()
	s := onDisk(t)
	stream := s.markers(100)
	want, rebuilt := s.lookAtAll(), 0
	s.Close()
	sound, _ := os.ReadFile(s.path)
	for seed := range longtest.Seeds[uint64](200) {
		r, data := rand.New(rand.NewPCG(seed, 0)), append([]byte{}, sound...)
		switch page := r.IntN(len(data)/4096) * 4096; r.IntN(4) {
		case 0:
			data[page+r.IntN(4096)] ^= 1 << r.IntN(8)
		case 1:
			clear(data[page+512*r.IntN(8):][:512])
		case 2:
			copy(data[page:][:4096], data[r.IntN(len(data)/4096)*4096:])
		default:
			data = data[:page]
		}
		if err := os.WriteFile(s.path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		s.told = nil
		s.reopen()
		place, _ := s.Progress()
		for _, u := range stream[place.Seq:] {
			s.Live(Read(u))
		}
		if s.save(); !maps.Equal(s.lookAtAll(), want) {
			t.Fatalf("with seed %d it read on from %d, and has another picture. It said %q", seed, place.Seq, s.told)
		}
		rebuilt += len(s.told)
		s.Close()
	}
	if rebuilt == 0 {
		t.Error("no damage was ever found")
	}
}

func TestDamageThatIsFoundLaterHasTheStreamReadAgain(t *testing.T) {
	s := onDisk(t)
	stream := s.markers(100)
	want := s.lookAtAll()
	err := s.store.file.db.Update(func(tx *bbolt.Tx) error {
		key, _ := tx.Bucket(smallBucket).Cursor().Last()
		return tx.Bucket(smallBucket).Put(key, []byte("rotten"))
	})
	s.keys()
	if _, all := s.Changes(); err != nil || !all || len(s.told) != 1 {
		t.Fatalf("it said %q: %v", s.told, err)
	}
	for _, u := range stream {
		s.Fill(Read(u))
	}
	s.save()
	if s.reopen(); !maps.Equal(s.lookAtAll(), want) {
		t.Error("it has another picture")
	}
}

func TestAFileThatEndedTheLastProgramIsNotOpenedAgain(t *testing.T) {
	s := onDisk(t)
	s.markers(1)
	if err := os.WriteFile(s.path+openingSuffix, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if s.reopen(); len(s.told) != 1 || len(s.keys()) > 0 {
		t.Errorf("it said %q, and has %q", s.told, s.keys())
	}
}

func TestANewerFileIsRefusedAndLeftAlone(t *testing.T) {
	s := onDisk(t)
	s.markers(1)
	content, _ := json.Marshal(summary{Format: fileFormat + 1})
	err := s.store.file.db.Update(func(tx *bbolt.Tx) error { return tx.Bucket(smallBucket).Put(summaryKey, withSum(summaryKey, content)) })
	s.Close()
	for range 2 {
		if _, refusal := Open(s.path, nil); err != nil || !errors.Is(refusal, ErrNewer) {
			t.Fatal(err, refusal)
		}
	}
}

func TestWithNoDiskItSaysWhatItLeavesOutAndReadsThatLater(t *testing.T) {
	s, folder := newScreen(t), filepath.Join(t.TempDir(), "missing")
	s.Picture, _ = Open(filepath.Join(folder, "picture"), nil)
	defer s.Close()
	s.store.mostBytes = 20_000
	var stream []tidecast.Update
	for n := range 100 {
		stream = append(stream, s.marker(n, somewhere))
	}
	for _, u := range append(stream, s.hear("T", alarm, "help")) {
		s.Live(Read(u))
	}
	if _, tally := s.Progress(); s.Trouble() == nil || int(tally.LeftOut)+len(s.keys()) != 101 || tally.LeftOut == 0 || len(s.Look(KeyOfUID("T")).Alerts()) != 1 {
		t.Fatalf("it has %d keys, has left out %d, and says %v", len(s.keys()), tally.LeftOut, s.Trouble())
	}
	if err := os.Mkdir(folder, 0o700); err != nil {
		t.Fatal(err)
	}
	s.save()
	for _, u := range stream {
		s.Fill(Read(u))
		s.save()
	}
	if _, tally := s.Progress(); tally.LeftOut > 0 || len(s.keys()) != 101 {
		t.Errorf("with a disk it has %d keys, and has left out %d", len(s.keys()), tally.LeftOut)
	}
}

func TestSavesKeepToTheirPace(t *testing.T) {
	s := onDisk(t)
	s.store.cacheBytes = cacheBytes
	for n := range 1000 {
		s.Live(Read(s.marker(n, somewhere)))
	}
	wait, err := s.Save()
	if info, _ := os.Stat(s.path); err != nil || wait.Seconds()*saveRate < float64(info.Size())/4 {
		t.Errorf("after writing a file of %d bytes it waits %v: %v", info.Size(), wait, err)
	}
}

// The screens used to forget past 100,000 uids, 150,000 removals and 40,000 acknowledgements.
func TestNothingIsForgottenAtTwiceTheOldBounds(t *testing.T) {
	longtest.Only(t)
	const things, removals, orders = 200_000, 300_000, 80_000
	s := onDisk(t)
	s.store.cacheBytes = cacheBytes
	order := func(n int) tidecast.Update {
		u := s.next("", "", "go")
		u.Urgent = true
		binary.BigEndian.PutUint64(u.Name[8:], uint64(n))
		return u
	}
	first, firstOrder := s.marker(things, somewhere), order(0)
	s.Acknowledge(KeyOfMessage(MessageUID(firstOrder)))
	for n := range things + removals {
		u := s.marker(n, map[bool]string{true: somewhere, false: "null"}[n < things])
		if u.Subject = ""; n < orders {
			next := order(n + 1)
			s.Live(Read(next))
			s.Acknowledge(KeyOfMessage(MessageUID(next)))
		}
		if s.Live(Read(u)); n%1000 == 0 {
			s.Changes()
		}
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	s.save()
	s.reopen()
	s.store.cacheBytes = cacheBytes
	s.read(first, firstOrder)
	standing := 0
	for _, key := range s.keys() {
		if u := s.Look(key); u.For(Anybody).Thing.Stands() || key.IsMessage() && !u.Acknowledged {
			standing++
		}
	}
	info, _ := os.Stat(s.path)
	if t.Logf("%d MB of memory, and %d MB of disk", memory.HeapAlloc>>20, info.Size()>>20); standing != things || memory.HeapAlloc > 2*cacheBytes {
		t.Errorf("%d stand", standing)
	}
}

func BenchmarkAPositionIsReadAndShown(b *testing.B) {
	s := newScreen(b)
	for n := 0; b.Loop(); n++ {
		s.Live(Read(s.hear(fmt.Sprint(n%6000), position, "")))
		keys, _ := s.Changes()
		s.Look(keys[0]).For(Anybody)
	}
}

func TestThePostsTimeGoesOnWhileTheProgramIsStopped(t *testing.T) {
	saved := summary{Saved: clock.ThisMoment()}
	if saved.Saved.Boot == "" {
		t.Skip("this system does not say when it started")
	}
	saved.Clock.Reached = time.Unix(1e9, 0)
	saved.Saved.Uptime -= time.Hour
	for boot, want := range map[string]time.Duration{saved.Saved.Boot: time.Hour, "an earlier one": 0} {
		s := onDisk(t)
		saved.Saved.Boot = boot
		_, err := s.store.file.write(nil, saved)
		s.reopen()
		if now, _ := s.Now(); err != nil || now.Reached.Sub(saved.Clock.Reached).Truncate(time.Hour) != want {
			t.Errorf("it has reached %v, and should have counted %v: %v", now.Reached, want, err)
		}
	}
}

// bbolt follows a page's heading in a goroutine of its own, where nothing can be caught.
func TestNoBitOfAPagesHeadingEndsTheProgram(t *testing.T) {
	longtest.Middling(t)
	t.Parallel()
	s := onDisk(t)
	stream := s.markers(10)
	want := s.lookAtAll()
	s.Close()
	sound, _ := os.ReadFile(s.path)
	for page := 2 * 4096; page < len(sound); page += 4096 {
		for at := page; at < page+20 && sound[page] != 0; at++ {
			data := append([]byte{}, sound...)
			data[at] ^= 1 << (at % 7)
			if err := os.WriteFile(s.path, data, 0o600); err != nil {
				t.Fatal(err)
			}
			s.reopen()
			place, _ := s.Progress()
			for _, u := range stream[place.Seq:] {
				s.Live(Read(u))
			}
			if s.save(); !maps.Equal(s.lookAtAll(), want) {
				t.Fatalf("a bit of byte %d gave another picture", at)
			}
			s.Close()
		}
	}
}

func TestALockThatOutlastsItsProgramIsNoDamage(t *testing.T) {
	t.Parallel()
	s := onDisk(t)
	s.markers(1)
	s.Close()
	dying, err := bbolt.Open(s.path, 0o600, nil)
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(100*time.Millisecond, func() { _ = dying.Close() })
	if s.reopen(); len(s.told) > 0 || len(s.keys()) == 0 {
		t.Errorf("it said %q, and has %q", s.told, s.keys())
	}
}

func TestWithNoDiskNoCrewCanCrowdOthersOutOfThePicture(t *testing.T) {
	for _, isUrgent := range []bool{false, true} {
		s := newScreen(t)
		s.store.mostBytes = 1 << 20
		say := func(sender, uid, remarks string, isUrgent bool) {
			u := s.next(sender, "", s.event(uid, "a-f-G", remarks))
			u.Urgent = isUrgent
			s.Live(Read(u))
		}
		say("", "shelter", "open", false)
		for n := range 100 {
			say("Boat 1", fmt.Sprint(n), strings.Repeat("x", 30_000), isUrgent)
		}
		before := s.keys()
		if _, tally := s.Progress(); !slices.Contains(before, KeyOfUID("shelter")) || !isUrgent && (len(before)+int(tally.LeftOut) != 101 || s.store.bytes > 1<<20+100_000) {
			t.Errorf("the picture has %d bytes and %d keys, and has left out %d", s.store.bytes, len(before), tally.LeftOut)
		}
		say("", "second shelter", "open", false)
		if say("Boat 2", "tree", "fallen", false); len(s.keys()) != len(before)+2 {
			t.Errorf("of the two that came after the flood it has %d", len(s.keys())-len(before))
		}
	}
}

// In virtual time the wait for a lock is over at once, so this fails if another test's new process can hold one for an instant.
func TestAPictureOpensWhileProcessesAreStarted(t *testing.T) {
	path := filepath.Join(t.TempDir(), "picture")
	ctx, stop := context.WithCancel(t.Context())
	var starter sync.WaitGroup
	defer starter.Wait()
	defer stop()
	starter.Go(func() {
		for ctx.Err() == nil {
			_ = exec.CommandContext(ctx, path+"-no-such-program").Run() // the process is made before that is found out
		}
	})
	synctest.Test(t, func(t *testing.T) {
		for range 200 {
			f, err := openFile(path)
			if err != nil {
				t.Fatal(err)
			}
			_ = f.close()
		}
	})
}
