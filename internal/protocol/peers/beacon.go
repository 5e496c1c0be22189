package peers

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/seal"
)

// A beacon is 32 bytes, little-endian:
//
//	version 1 | flags 1 | id 4 | root 4 | lag 2 | price 4 | want 4 | bid 4 | tag 8
//
// The length, version, id and tag are the same in every wire version, so that any two can name each other.
const (
	beaconVersion = seal.Version
	beaconBody    = 24
	beaconTag     = 8
	lagUnit       = 0.01 // seconds

	nobody = site.ID(math.MaxUint32)
)

const (
	flagOpen = 1 << iota
	flagRootAlive
)

// beacon is what a node shows to everyone in reach.
type beacon struct {
	id        site.ID
	root      site.ID // names its island
	rootAlive bool    // the root's beat is still arriving
	open      bool    // it would take a link without giving one up
	lag       float64 // seconds of stream that it lacks
	price     float64 // the worth of the link that it would give up
	bid       float64 // the most that it could gain from a new link, less its price; 0 if nothing
	want      site.ID // whom it asks to call, or nobody
}

// beaconKey tags beacons. It comes from keys that are in every member's folder and never on the air, so
// other sites and strangers cannot make a beacon. They can repeat one, so identity waits for the handshake.
type beaconKey [sha256.Size / 2]byte

func newBeaconKey(identity *site.Identity) beaconKey {
	sum := sha256.Sum256(slices.Concat([]byte("tidecast beacon"), identity.SiteKey, identity.PostKey))
	return beaconKey(sum[:])
}

// tag needs no HMAC, since the body's length is fixed and the hash is cut short. It takes one block.
func (k *beaconKey) tag(body []byte) uint64 {
	var input [len(k) + beaconBody]byte
	copy(input[copy(input[:], k[:]):], body)
	sum := sha256.Sum256(input[:])
	return binary.LittleEndian.Uint64(sum[:])
}

func flag(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

func (b *beacon) appendTo(out []byte, key *beaconKey) []byte {
	le := binary.LittleEndian
	flags := flag(b.open, flagOpen) | flag(b.rootAlive, flagRootAlive)
	out = append(out, beaconVersion, flags)
	out = le.AppendUint32(out, uint32(b.id))
	out = le.AppendUint32(out, uint32(b.root))
	out = le.AppendUint16(out, uint16(min(b.lag/lagUnit, math.MaxUint16)))
	out = le.AppendUint32(out, math.Float32bits(float32(b.price)))
	out = le.AppendUint32(out, uint32(b.want))
	out = le.AppendUint32(out, math.Float32bits(float32(b.bid)))
	return le.AppendUint64(out, key.tag(out[len(out)-beaconBody:]))
}

func parseBeacon(in []byte, key *beaconKey) (beacon, bool) {
	le := binary.LittleEndian
	if len(in) != beaconBody+beaconTag || in[0] != beaconVersion || le.Uint64(in[beaconBody:]) != key.tag(in[:beaconBody]) {
		return beacon{}, false
	}
	b := beacon{
		open:      in[1]&flagOpen != 0,
		rootAlive: in[1]&flagRootAlive != 0,
		id:        site.ID(le.Uint32(in[2:])),
		root:      site.ID(le.Uint32(in[6:])),
		lag:       float64(le.Uint16(in[10:])) * lagUnit,
		price:     float64(math.Float32frombits(le.Uint32(in[12:]))),
		want:      site.ID(le.Uint32(in[16:])),
		bid:       float64(math.Float32frombits(le.Uint32(in[20:]))),
	}
	return b, b.id != nobody && b.price >= 0 && b.bid >= 0
}
