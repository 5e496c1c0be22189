package overhear

import (
	"bytes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/radio"
)

const (
	// keyWait is how long a new link has to bring the key, before this node would draw another.
	// It has longKeyWait while frames come that this node cannot read, since a new key would interrupt their speaker.
	keyWait, longKeyWait = 500 * time.Millisecond, 5 * time.Second
	// keySpread is how long a new key is given to reach the crowd.
	keySpread = 300 * time.Millisecond
	// mostVoices bounds the memory against replays.
	mostVoices = 4096
)

// groupKey is the secret for group frames. It is drawn by, and passes only between, members that know of the same revocations.
// So a revoked member never gets one that was drawn after its revocation, whatever it offered before. Of two, the lower wins.
//
// It passes over every link, and serves all groups. The links within a group need not join it up, and parts with keys of their own
// would each say the whole stream.
type groupKey struct {
	revoked, secret [32]byte
	held            bool
	changedAt       time.Duration

	epoch  uint64
	cipher cipher.AEAD       // for the secret in that epoch, or nil
	seen   map[uint64]recent // by voice
}

// voice is the nonce of one sender. All share the key, so it is long, and drawn afresh in each life.
type voice struct {
	voice  uint64
	number uint32 // of its last frame
}

// recent is a voice's highest number, and a bit for that and each before it that has come.
type recent struct {
	highest uint32
	came    uint64
}

func (a *Air) drawKey(now time.Duration) {
	var secret [32]byte
	_, _ = a.Random.Read(secret[:]) // it never fails
	a.takeKey(now, secret)
}

func (a *Air) takeKey(now time.Duration, secret [32]byte) {
	a.key = groupKey{revoked: a.Ledger.RevokedSum(), secret: secret, held: true, changedAt: now}
}

// renewKey drops a key that a revoked member may know. Only a node that has a use for one draws another.
func (a *Air) renewKey(now time.Duration) {
	if a.key.held && a.key.revoked != a.Ledger.RevokedSum() {
		a.key = groupKey{}
	}
	if !a.key.held && slices.ContainsFunc(a.groups, func(g *group) bool { return g.started }) {
		a.drawKey(now)
	}
}

// tradeKeys also starts a group off: it has no group frames until some node finds its channel shared.
func (a *Air) tradeKeys(now time.Duration, n *neighbour, shared bool) {
	a.renewKey(now)
	k, g, theirs := &a.key, n.group, n.offered
	if theirs.Serial > 0 && (!k.held || bytes.Compare(theirs.Secret[:], k.secret[:]) < 0) && theirs.Revoked == a.Ledger.RevokedSum() {
		a.takeKey(now, theirs.Secret)
		n.told = theirs
	}
	if g != nil && !g.started {
		waited := now-n.joinedAt > keyWait && (k.held || now-g.unreadAt > keyWait || now-n.joinedAt > longKeyWait)
		g.started = k.held && theirs.Started || shared && g.crowd >= leastCrowd && waited
		a.renewKey(now)
	}
	if mine := (keyOffer{n.told.Serial, k.revoked, k.secret, g != nil && g.started}); k.held && mine != n.told {
		n.told, n.told.Serial = mine, uint64(now-n.joinedAt)+1
		a.tell(n, n.told, control.Now)
	}
}

// usable reports whether group frames may be sent and taken now, and readies the cipher for that.
func (g *group) usable(now time.Duration) bool {
	k, epoch := &g.key, g.Ledger.Epoch()
	if !g.started || epoch == 0 || len(g.neighbours) == 0 || g.distrusts(now) {
		return false
	}
	if g.renewKey(now); k.cipher == nil || k.epoch != epoch {
		bound := binary.BigEndian.AppendUint64(slices.Concat([]byte("tidecast group frames\x00"), k.secret[:]), epoch)
		k.cipher, k.epoch, k.seen = g.Cipher(sha256.Sum256(bound)), epoch, map[uint64]recent{}
	}
	for _, v := range [...]*voice{&g.speech, &g.asides} {
		if v.voice == 0 || v.number > math.MaxInt32 {
			*v = voice{voice: g.random.Uint64()>>8 | 1} // the first byte is copyMark
		}
	}
	return true
}

func (k *groupKey) seal(buffer []byte, from *voice, f *frame) []byte {
	from.number++
	nonce := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(slices.Grow(buffer[:0], radio.MaxFrame), from.voice), from.number)
	return k.cipher.Seal(nonce, nonce, f.appendTo(nonce)[nonceSize:], nil)
}

// open works in place. It refuses a frame that has come before, or that this node sent.
func (a *Air) open(sealed []byte) (f frame, ok bool) {
	k := &a.key
	if len(sealed) <= nonceSize+k.cipher.Overhead() {
		return f, false
	}
	body, err := k.cipher.Open(sealed[nonceSize:nonceSize], sealed[:nonceSize], sealed[nonceSize:], nil)
	if err != nil {
		return f, false
	}
	f, ok = parseFrame(body)
	f.from = voice{binary.BigEndian.Uint64(sealed), binary.BigEndian.Uint32(sealed[8:])}
	own := slices.ContainsFunc(a.groups, func(g *group) bool { return f.from.voice == g.speech.voice || f.from.voice == g.asides.voice })
	return f, ok && !own && k.isNew(f.from)
}

func (k *groupKey) isNew(from voice) bool {
	r, known := k.seen[from.voice]
	if !known && len(k.seen) == mostVoices {
		clear(k.seen)
	}
	if from.number > r.highest {
		r = recent{from.number, r.came << (from.number - r.highest)}
	}
	bit := uint64(1) << (r.highest - from.number)
	k.seen[from.voice] = recent{r.highest, r.came | bit}
	return bit&^r.came != 0
}
