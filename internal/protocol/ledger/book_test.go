package ledger

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tidecast/internal/base/book"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/testkit/longtest"
)

func TestOnlyABusyPostWhoseUpdatesShrinkALittleSaysThatABookMayHelp(t *testing.T) {
	noise := make([]byte, 300)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for name, c := range map[string]struct {
		body []byte
		want bool
	}{"hexadecimal": {fmt.Appendf(nil, "%x", noise), true}, "noise": {noise, false}, "repeats": {bytes.Repeat([]byte("level "), 100), false}} {
		m := compressing(t, 1, triangle, packet.Capacity)
		post, accepted := m.nodes[0].ledger, 0
		for i := range uint64(100) {
			m.after(time.Duration(i)*hop, func() {
				post.Offer(m.now, Offer{Publisher: PublisherID{1}, Counter: i + 1, Body: c.body, Streamed: true, Done: func(time.Duration, Outcome) { accepted++ }})
				m.nodes[0].step()
			})
		}
		m.await("the feed's end", time.Minute, func() bool { return accepted == 100 })
		if post.BookMayHelp(50) != c.want || post.BookMayHelp(1) || m.nodes[1].ledger.BookMayHelp(50) {
			t.Errorf("after %s it says %v", name, post.BookMayHelp(50))
		}
	}
}

// An optional act never stops a post that is accepting.
func TestSettingABookCostsAWorkingPostAMomentAtMost(t *testing.T) {
	longtest.Only(t)
	for name, fault := range map[string]func(*unattended){
		"none":                      func(*unattended) {},
		"a member is lost":          func(u *unattended) { u.crash(3) },
		"two are lost with a spare": func(u *unattended) { u.crash(3, 4, 9) },
		"two fall silent with a spare": func(u *unattended) {
			u.unheard = func(to int, _ message.Kind) bool { return to == 3 || to == 4 || to == 9 }
		},
	} {
		for _, delay := range []time.Duration{0, 700 * time.Millisecond, 2 * time.Second, 6 * time.Second} {
			pause := func(setsBook bool) time.Duration {
				u := newUnattended(t, 1, 9)
				u.work(5 * time.Second)
				fault(u)
				if u.work(delay); setsBook {
					_, _ = u.nodes[0].ledger.SetBook(u.now, someBook(1)) // it may refuse
					u.nodes[0].step()
				}
				longest := u.longestPause(12 * time.Second)
				if setsBook && name == "none" && u.nodes[0].ledger.Book() == (book.Name{}) {
					t.Error("a sound site keeps its book")
				}
				return longest
			}
			if with, without := pause(true), pause(false); with > without+2*time.Second {
				t.Errorf("%s, and %v later it pauses for %v and not %v", name, delay, with, without)
			}
		}
	}
}

func TestAPostThatIsFetchingOldHistoryKeepsItsBook(t *testing.T) {
	s := newStory(t, triangle)
	s.publishAt(0, 200)
	s.run(3 * time.Second)
	post := s.nodes[0].ledger
	post.log.Withdraw(s.now, 0, packet.BlockSize)
	s.nodes[0].step()
	if _, err := post.SetBook(s.now, someBook(1)); err == nil || post.IsChangingBook() {
		t.Error("it would wait for that in its poll")
	}
}

func TestAPostAsksForAnotherBookOnlyOnceItsUpdatesHaveChanged(t *testing.T) {
	m := compressing(t, 1, triangle, packet.Capacity)
	post, random, offered, accepted := m.nodes[0].ledger, rand.NewChaCha8([32]byte{}), uint64(0), uint64(0)
	m.await("leave to set a book", time.Minute, func() bool { _, err := post.SetBook(m.now, someBook(1)); return err == nil })
	m.await("the book", time.Minute, func() bool { return !post.IsChangingBook() && post.Book().String() != "" })
	m.run(5 * time.Second)
	advisesAfter := func(isNoisy bool) bool {
		for i := range 200 {
			body, noise := bytes.Repeat([]byte("level "), 100), make([]byte, 300)
			if _, _ = random.Read(noise); isNoisy {
				body = fmt.Appendf(nil, "%x", noise)
			}
			offered++
			offer := Offer{Publisher: PublisherID{1}, Counter: offered, Body: body, Streamed: true, Done: func(time.Duration, Outcome) { accepted++ }}
			m.after(time.Duration(i)*hop, func() { post.Offer(m.now, offer); m.nodes[0].step() })
		}
		m.await("the feed's end", time.Minute, func() bool { return accepted == offered })
		return post.BookMayHelp(50)
	}
	if got := fmt.Sprint(advisesAfter(true), advisesAfter(false), advisesAfter(true)); got != "false false true" {
		t.Errorf("it advises %s", got)
	}
}
