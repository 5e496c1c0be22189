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
	// keyWait is how long a new link has to bring the group's key, before this node would draw another.
	// It has longKeyWait while frames come that this node cannot read, since a new key would interrupt their speaker.
	keyWait, longKeyWait = 500 * time.Millisecond, 5 * time.Second
	// keySpread is how long a new key is given to reach the crowd.
	keySpread = 300 * time.Millisecond
	// mostVoices bounds the memory against replays.
	mostVoices = 4096
)

// groupKey is the secret of one group. It is drawn by, and passes only between, members that know of the same revocations.
// So a revoked member never gets one that was drawn after its revocation, whatever it offered before. Of two, the lower wins.
type groupKey struct {
	keyOffer
	held      bool
	changedAt time.Duration
	told      [control.MaxPorts]bool

	epoch  uint64
	cipher cipher.AEAD // for the secret in that epoch, or nil
	// Symbols and marks are numbered apart from the rest, so that a gap in them is a loss.
	speech, asides voice
	seen           map[uint64]recent // by voice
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

func (g *group) drawKey(now time.Duration) {
	var secret [32]byte
	_, _ = g.Random.Read(secret[:]) // it never fails
	g.takeKey(now, secret)
}

func (g *group) takeKey(now time.Duration, secret [32]byte) {
	k := &g.key
	k.keyOffer = keyOffer{Serial: k.Serial, Revoked: g.Ledger.RevokedSum(), Secret: secret}
	k.held, k.changedAt, k.told, k.cipher = true, now, [control.MaxPorts]bool{}, nil
}

func (g *group) followRevocations(now time.Duration) {
	if g.key.held && g.key.Revoked != g.Ledger.RevokedSum() {
		g.drawKey(now)
	}
}

// tradeKeys also starts the group off: it has no key, and so no group frames, until some node finds its channel shared.
func (g *group) tradeKeys(now time.Duration, n *neighbour, shared bool) {
	g.followRevocations(now)
	k, theirs := &g.key, &n.offered
	if theirs.Serial > 0 && (!k.held || bytes.Compare(theirs.Secret[:], k.Secret[:]) < 0) && theirs.Revoked == g.Ledger.RevokedSum() {
		g.takeKey(now, theirs.Secret)
		k.told[n.port] = true
	}
	if !k.held && shared && g.crowd >= leastCrowd && now-n.joinedAt > keyWait && (now-g.unreadAt > keyWait || now-n.joinedAt > longKeyWait) {
		g.drawKey(now)
	}
	if k.held && !k.told[n.port] {
		k.told[n.port], k.Serial = true, uint64(now-n.joinedAt)+1
		g.tell(n, k.keyOffer, control.Now)
	}
}

// usable reports whether group frames may be sent and taken now, and readies the cipher for that.
func (g *group) usable(now time.Duration) bool {
	k, epoch := &g.key, g.Ledger.Epoch()
	if !k.held || epoch == 0 || len(g.neighbours) == 0 || g.distrusts(now) {
		return false
	}
	if g.followRevocations(now); k.cipher == nil || k.epoch != epoch {
		bound := binary.BigEndian.AppendUint64(slices.Concat([]byte("tidecast group frames\x00"), k.Secret[:]), epoch)
		k.cipher, k.epoch, k.seen = g.Cipher(sha256.Sum256(bound)), epoch, map[uint64]recent{}
	}
	for _, v := range [...]*voice{&k.speech, &k.asides} {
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
func (k *groupKey) open(sealed []byte) (f frame, ok bool) {
	if len(sealed) <= nonceSize+k.cipher.Overhead() {
		return f, false
	}
	body, err := k.cipher.Open(sealed[nonceSize:nonceSize], sealed[:nonceSize], sealed[nonceSize:], nil)
	if err != nil {
		return f, false
	}
	f, ok = parseFrame(body)
	f.from = voice{binary.BigEndian.Uint64(sealed), binary.BigEndian.Uint32(sealed[8:])}
	return f, ok && f.from.voice != k.speech.voice && f.from.voice != k.asides.voice && k.isNew(f.from)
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
