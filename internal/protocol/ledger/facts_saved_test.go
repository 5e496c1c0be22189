package ledger

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidecast/internal/base/book"
	"tidecast/internal/base/vfs"
	"tidecast/internal/testkit/longtest"
)

func failWrites(prefix string, err error) vfs.Fault {
	return func(op vfs.Op, name string) error {
		if op != vfs.OpRead && strings.HasPrefix(name, prefix) {
			return err
		}
		return nil
	}
}

// Nothing on a disk may depend on a fact that is not on that disk.
func TestATabletDeliversWhatItHadSavedWhicheverFileFailsAfterwards(t *testing.T) {
	const tablet = 3
	for seed := range uint64(longtest.Seeds(6)) {
		for _, file := range []string{"facts.", "facts", "ledger.", "log.", "0"} {
			t.Run(fmt.Sprint(file, seed), func(t *testing.T) {
				random, s := rand.New(rand.NewPCG(seed, 6)), newStory(t, chain)
				step := func() {
					if random.IntN(2) == 0 {
						s.crash(0)
						s.start(0)
					} else {
						_, _ = s.nodes[0].ledger.SetBook(s.now, someBook(random.Uint64()))
						s.nodes[0].step()
						s.run(3 * time.Second)
					}
					s.awaitState(0, StateAccepting)
					s.publishAt(0, 1+random.IntN(80))
				}
				for range 1 + random.IntN(2) {
					step()
				}
				s.run(3 * time.Second)
				saved := s.status(tablet).Delivered
				s.nodes[tablet].disk.SetFault(failWrites(file, syscall.ENOSPC))
				for range 1 + random.IntN(3) {
					step()
				}
				s.run(time.Duration(random.IntN(5000)) * time.Millisecond)
				s.powerLoss(tablet)
				s.nodes[tablet].disk.SetFault(nil)
				s.partition(tablet)
				s.start(tablet)
				if s.run(time.Second); saved == 0 || s.status(tablet).Delivered < saved {
					t.Errorf("it had saved %d updates\n%s", saved, s.mesh)
				}
			})
		}
	}
}

func TestATabletStoresAgainOnceItsFactsAreSaved(t *testing.T) {
	s := newStory(t, chain)
	s.nodes[3].disk.SetFault(failWrites("facts", syscall.ENOSPC))
	s.crash(0)
	s.start(0)
	s.awaitState(0, StateAccepting)
	s.publishAt(0, 20)
	s.run(5 * time.Second)
	s.nodes[3].disk.SetFault(nil)
	s.run(5 * time.Second)
	s.powerLoss(3)
	s.partition(3)
	if s.start(3); s.status(3).Delivered != 20 {
		t.Errorf("it has not saved all\n%s", s.mesh)
	}
}

// An earlier release could leave a folder so.
func TestALogThatIsAheadOfItsFactsGivesItsKnownTermsToANewPost(t *testing.T) {
	s := newStory(t, twoCamps, 5)
	s.publishAt(0, 5)
	s.run(time.Second)
	s.crash(4, 5)
	s.publishAt(0, 100)
	s.run(3 * time.Second)
	n, honest := s.nodes[3], s.owed
	facts := n.file("facts.state")
	s.owed = map[string]bool{}
	s.crash(0)
	s.start(0)
	s.awaitState(0, StateAccepting)
	s.publishAt(0, 5)
	s.run(3 * time.Second)
	s.crash(0, 1, 2, 3)
	n.overwrite("facts.state", facts)
	n.overwrite("ledger.state", nil)
	s.start(3, 4, 5)
	s.takeOver(5)
	s.owed = honest
	s.await("the updates of the known term", time.Minute, func() bool { s.run(time.Second); return s.lacking(5) == 0 })
}

func (n *node) file(name string) []byte {
	file, err := n.disk.Open(name, false)
	must(n.mesh.t, err)
	size, _ := file.Size()
	data := make([]byte, size)
	_, err = file.ReadAt(data, 0)
	must(n.mesh.t, err)
	return data
}

func (n *node) overwrite(name string, data []byte) {
	file, err := n.disk.Open(name, false)
	must(n.mesh.t, err)
	must(n.mesh.t, file.Truncate(0))
	_, err = file.WriteAt(data, 0)
	must(n.mesh.t, err)
	must(n.mesh.t, file.Sync())
}

func TestEveryStateFileOfARunningNodeIsMended(t *testing.T) {
	s := newStory(t, chain)
	s.revokeAt(0, 4)
	s.publishAt(0, 10)
	post := s.nodes[0]
	post.ledger.SaveIndex(s.now)
	s.run(time.Second)
	for _, name := range []string{"facts.state", "facts-copy.state", "ledger.state", "index.state"} {
		zeros := make([]byte, len(post.file(name)))
		post.overwrite(name, zeros)
		if s.run(filesGap + time.Second); string(post.file(name)) == string(zeros) {
			t.Errorf("%s stays damaged", name)
		}
	}
}

// someBook is a small one, and differs with the seed.
func someBook(seed uint64) []byte {
	var samples []book.Sample
	for i := range 50 {
		samples = append(samples, book.Sample{Text: fmt.Appendf(nil, "the gauge at weir %x reads %d", seed, i)})
	}
	stored, _ := book.Learn(samples)
	return stored
}
