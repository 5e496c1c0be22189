// Package overhear sends the stream to a crowd in group frames, which all its nodes hear at once.
//
// The air of a group is one more link under back-pressure. Its backlog for a block is what a node has gained from outside
// the group, and the air has yet to carry. So nobody is elected: whoever has news speaks, and the links serve what is left.
// docs/design/overhearing.md has the reasons.
//
//	key.go      each speaker's key spreads over the links
//	sealing.go  which key seals a frame, and opens it
//	signing.go  who made a frame, and whose are shunned
//	frame.go    group frames, and the messages on links
//	tally.go    how much of each block the air has carried
//	speaker.go  what to say next, and when to leave it to another
//	pace.go     how fast, from the delays that linked listeners report
//	trial.go    whether group frames arrive, and cost less than copies
//	listener.go when to rely on the air, and asking for what was missed
//	wish.go     asking for blocks that the air has passed by
//	replay.go   saying those again, with the air that the stream leaves
//	witness.go  what a listener reports to a speaker that it is linked with
package overhear

import (
	"cmp"
	"crypto/cipher"
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/radio"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/guard"
	"tidecast/internal/protocol/schedule"
)

// Blocks is a scheduler that can use the air.
type Blocks interface {
	// Overheard takes a symbol that nobody vouches for. The signer may be nil. It is not ok if this node is not receiving that block.
	Overheard(now time.Duration, symbol []byte, signer *site.Member) (block uint64, grew, ok bool)
	// AppendSymbol appends the packet in that place if it can, and otherwise a mixture of all that is held, if anything is.
	AppendSymbol(now time.Duration, out []byte, block uint64, place int) (symbol []byte, plain bool)
	// Rank is how many symbols of a block this node could send, and Lack how many more it could use.
	Rank(block uint64) int
	Lack(block uint64) int
	// PeerRank is what a neighbour is known to hold.
	PeerRank(port control.Port, block uint64) int
	// Wary reports that there has lately been a forgery.
	Wary() bool
}

// Ledger is the node's copy of the stream.
type Ledger interface {
	Epoch() uint64
	Missing(from uint64) uint64
	// Gaps yields the blocks before Missing(0) that the node wants. LeaveToAir says from which on they are not to be fetched.
	Gaps(yield func(block uint64) bool)
	LeaveToAir(block uint64, leaving bool)
	// SignedMark is the post's newest mark, and OverheardMark takes one that may be false.
	SignedMark() []byte
	OverheardMark(now time.Duration, mark []byte)
	// RevokedSum is equal at two nodes only if they know of the same revoked members.
	RevokedSum() [32]byte
}

// Radio is one that has group frames.
type Radio interface {
	radio.Speaker
	Send(peer radio.Addr, frame []byte)
}

// Config is what the Air is given.
type Config struct {
	Radio  Radio
	Blocks Blocks
	Ledger Ledger
	View   *schedule.View
	Outbox control.Outbox
	Random *rand.ChaCha8
	Cipher func(key [32]byte) cipher.AEAD

	Identity *site.Identity
	Verify   site.Verifier           // not nil
	Shuns    func(*site.Member) bool // reports that it is revoked
	Guard    *guard.Guard
}

// neighbour is one joined link.
type neighbour struct {
	port               control.Port
	id                 site.ID
	addr               radio.Addr
	joinedAt, heardAt  time.Duration
	group              *group              // or nil
	offered            []*speakerKey       // and not yet checked
	told               map[int]*speakerKey // those that it has, by their places in the ring
	started, toldStart bool                // it has sent a start, and has been sent one
	witness            witness             // of its speech
	path               path                // of this node's speech to it
}

// group is the nodes that one group frame can reach.
type group struct {
	*Air
	number      int
	neighbours  []*neighbour
	crowd       int  // the others in reach
	started     bool // some node has found its channel shared
	lastSpeaker ed25519.PublicKey
	tallies     tallies
	speaker     speaker
	pace        pace
	trial       trial
	listener    listener
	wishes      wishes
	wisher      wisher
	replayer    replayer
	// Symbols and marks are numbered apart from the rest, so that a gap in them is a loss.
	speech, asides voice
}

// Air is a node's part in all its groups. It is a control.Party, which does nothing until a link is placed in a group.
type Air struct {
	Config
	random         *rand.Rand
	ports          [control.MaxPorts]*neighbour
	groups         []*group
	keys           keyring
	shunned        map[site.ID]shunning
	inReach        int
	source         *group // of the symbol that Blocks is taking in
	buffer, opened []byte
}

// New returns an Air with no groups.
func New(config Config) *Air {
	return &Air{Config: config, random: rand.New(config.Random), shunned: map[site.ID]shunning{}}
}

// Joined implements control.Party.
func (a *Air) Joined(now time.Duration, port control.Port, peer site.Member) {
	a.ports[port] = &neighbour{port: port, id: peer.ID, joinedAt: now, told: map[int]*speakerKey{}}
}

// Left implements control.Party.
func (a *Air) Left(_ time.Duration, port control.Port) {
	a.ports[port].leaveGroup()
	a.ports[port] = nil
}

func (n *neighbour) leaveGroup() {
	if g := n.group; g != nil {
		g.View.Links[n.port].Overhears = false
		g.neighbours, n.group = slices.DeleteFunc(g.neighbours, func(other *neighbour) bool { return other == n }), nil
	}
}

// Deadline implements control.Party. The work is in Step, which must follow the scheduler's.
func (*Air) Deadline() time.Duration { return control.Never }

// Wake implements control.Party.
func (*Air) Wake(time.Duration) {}

func (a *Air) group(number int) *group {
	for _, g := range a.groups {
		if g.number == number {
			return g
		}
	}
	return nil
}

// Place is called often for each joined link, and says whether its frames wait behind others'. The caller has just made sure
// that the peer is not revoked: keys pass to and from it only here.
func (a *Air) Place(now time.Duration, port control.Port, peer radio.Addr, shared bool) {
	n := a.ports[port]
	a.putInGroup(n, peer)
	a.tradeKeys(now, n)
	if g := n.group; g != nil {
		g.started = g.started || n.started || shared && g.crowd >= leastCrowd && now-n.joinedAt > startWait
		if g.started && !n.toldStart {
			n.toldStart = true
			a.tell(n, start{}, control.Now)
		}
	}
}

// startWait is how long a new link has to bring the keys that are in use, before it may start a group off.
const startWait = 500 * time.Millisecond

func (a *Air) putInGroup(n *neighbour, peer radio.Addr) {
	number := a.Radio.GroupOf(peer)
	if number == 0 {
		n.leaveGroup()
		return
	}
	g := a.group(number)
	if g == nil {
		g = &group{Air: a, number: number}
		a.groups = append(a.groups, g)
	}
	if n.group != g {
		n.leaveGroup()
		n.group, n.addr, g.neighbours = g, peer, append(g.neighbours, n)
	}
}

// Alive says when a link last brought a frame.
func (a *Air) Alive(port control.Port, at time.Duration) { a.ports[port].heardAt = at }

// Scan counts the crowd of each group.
func (a *Air) Scan(inReach []radio.Sighting) {
	a.inReach = len(inReach)
	for _, g := range a.groups {
		g.crowd = 0
		for _, seen := range inReach {
			if a.Radio.GroupOf(seen.Peer) == g.number {
				g.crowd++
			}
		}
	}
}

// Enclosed reports that this node overhears the stream, and has nobody in reach outside that group. No other link would bring it more.
func (a *Air) Enclosed() bool {
	return slices.ContainsFunc(a.groups, func(g *group) bool { return g.listener.relies && g.crowd == a.inReach })
}

// amongOthers reports many peers in reach outside the group. Those bring history by their own links, and give the group many speakers.
func (g *group) amongOthers() bool {
	const manyOutside = 12
	return g.inReach-g.crowd >= manyOutside
}

// Heard implements control.Party.
func (a *Air) Heard(now time.Duration, port control.Port, message []byte) {
	n := a.ports[port]
	parsed, _ := parseMessage(message)
	switch m := parsed.(type) {
	case keyOffer:
		n.noteOffer(m, message)
	case start:
		n.started = true
	case hearing:
		if g := n.group; g != nil && m.Voice == g.speech.voice {
			g.heardOfSpeech(now, n, m)
		}
	case timing:
		if g := n.group; g != nil {
			g.trial.heardOfTrain(m)
		}
	}
}

// Overhear takes a group frame, or a frame on a link for which IsCopy holds. It reports whether that had a symbol, and whether it helped.
func (a *Air) Overhear(now time.Duration, from radio.Addr, sealed []byte) (symbol, grew bool) {
	g := a.group(a.Radio.GroupOf(from))
	if g == nil || !g.usable() {
		return false, false
	}
	f, ok := g.open(now, sealed)
	if !ok {
		return false, false
	}
	for _, n := range g.neighbours {
		if n.id == f.owner.ID {
			g.witness(now, n, &f)
		} else if f.kind == newsFrame {
			n.witness.othersAt = now
		}
	}
	if f.from.voice == g.wisher.heard.voice {
		g.wisher.heard = f.from
	}
	if !f.asks() {
		g.replayer.silentFrom = now
	}
	switch f.kind {
	case newsFrame, spareFrame:
		g.pace.hearOther(now)
		return true, g.hearSymbol(now, &f)
	case replayFrame:
		g.pace.hearOther(now)
		return true, g.hearReplay(now, &f)
	case wishFrame:
		g.hearWish(now, &f)
	case pleaFrame:
		if t := g.tallies.find(f.block); t != nil {
			g.leavePleaTo(now, t, f.spares)
		}
		g.answerPlea(now, f.block, f.level, f.spares)
	case markFrame:
		a.Ledger.OverheardMark(now, f.content)
		g.speaker.heardMark(now, f.content)
		g.hearFrontier(now, f.block)
		g.wisher.hearPromise(now, &f)
	case farewellFrame:
		g.listener.credit, g.listener.relies = 0, false
	case probeFrame:
		g.replayer.probedAt = now
	}
	return false, false
}

// Gained says that a block's rank has grown, by a port or, if that is no port, from the air or the store.
func (a *Air) Gained(now time.Duration, block uint64, rank, from int) {
	if len(a.groups) == 0 {
		return
	}
	source, byLink := a.source, from < len(a.View.Links)
	if byLink {
		source = a.ports[from].group
	}
	// A link is placed soon after it joins. Until then, nobody knows which side of the group it is on.
	news := a.View.Post || source != nil || byLink && now-a.ports[from].joinedAt > placedWithin
	for _, g := range a.groups {
		if g == source && byLink {
			g.listener.gainedByLink(now)
		} else if g != source && news && g.started && (!a.View.CatchingUp || g.leadsFromBehind(now)) {
			g.learnt(now, block, rank)
		}
	}
}

// placedWithin is the longest between two calls of Place under a stream.
const placedWithin = 200 * time.Millisecond

// Step sends what is due, brings the view's links up to date, and returns when it is next due.
func (a *Air) Step(now time.Duration) time.Duration {
	if len(a.groups) == 0 {
		return control.Never
	}
	due, gapsFrom := control.Never, uint64(noBlock)
	for _, g := range a.groups {
		if !g.started {
			continue
		}
		if g.usable() {
			due = min(due, g.listen(now), g.volunteer(now), g.try(now), g.speak(now))
			gapsFrom = min(gapsFrom, g.listener.replaysFrom)
		} else {
			g.listener.credit, g.listener.relies, g.tallies = 0, false, nil
		}
		for _, n := range g.neighbours {
			link := &a.View.Links[n.port]
			link.Overhears, link.AirFrom = g.listener.relies, g.listener.airFrom
			due = min(due, g.testify(now, n))
		}
	}
	a.Ledger.LeaveToAir(gapsFrom, gapsFrom != noBlock)
	return due
}

// Reset says that the scheduler has dropped its unfinished blocks.
func (a *Air) Reset() {
	for _, g := range a.groups {
		g.tallies, g.listener.airedTo, g.listener.newest = nil, 0, 0
		g.replayer.left = 0
	}
}

// Voice is the air of a group, as a link of the node that speaks there.
type Voice struct {
	Goodput  float64 // packets a second that it can bring the crowd, less what would clear its queue
	Pressure schedule.Pressure
	Links    int // that it stands in for
}

// VoiceOn is the voice that reaches a neighbour, if this node has lately spoken there.
func (a *Air) VoiceOn(now time.Duration, port control.Port) (voice Voice, speaking bool) {
	g := a.ports[port].group
	if g == nil || !g.trial.passed(now) || !g.speaker.hasFloor(now) || !g.listener.relies {
		return voice, false
	}
	voice = Voice{Goodput: g.pace.jointGoodput(now, g.trial.groupRate()), Links: len(g.neighbours)}
	if voice.Pressure.Queue = float64(g.backlog(now)) / voice.Goodput; voice.Pressure.Queue > standingQueue {
		voice.Pressure.Shortfall = max(1-voice.Goodput/max(a.View.Pace, 1), 0)
	}
	voice.Goodput /= 1 + min(max(voice.Pressure.Queue-2*standingQueue, 0)/clearTime, 0.5)
	return voice, true
}

// say sends a group frame. The radio finds the group by a peer, which had better not be dead.
func (g *group) say(now time.Duration, from *voice, f *frame) {
	liveliest := slices.MaxFunc(g.neighbours, func(a, b *neighbour) int { return cmp.Compare(a.heardAt, b.heardAt) })
	g.Radio.Speak(liveliest.addr, g.seal(now, from, f))
}
