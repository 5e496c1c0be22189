package overhear

import (
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"tidecast/internal/base/radio"
)

// mostVoices bounds the memory against replays.
const mostVoices = 4096

// voice is the nonce of one sender. Listeners seal with their speaker's key, so it is long, and drawn afresh in each life.
type voice struct {
	voice  uint64
	number uint32 // of its last frame
}

// recent is a voice's highest number, and a bit for that and each before it that has come.
type recent struct {
	highest uint32
	came    uint64
	key     int // the place in the ring of the one that it last used
}

type voices map[uint64]recent

// usable reports whether group frames may be sent and taken now.
func (g *group) usable() bool {
	if !g.started || g.Ledger.Epoch() == 0 || len(g.neighbours) == 0 || g.Blocks.Wary() {
		return false
	}
	g.dropRevokedKeys()
	for _, v := range [...]*voice{&g.speech, &g.asides} {
		if v.voice == 0 || v.number > math.MaxInt32 {
			*v = voice{voice: g.random.Uint64()>>8 | 1} // the first byte is copyMark
		}
	}
	return true
}

func (a *Air) cipherOf(k *speakerKey) cipher.AEAD {
	if epoch := a.Ledger.Epoch(); k.epoch != epoch {
		bound := binary.BigEndian.AppendUint64(slices.Concat([]byte("tidecast group frames\x00"), k.Secret[:]), epoch)
		k.cipher, k.epoch = a.Cipher(sha256.Sum256(bound)), epoch
	}
	return k.cipher
}

// keyFor lets a listener ask under its speaker's key, so that a crowd needs no key for each of its members.
func (g *group) keyFor(now time.Duration, f *frame) *speakerKey {
	if !f.asks() || len(g.keys.all) == 0 {
		return g.ownKey(now)
	}
	if at := g.keys.placeOf(g.lastSpeaker); at >= 0 && now-g.keys.all[at].takenAt < keyLife {
		return g.keys.all[at]
	}
	return g.keys.common()
}

func (g *group) seal(now time.Duration, from *voice, f *frame) []byte {
	from.number++
	nonce := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(slices.Grow(g.buffer[:0], radio.MaxFrame), from.voice), from.number)
	plain := f.appendTo(nonce)
	if f.needsSignature(g.Guard.MayBeUp(now)) {
		plain = g.sign(plain)
	}
	g.buffer = g.cipherOf(g.keyFor(now, f)).Seal(nonce, nonce, plain[nonceSize:], nil)
	return g.buffer
}

// unseal tries each key, beginning with the one that the frame's voice last used. The body lasts until the next call.
func (a *Air) unseal(sealed []byte) (body []byte, key int, ok bool) {
	if len(sealed) <= nonceSize {
		return nil, 0, false
	}
	first := a.keys.seen[binary.BigEndian.Uint64(sealed)].key
	for i := range a.keys.all {
		key = (first + i) % len(a.keys.all)
		a.opened = append(a.opened[:0], sealed[nonceSize:]...) // a wrong key wipes it
		if body, err := a.cipherOf(a.keys.all[key]).Open(a.opened[:0], sealed[:nonceSize], a.opened, nil); err == nil {
			return body, key, true
		}
	}
	return nil, 0, false
}

// open refuses a frame that has come before, that this node sent, or that may be a poser's.
func (g *group) open(now time.Duration, sealed []byte) (f frame, ok bool) {
	body, key, ok := g.unseal(sealed)
	if !ok {
		return f, false
	}
	from, owner := voice{binary.BigEndian.Uint64(sealed), binary.BigEndian.Uint32(sealed[8:])}, &g.keys.all[key].owner
	if slices.ContainsFunc(g.groups, func(g *group) bool { return from.voice == g.speech.voice || from.voice == g.asides.voice }) {
		return f, false
	}
	body, signed, ok := g.cutSignature(owner, sealed[:nonceSize], body)
	if !ok {
		g.Guard.Raise(now)
		return f, false
	}
	f, ok = parseFrame(body)
	if f.from, f.owner, f.signed = from, owner, signed; !ok || !signed && f.needsSignature(g.Guard.Up(now)) {
		return f, false
	}
	if ok = g.keys.seen.isNew(from, key); signed {
		hidden := !ok
		if ok = g.keys.seenSigned[key].isNew(from, key); ok && hidden { // somebody has been using its voice
			g.Guard.Raise(now)
		}
	}
	if !ok || f.asks() {
		return f, ok
	}
	if now < g.shunned[owner.ID].until {
		return f, false
	}
	if signed {
		g.lastSpeaker = owner.SignKey
	}
	return f, true
}

func (v *voices) isNew(from voice, key int) bool {
	last, known := (*v)[from.voice]
	if *v == nil || !known && len(*v) == mostVoices {
		*v = voices{}
	}
	if from.number > last.highest {
		last.highest, last.came = from.number, last.came<<(from.number-last.highest)
	}
	bit := uint64(1) << (last.highest - from.number)
	(*v)[from.voice] = recent{last.highest, last.came | bit, key}
	return bit&^last.came != 0
}
