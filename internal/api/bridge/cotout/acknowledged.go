package cotout

import (
	"context"
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
	"time"

	"tidecast"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/cot"
)

// mostEarlyReceipts are kept for orders that the picture has yet to read, as after a restart.
const mostEarlyReceipts = 1024

// receipts is what the crew is known to have read.
type receipts struct {
	// acknowledged has the places of the orders that the node says are so.
	acknowledged []tidecast.Cursor
	// justRead has the orders that are yet to be acknowledged, and earlyReceipts the ids of messages that a client has read before it was sent them.
	justRead      []tidecast.Cursor
	earlyReceipts []string
	// readElsewhere is the post's last message that has had such a receipt, or nil.
	readElsewhere *picture.Word
}

// noteAcknowledged asks this tablet's own node what its crew has read, here or in any other program.
func (c *courier) noteAcknowledged(ctx context.Context, s *screen) {
	if places, err := c.node.Acknowledgements(ctx); err == nil { // otherwise an order is served again, which is safe
		s.noteAcknowledged(places)
	}
	c.acknowledge(s)
}

func (c *courier) acknowledge(s *screen) {
	var read []tidecast.Cursor
	s.with(func() { read, s.justRead = s.justRead, nil })
	for _, order := range read {
		c.add(&errand{What: "Your acknowledgement of an order", Order: order})
	}
}

func (s *screen) noteAcknowledged(places []tidecast.Cursor) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Equal(places, s.acknowledged) {
		s.acknowledged = places
		s.markAllThatAreRead()
	}
}

func (s *screen) markAllThatAreRead() {
	urgent, _ := s.picture.Keys()
	for _, key := range urgent {
		if !key.IsMessage() {
			continue
		} else if m := s.picture.Look(key).For(picture.Anybody).Message; m != nil {
			s.markIfRead(m.Word)
		}
	}
}

func (s *screen) markIfRead(w *picture.Word) {
	if slices.Contains(s.earlyReceipts, w.ID) {
		if s.markRead(chatLine{id: w.ID, word: w}); w.Sender == "" && (s.readElsewhere == nil || s.readElsewhere.BeforeInState(w)) {
			s.readElsewhere = w
		}
	}
	// The node cannot say whether a second copy was read, or only the first.
	if w.Urgent && !w.Again && slices.Contains(s.acknowledged, w.Place()) {
		s.picture.Acknowledge(w.Key())
	}
}

func (s *screen) markRead(l chatLine) {
	if l.word == nil {
		s.picture.Acknowledge(picture.KeyOfMessage(l.id))
		return
	}
	unit := s.picture.Look(l.word.Key())
	if m := unit.For(picture.Anybody).Message; m != nil && m.Urgent && m.Footing != picture.Heard && !unit.Acknowledged {
		s.justRead = append(s.justRead, m.Cursor)
	}
	s.picture.Acknowledge(l.word.Key())
}

// noteRead takes a client's receipt for a private message, which is then not sent again. ATAK sends one for the last line of
// a conversation that the crew opens, and none for those above it, which may be out of sight. So it covers no order but its own.
func (s *screen) noteRead(client *watcher, id string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := slices.IndexFunc(client.unread, func(l chatLine) bool { return l.id == id })
	if last < 0 {
		s.earlyReceipts = append(s.earlyReceipts[max(len(s.earlyReceipts)+1-mostEarlyReceipts, 0):], id)
		s.markAllThatAreRead()
		return
	}
	from, below := client.unread[last].from, client.unread[last+1:]
	client.unread = append(slices.DeleteFunc(slices.Clone(client.unread[:last+1]), func(l chatLine) bool {
		isRead := l.id == id || l.from == from && !l.isOrder()
		if isRead {
			s.markRead(l)
		}
		return isRead
	}), below...)
	for _, l := range client.unread[:len(client.unread)-len(below)] {
		if l.from == from {
			s.askAbout(client, l)
		}
	}
}

// askForReceipts is for a receipt that names a line of an earlier connection, where nothing says which orders are above it.
func (s *screen) askForReceipts() {
	for client := range s.watchers {
		for _, l := range client.unread {
			if s.readElsewhere != nil && l.isOrder() && !client.asked[l.id] && l.word.BeforeInState(s.readElsewhere) {
				s.askAbout(client, l)
			}
		}
	}
}

// askAbout tells the crew, once, of an order that its receipts have passed over. It uses the room for everybody, so that the post's last order stays last in its own chat.
func (s *screen) askAbout(client *watcher, order chatLine) {
	unit := s.picture.Look(order.word.Key())
	if said := unit.For(picture.Anybody).Message; said.Stands() && !unit.Acknowledged && !client.asked[order.id] {
		client.asked[order.id] = true
		client.put(cot.Notice(order.id+"-ask", time.Now(), fmt.Sprintf("NOT acknowledged: %s. To acknowledge it, send ACK %s", s.quote(said.Word), order.code())))
	}
}

func (s *screen) quote(order *picture.Word) string {
	m, _ := s.messageOf(order)
	return fmt.Sprintf(`the order given at %s UTC, "%.*s"`, m.Time.UTC().Format("Jan 2 15:04"), quotedLetters, m.Text)
}

// code is what a crew types for an order. All have six digits and are multiples of 97, so no digit that is wrong, missing, doubled
// or swapped makes another's. It is not made from the order's number, which a branch can give to another.
func (l chatLine) code() string {
	const step, first, last = 97, 100_000/97 + 1, 999_999 / 97
	return fmt.Sprint(step * (first + crc32.ChecksumIEEE([]byte(l.id))%(last-first+1)))
}

var typedReceipt = regexp.MustCompile(`(?i)^\s*ACK\s*(\d+)[.!\s]*$`)

// takeTypedReceipt reports that a line of the crew's chat was only an answer to askAbout. It says which order it took that for.
func (s *screen) takeTypedReceipt(client *watcher, text string) bool {
	typed := typedReceipt.FindStringSubmatch(text)
	if typed == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	isMeant := func(l chatLine) bool { return l.isOrder() && l.code() == typed[1] }
	at := slices.IndexFunc(client.unread, isMeant)
	if at < 0 || slices.ContainsFunc(client.unread[at+1:], isMeant) {
		client.put(cot.Chat(time.Now(), fmt.Sprintf("NOT ACKNOWLEDGED: no one order that waits here has the code %.20s. Check it, or use the map.", typed[1])))
		return false
	}
	s.markRead(client.unread[at])
	client.put(cot.Chat(time.Now(), "You have acknowledged "+s.quote(client.unread[at].word)+"."))
	client.unread = slices.Delete(client.unread, at, at+1)
	return true
}
