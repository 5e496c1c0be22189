package keep

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
	"tidecast/internal/base/tagged"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
	"tidecast/internal/protocol/store"
	"tidecast/internal/protocol/wire"
)

const (
	// maxAnswers bounds the members that answer, who are the roomiest.
	maxAnswers = 64
	// mostHeard bounds the members that are remembered for an answer alone, since a thief can make those up.
	mostHeard = 16 * maxAnswers
	// leastGap is the least time between rounds.
	leastGap = 100 * time.Millisecond
	// refreshGap is the time after which a round is called only to see who is still there.
	refreshGap = 15 * time.Second
	// patience is how long a member may leave a round unanswered, beyond its turn, and still count.
	patience = 3 * time.Second
)

// Self is a node's own disk.
type Self struct {
	Epoch uint64
	// Room is how many segments it may keep, and Head the stream's newest.
	Room, Head uint32
	// Overfull is how many segments must go for its disk's sake, whatever its quota.
	Overfull int
	// Held is what it has synced.
	Held store.Spans
	// Present is all that it can read, and Doubtful what its disk has failed to read but may have whole.
	Present, Doubtful store.Spans
	// Post holds the term that Epoch names.
	Post site.ID
	// Posts has all that have held a term, but not the one for which the present post only stands in.
	Posts []site.ID
	// Observers may be slower than the stream for good.
	Observers []site.ID
	// DiskWait is how long its last deletion waited for the disk.
	DiskWait time.Duration
	// HasSpare says that the site has a spare, and so room for a second copy of everything, whether or not that answers.
	HasSpare bool
	// Branches is what it has promised to keep of the branches that it made as a post.
	Branches stretch.Set
}

// Node is what a Keeper needs of its node.
type Node interface {
	// Flood tells all neighbours, in place of anything earlier of that kind and subject.
	Flood(subject uint64, raw []byte)
	// Credential is that of a message.Proof, and Sign signs with the key that it stands for.
	Credential() []byte
	Sign(fields message.Fields, tail []byte) []byte
	// Trust checks a signed message that is in a member's name.
	Trust(id site.ID, credential, raw []byte) Trust
	// Prove reads the segment of packet n from the disk, and later says what it found whole.
	Prove(now time.Duration, n uint64, done func(now time.Duration, held store.Spans))
}

// answer is a member's latest word on what it holds.
type answer struct {
	message.Holding
	missed site.ID // if it Misses an OtherMember
	held   store.Spans
	dropAt time.Duration
	// keeps is one of its Branches. They take turns, since an answer has room for no more.
	keeps stretch.Set
}

const keepsTag tagged.Tag = 2

func keepsField(s stretch.Stretch) wire.Added {
	return wire.Added(tagged.AppendBytes(nil, keepsTag, stretch.Set{s}.Encode(stretch.Size)))
}

// compare puts the roomiest first.
func (a answer) compare(b answer) int {
	return cmp.Or(cmp.Compare(b.Room, a.Room), cmp.Compare(a.ID, b.ID))
}

// differs reports whether two answers would make different plans.
func (a answer) differs(b answer) bool {
	return a.Epoch != b.Epoch || a.Room != b.Room || a.Old != b.Old || a.Misses != b.Misses || a.missed != b.missed || !slices.Equal(a.held, b.held)
}

// after compares rounds, whose numbers may wrap. Round 0 is before all.
func after(a, b uint32) bool { return a != 0 && (b == 0 || int32(a-b) > 0) }

// Keeper is one node's part in the roll call, and what follows from it.
type Keeper struct {
	segment uint64 // packets
	node    Node
	self    Self // as last reviewed

	round   uint32
	roundAt time.Duration
	missed  bool     // a round passed that this node did not hear
	answers []answer // of the others, the roomiest first
	// own is what this node would answer now, and said what it last did.
	own, said answer
	saidAt    time.Duration
	// rooms has the members that this node has met or heard answer, and their room as last heard. It is Unlimited until then.
	rooms    map[site.ID]uint32
	returned []site.ID // see Returned

	shedder
	proofs
}

// New returns a keeper that has heard nothing, for segments of so many packets.
func New(me site.ID, segment uint64, node Node) *Keeper {
	return &Keeper{segment: segment, node: node, rooms: map[site.ID]uint32{}, own: answer{Holding: message.Holding{ID: me}}}
}

func (k *Keeper) hears(id site.ID) bool {
	return slices.ContainsFunc(k.answers, func(a answer) bool { return a.ID == id })
}

// KeptBy is what a member's answer says that it has of its own branches. It calls the first roll, if that has not been needed yet.
func (k *Keeper) KeptBy(now time.Duration, id site.ID) stretch.Set {
	if k.round == 0 {
		k.enter(now, 1)
	}
	if at := slices.IndexFunc(k.answers, func(a answer) bool { return a.ID == id }); at >= 0 {
		return k.answers[at].keeps
	}
	return nil
}

// Greeting is what a new neighbour is to be told, or nil. It has no answers: one that was kept is not recent.
func (k *Keeper) Greeting() []byte {
	if k.round == 0 {
		return nil
	}
	return message.Encode(message.Roll{Round: k.round}, nil)
}

// Hear takes a neighbour's message, and reports whether Review has something to do. An answer that
// is news goes to pass.
func (k *Keeper) Hear(now time.Duration, raw []byte, pass func(subject uint64)) bool {
	if roll, _, ok := message.Decode[message.Roll](raw); ok {
		return k.enter(now, roll.Round)
	}
	if message.KindOf(raw) != message.KindHolding {
		return k.hearOfProof(now, raw, pass)
	}
	heard, runs, ok := message.Decode[message.Holding](raw)
	at := slices.IndexFunc(k.answers, func(a answer) bool { return a.ID == heard.ID })
	if !ok || heard.Epoch != k.own.Epoch || heard.ID == k.own.ID || at >= 0 && !after(heard.Round, k.answers[at].Round) {
		return false
	}
	if heard.ID == k.self.Post {
		if runs, ok = unsigned(runs); !ok || k.node.Trust(heard.ID, nil, raw) == None {
			return false
		}
	}
	var missed site.ID
	if heard.Misses == message.OtherMember {
		if len(runs) < 4 {
			return false
		}
		missed, runs = site.ID(binary.BigEndian.Uint32(runs)), runs[4:]
	}
	k.enter(now, heard.Round)
	if _, met := k.rooms[heard.ID]; met || heard.Room >= heard.Old && len(k.rooms) < mostHeard {
		k.rooms[heard.ID] = heard.Room
	}
	if heard.ID != k.self.Post && k.isReplaced(heard.ID) {
		k.Returns(heard.ID)
	}
	heard.Room = usefulRoom(heard)
	a := answer{heard, missed, decodeRuns(runs, k.segment), control.Never, stretch.Decode(message.AddedTo(raw).Field(keepsTag).Bytes)}
	if heard.Round != k.round {
		a.dropAt = now + k.answerTime()
	}
	if at < 0 || a.differs(k.answers[at]) {
		k.plan = nil
	}
	if at >= 0 {
		k.answers = slices.Delete(k.answers, at, at+1)
	}
	if at, _ = slices.BinarySearchFunc(k.answers, a, answer.compare); at < maxAnswers {
		k.answers = slices.Insert(k.answers, at, a)[:min(len(k.answers)+1, maxAnswers)]
		pass(uint64(heard.ID))
	}
	return true
}

// enter starts a round, if it is a new one.
func (k *Keeper) enter(now time.Duration, round uint32) bool {
	if !after(round, k.round) {
		return false
	}
	k.missed, k.round, k.roundAt = round != k.round+1, round, now
	for i := range k.answers {
		k.answers[i].dropAt = min(k.answers[i].dropAt, now+k.answerTime())
	}
	k.node.Flood(0, k.Greeting())
	return true
}

// turn is the least time between a tablet's answers. Each crosses every link, so a large site waits longer.
func (k *Keeper) turn() time.Duration {
	return leastGap + time.Duration(len(k.answers)*len(k.answers))*10*time.Millisecond
}

// answerTime is how long a member has to answer a round.
func (k *Keeper) answerTime() time.Duration { return 2*k.turn() + patience }

// Review calls and answers the roll, and returns when to look again. A site in which no disk has come
// near to full says nothing.
func (k *Keeper) Review(now time.Duration, self Self, gone func(site.ID) bool) (due time.Duration) {
	if self.Epoch != k.self.Epoch {
		k.proofs, k.questions = proofs{}, nil
	}
	maps.DeleteFunc(k.rooms, func(id site.ID, _ uint32) bool { return gone(id) })
	k.Met(self.Post)
	k.Leads(self.Post)
	k.forgetProofs(now, gone)
	before := len(k.answers)
	k.answers = slices.DeleteFunc(k.answers, func(a answer) bool { return a.Epoch != self.Epoch || now >= a.dropAt || gone(a.ID) })
	if len(k.answers) != before {
		k.plan = nil
	}
	k.describe(self)
	if self.Epoch == 0 || k.round == 0 && (self.Head == 0 || k.own.Room > self.Head) {
		return control.Never
	}
	rank, _ := slices.BinarySearchFunc(k.answers, k.own, answer.compare)
	listed, gap := rank < maxAnswers, k.turn()
	if !k.missed && (!listed || k.said.Round != k.round || !k.own.differs(k.said)) {
		gap += refreshGap
	}
	if due = k.roundAt + gap; k.round == 0 || now >= due {
		k.enter(now, max(k.round+1, 1))
		due = now + k.turn()
	}
	if listed && k.said.Round != k.round {
		due = min(due, k.answer(now))
	}
	for _, a := range k.answers {
		due = min(due, a.dropAt)
	}
	return due
}

// usefulRoom is no more than would hold all, so that a plan stands for as long as it can.
func usefulRoom(h message.Holding) uint32 {
	if h.Room == Unlimited {
		return Unlimited
	}
	return min(h.Room, h.Old+Recent)
}

// oldRoom is how many old segments the node may keep.
func (s Self) oldRoom() uint32 {
	if s.Room == Unlimited {
		return Unlimited
	}
	return s.Room - Recent
}

// describe works out what the node would answer. It tells only of old segments, so that an answer stands for as long as it can.
func (k *Keeper) describe(self Self) {
	k.self = self
	own := answer{Holding: message.Holding{Epoch: self.Epoch, ID: k.own.ID, Room: self.oldRoom(), Old: max(self.Head+1, Recent) - Recent}}
	silent := k.silent(own.Old)
	if own.Room = usefulRoom(own.Holding); len(silent) > 0 {
		own.Misses = message.FormerPost
	}
	if tablets := slices.DeleteFunc(silent, k.isReplaced); len(tablets) > 0 {
		own.Misses, own.missed = message.OtherMember, slices.Min(tablets)
	}
	own.held = self.Held.Clip(store.Span{To: uint64(own.Old) * k.segment})
	if own.differs(k.own) {
		k.own, k.plan = own, nil
	}
}

// answer speaks once in a round, and returns when to look again. Tablets wait on the post's word, so it takes no turns.
func (k *Keeper) answer(now time.Duration) time.Duration {
	if at := k.saidAt + k.turn(); now < at && k.own.Room != Unlimited && k.said.Round != 0 {
		return at
	}
	k.said, k.saidAt = k.own, now
	k.said.Round = k.round
	holding, encode := k.said.Holding, message.Encode
	holding.Room = k.self.oldRoom()
	if k.own.ID == k.self.Post {
		encode = k.node.Sign
	}
	var tail []byte
	if holding.Misses == message.OtherMember {
		tail = binary.BigEndian.AppendUint32(nil, uint32(k.said.missed))
	}
	var fields message.Fields = holding
	if own := k.self.Branches; len(own) > 0 {
		fields = message.With(holding, keepsField(own[k.round%uint32(len(own))]))
	}
	k.node.Flood(uint64(k.own.ID), encode(fields, append(tail, encodeRuns(k.said.held, k.segment, runsRoom)...)))
	return now + k.turn()
}
