package overhear

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/radio"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/guard"
	"tidecast/internal/protocol/schedule"
	"tidecast/internal/protocol/seal"
)

// member is all that an Air is given. Its port and address for another member are that one's number.
type member struct {
	*Air
	number  int
	outside bool // it is not on the room's channel
	links   map[int]*member
	epoch   uint64
	revoked [32]byte
	ranks   map[uint64]int
	spoken  []byte
	replays int
	marks   []string
}

func (m *member) Speak(_ radio.Addr, frame []byte) { m.spoken = slices.Clone(frame) }
func (*member) Send(radio.Addr, []byte)            {}
func (m *member) Epoch() uint64                    { return m.epoch }
func (*member) Missing(uint64) uint64              { return 0 }
func (*member) SignedMark() []byte                 { return nil }
func (m *member) RevokedSum() [32]byte             { return m.revoked }
func (m *member) Rank(block uint64) int            { return m.ranks[block] }
func (m *member) Lack(block uint64) int            { return packet.BlockSize - m.ranks[block] }
func (*member) Gaps(func(uint64) bool)             {}
func (*member) LeaveToAir(uint64, bool)            {}
func (*member) PeerRank(control.Port, uint64) int  { return 0 }
func (*member) Wary() bool                         { return false }
func (*member) Waiting(control.Port) int           { return 0 }

// shuns takes the last byte of the sum for the number of a revoked tablet.
func (m *member) shuns(other *site.Member) bool {
	return other.ID > 0 && other.ID == site.ID(m.revoked[31])
}

func (m *member) GroupOf(peer radio.Addr) int {
	if other := m.links[int(peer)]; m.outside || other != nil && other.outside {
		return 0
	}
	return 1
}

func (m *member) OverheardMark(_ time.Duration, mark []byte) { m.marks = append(m.marks, string(mark)) }

func (m *member) Overheard(_ time.Duration, symbol []byte, _ *site.Member) (block uint64, grew, ok bool) {
	block = uint64(len(symbol))
	grew = m.ranks[block] < packet.BlockSize
	m.ranks[block] = min(m.ranks[block]+1, packet.BlockSize)
	return block, grew, true
}

func (m *member) AppendSymbol(_ time.Duration, out []byte, block uint64, place int) ([]byte, bool) {
	if block == oldBlock {
		m.replays++
	}
	return append(out, make([]byte, block)...), place >= 0
}

func (m *member) Tell(port control.Port, _ uint64, message []byte, _ control.Urgency) {
	m.links[int(port)].Heard(0, control.Port(m.number), slices.Clone(message))
}

type room struct {
	members []*member
	now     time.Duration
}

// newRoom links everybody with everybody, on a channel that they find shared.
func newRoom(size int) *room { return roomOf(size, -1, func(int, int) bool { return true }) }

// roomOf links some pairs, each named in rising order.
func roomOf(size, outsider int, linked func(a, b int) bool) *room {
	r, names := &room{}, make([]string, size)
	for i := range names {
		names[i] = fmt.Sprint("tablet-", i)
	}
	identities, err := site.Generate(rand.NewChaCha8([32]byte{}), names)
	if err != nil {
		panic(err)
	}
	for i := range size {
		m := &member{number: i, outside: i == outsider, links: map[int]*member{}, epoch: 1, ranks: map[uint64]int{}}
		m.Air = New(Config{
			Radio: m, Blocks: m, Ledger: m, Outbox: m, View: &schedule.View{Links: make([]schedule.LinkView, size)},
			Random: rand.NewChaCha8([32]byte{byte(i)}), Cipher: new(seal.Config).Cipher,
			Identity: identities[i], Verify: ed25519.Verify, Shuns: m.shuns, Guard: guard.New(nil),
		})
		for _, other := range r.members {
			if !linked(other.number, i) {
				continue
			}
			m.links[other.number], other.links[i] = other, m
			m.Joined(0, control.Port(other.number), other.Identity.Member)
			other.Joined(0, control.Port(i), m.Identity.Member)
		}
		r.members = append(r.members, m)
	}
	r.settle()
	return r
}

func (r *room) settle() {
	for range 4 {
		r.now += time.Second
		for _, m := range r.members {
			m.Scan(make([]radio.Sighting, len(r.members)-1))
			for other := range r.members {
				if m.links[other] != nil {
					m.Place(r.now, control.Port(other), radio.Addr(other), true)
				}
			}
			m.Step(r.now)
		}
	}
}

// speaker returns a member's group, once all have its key.
func (r *room) speaker(number int) *group {
	g := r.members[number].groups[0]
	if g.usable(); g.keySpreadAt(r.now) > r.now {
		r.settle()
	}
	return g
}

// say returns a member's group frame with that text.
func (r *room) say(speaker int, text string) []byte {
	m, g := r.members[speaker], r.speaker(speaker)
	g.say(r.now, &g.speech, &frame{kind: markFrame, content: []byte(text)})
	return m.spoken
}

func (r *room) readers(speaker int, sealed []byte) (members []int) {
	for _, m := range r.members {
		m.marks = nil
		if m.Overhear(r.now, radio.Addr(speaker), slices.Clone(sealed)); len(m.marks) > 0 {
			members = append(members, m.number)
		}
	}
	return members
}

func TestAGroupFrameIsReadOnceByTheOthersOfItsEpoch(t *testing.T) {
	r := newRoom(5)
	r.members[4].epoch++
	sealed := r.say(0, "bridge 4 is out")
	if bytes.Contains(sealed, []byte("bridge")) {
		t.Error("it is not encrypted")
	}
	for i := range sealed {
		damaged := slices.Clone(sealed)
		if damaged[i] ^= 1; r.readers(0, damaged) != nil {
			t.Fatalf("it was read with byte %d changed", i)
		}
	}
	if first, again := r.readers(0, sealed), r.readers(0, sealed); !slices.Equal(first, []int{1, 2, 3}) || again != nil {
		t.Errorf("it was read by %v, and again by %v", first, again)
	}
}

func TestPartsOfAGroupThatAreLinkedOnlyFromOutsideHearEachOther(t *testing.T) {
	r := roomOf(5, 2, func(a, b int) bool { return b == a+1 })
	for revocations := range byte(2) {
		for _, m := range r.members {
			m.revoked[0] = revocations
		}
		for range r.members {
			r.settle()
		}
		if readers := r.readers(0, r.say(0, "news")); !slices.Equal(readers, []int{1, 3, 4}) {
			t.Errorf("after %d revocations the readers were %v", revocations, readers)
		}
	}
}

func TestARevokedMemberReadsNoNewFrameThoughItPlantedAKey(t *testing.T) {
	const thief = 4
	r, revoked := newRoom(5), [32]byte{31: thief}
	planted := r.members[thief].signAfter(r.now, keyOffer{Serial: 1 << 60, Revoked: revoked})
	r.settle()
	for _, m := range r.members[:thief] { // each learns in turn, while the rest still have links to the thief
		m.revoked = revoked
		m.Left(r.now, thief)
		delete(m.links, thief)
		delete(r.members[thief].links, m.number)
		for range 2 {
			if readers := r.readers(0, r.say(0, "secret")); slices.Contains(readers, thief) {
				t.Fatalf("once member %d knew, the readers were %v", m.number, readers)
			}
			r.settle()
		}
	}
	r.members[thief].revoked = revoked
	r.members[thief].keys = keyring{revoked: revoked, all: []*speakerKey{planted}}
	if r.members[1].keys.placeOf(planted.owner.SignKey) >= 0 {
		t.Error("the planted key was taken")
	}
	if readers := r.readers(0, r.say(0, "secret")); !slices.Equal(readers, []int{1, 2, 3}) {
		t.Errorf("at last the readers were %v", readers)
	}
}

func FuzzFramesAndMessagesSurviveTheWire(f *testing.F) {
	f.Add([]byte{byte(newsFrame) | flagMore, 3, 1, 'x'})
	f.Add([]byte{byte(wishFrame), 9, 1, 20, 64, 3, 7})
	f.Add([]byte{byte(pleaFrame), 9, 0x81, 1})
	f.Add(appendMessage(nil, hearing{Voice: 1, Highest: 2, Others: true}))
	f.Add(append(appendMessage(nil, keyOffer{Serial: 1}), make([]byte, 2*ed25519.SignatureSize)...))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if first, ok := parseFrame(raw); ok {
			if again, ok := parseFrame(first.appendTo(nil)); !ok || !reflect.DeepEqual(first, again) {
				t.Errorf("%+v became %+v", first, again)
			}
		}
		if m, tail := parseMessage(raw); m != nil {
			if again, _ := parseMessage(append(appendMessage(nil, m), tail...)); again != m {
				t.Errorf("%+v changed", m)
			}
		}
	})
}

// The input is frames and messages, parted by 0xfe, that one member sends to another who is speaking.
func FuzzASpeakerKeepsAPaceWhateverAMemberSays(f *testing.F) {
	f.Add([]byte{0, 1, 0, 'x', 0xfe, 0x80, 64, 255, 'x', 0xfe, 2, 255, 1, 0xfe, 4, 1, 7, 0xfe, 0, 0, 0, 0xfe, 3})
	f.Add([]byte{byte(wishFrame) | flagMore, 0, 0, 2, 64, 1, 0, 0xfe, byte(replayFrame), 'x', 0xfe, byte(markFrame), 9, 1})
	f.Add(bytes.Repeat(append(appendMessage(nil, timing{Train: 1, Came: 8}), 0xfe), 12))
	f.Add(slices.Concat(appendMessage(nil, hearing{Highest: 1, At: 1 << 31}), []byte{0xfe}, appendMessage(nil, hearing{Highest: 2, At: 1<<31 + 1, Came: 1 << 31})))
	f.Fuzz(func(t *testing.T, input []byte) {
		r := newRoom(4)
		speaker, liar := r.members[0], r.speaker(1)
		g := r.speaker(0)
		speaker.View.Post, g.trial.arrives, g.trial.pays = true, true, true
		g.startAfresh(r.now)
		for raw := range bytes.SplitSeq(input, []byte{0xfe}) {
			r.now += hearingGap
			speaker.ranks[1] = min(speaker.ranks[1]+1, packet.BlockSize)
			speaker.Gained(r.now, 1, speaker.ranks[1], len(r.members))
			if due := speaker.Step(r.now); due <= r.now || !(g.pace.goodput() > 0) {
				t.Fatalf("it is next due in %v, at a pace of %v", due-r.now, g.pace.goodput())
			}
			if said, ok := parseFrame(raw); ok {
				speaker.Overhear(r.now, 1, liar.seal(r.now, &liar.speech, &said))
			}
			parsed, _ := parseMessage(raw)
			if h, ok := parsed.(hearing); ok {
				h.Voice = g.speech.voice
				raw = appendMessage(nil, h)
			}
			speaker.Heard(r.now, 1, raw)
		}
	})
}
