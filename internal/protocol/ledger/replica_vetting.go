package ledger

import (
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/fetch"
)

// Vetting checks the signatures of the packets that a View gives updates from. A disk's checksums find only accidents.
type Vetting struct {
	// Forged says that packets were left out since a signature failed. Unproven says that some were used
	// though nothing vouches for them, as when their signature went with a damaged one.
	Forged, Unproven bool

	l      *replica
	blocks map[blockAt]vettedBlock
}

type blockAt struct {
	term  TermID
	start uint64
}

// vettedBlock has a bit for each packet.
type vettedBlock struct {
	proven uint64
	forged bool
}

// Vetted is the same view, less the updates that are shown to be false. The Vetting has what it has found so far.
func (v View) Vetted() (View, *Vetting) {
	v.vetting = &Vetting{l: v.l, blocks: map[blockAt]vettedBlock{}}
	return v, v.vetting
}

// over is read, for a term's history, less the false packets. A nil Vetting leaves out none.
func (c *Vetting) over(term TermID, read packet.Source) packet.Source {
	if c == nil {
		return read
	}
	return func(n uint64) []byte {
		raw := read(n)
		if raw == nil {
			return nil
		}
		switch block := c.vet(blockAt{term, packet.BlockStart(n)}, read); {
		case block.proven>>(n%packet.BlockSize)&1 != 0:
		case block.forged:
			c.Forged, raw = true, nil
		default:
			c.Unproven = true
		}
		return raw
	}
}

func (c *Vetting) vet(at blockAt, read packet.Source) vettedBlock {
	vetted, known := c.blocks[at]
	if known {
		return vetted
	}
	var block fetch.Block
	for i := range block {
		block[i] = read(at.start + uint64(i))
	}
	good, verdict := c.l.verifyEach(at.term, at.term, at.start, &block)
	for i, raw := range good {
		if raw != nil {
			vetted.proven |= 1 << i
		}
	}
	vetted.forged = verdict == fetch.Forged
	c.blocks[at] = vetted
	return vetted
}
