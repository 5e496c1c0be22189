package uplink

import (
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
)

const (
	// generationKey sets its message apart from the relay's and the wards'.
	generationKey = 1 << 62
	// markPatience is how long a new mark has to come, which orders a rank for nothing.
	markPatience = 500 * time.Millisecond
	// generationSaveGap spares the disk in a partition where many report.
	generationSaveGap = 2 * time.Second
)

// generations makes the ranks' generation a clock of the whole mesh, wherever marks have stopped. So a report ranks
// above any other from which a chain of messages leads to it, whatever has become of its sender's disk.
type generations struct {
	// told is the highest that has been passed on.
	told uint32
	// untold has the highest parts of the ranks that this node has signed, kept or relayed.
	untold                  packet.Tick
	tellAt, saveAt, savedAt time.Duration
}

func (g *generations) due() time.Duration { return min(g.tellAt, g.saveAt) }

// note leaves out statements, or two senders that follow the clock would raise each other for ever.
func (g *generations) note(rank packet.Rank) {
	t := rank.Level()
	if t.Generation <= g.told || rank.IsStatement() {
		return
	}
	if t.Compare(g.untold) > 0 {
		g.untold.Heard = t.Heard
	}
	if g.untold.Generation = max(g.untold.Generation, t.Generation); g.tellAt == control.Never {
		g.tellAt = 0 // the next Wake knows the time
	}
}

func (u *Uplink) tendGenerations(now time.Duration) {
	g := &u.custody.generations
	if g.tellAt == 0 {
		g.tellAt = now + markPatience
	} else if g.tellAt <= now {
		u.tellUntold(now)
	}
	if g.saveAt <= now && u.custody.unread != nil {
		g.saveAt = now + rereadGap
	} else if g.saveAt <= now {
		g.saveAt, g.savedAt, u.custody.ranks.unsaved = control.Never, now, true
		u.custody.saveRuns()
	}
}

func (u *Uplink) tellUntold(now time.Duration) {
	g := &u.custody.generations
	if g.tellAt = control.Never; g.untold.Generation > g.told && g.untold.Compare(packet.Tick{Heard: u.config.Stream.LastMark()}) > 0 {
		u.spreadGeneration(now, g.untold.Generation)
	}
}

// spreadGeneration needs no signature: a false one can only make a later report rank higher.
func (u *Uplink) spreadGeneration(now time.Duration, generation uint32) {
	g := &u.custody.generations
	if generation = min(generation, lastGeneration); generation <= g.told {
		return
	}
	g.told, g.saveAt = generation, max(now, g.savedAt+generationSaveGap)
	u.custody.ranks.raise(packet.Tick{Generation: generation + 1})
	for port := range u.relay.links {
		u.tellGeneration(control.Port(port))
	}
}

func (u *Uplink) tellGeneration(port control.Port) {
	if told := u.custody.generations.told; told > 0 && u.relay.links[port] != nil {
		u.config.Outbox.Tell(port, generationKey, append([]byte{kindGeneration}, encode(told)...), control.Soon)
	}
}
