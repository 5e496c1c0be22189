package sim

import (
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/lab/record"
	"tidecast/internal/protocol/store"
)

// The checker asks whether a copy of an update was left in a reader's reach. So at the end the simulator reads the
// disks, and records what each holds, beside what faults have taken from it and what it has shed.

// holdings has the numbers of some updates, by the term that gave them.
type holdings map[packet.Term]store.Spans

func (h holdings) add(term packet.Term, updates store.Span) {
	if spans := h[term]; updates.From < updates.To {
		spans.Add(updates)
		h[term] = spans
	}
}

func (s *Sim) surveyDisks() {
	for _, h := range s.hosts {
		// The checker counts on a sound disk for all that its node delivered, so most need no reading.
		inDoubt := s.options.Scrutiny || h.reader.cursor.Seq < s.publisher.lastAccepted.Seq || len(h.disk.destroyed)+len(h.disk.shed) > 0
		if h.running() && inDoubt {
			h.survey()
		}
	}
}

func (h *host) survey() {
	report := func(fate record.Fate, copies holdings) {
		for term, spans := range copies {
			for _, span := range spans {
				h.sim.recorder.Copy(record.Copy{Node: h.number, Term: record.Term(term), First: span.From, Last: span.To - 1, Fate: fate})
			}
		}
	}
	whole, broken := h.readable()
	if h.disk.readFault != nil || h.disk.openFault != nil {
		report(record.Destroyed, whole)
	} else {
		report(record.Held, whole)
	}
	report(record.Broken, broken)
	report(record.Destroyed, h.disk.destroyed)
	report(record.Shed, h.rightlyShed())
}

// rightlyShed leaves out the updates whose last copy a fault has taken, unless a node has warned of too few copies.
func (h *host) rightlyShed() holdings {
	if h.sim.warned {
		return h.disk.shed
	}
	shed := holdings{}
	for term, spans := range h.disk.shed {
		shed[term] = spans.Without(h.sim.taken)
	}
	return shed
}

// readable sorts the updates that end on the node's disk by whether it has every block that they need, whole and signed.
func (h *host) readable() (whole, broken holdings) {
	defer h.disk.suspendFaults()()
	whole, broken = holdings{}, holdings{}
	main := h.logIn(h.disk.files)
	for prefix, packets := range h.packets() {
		if first := packets[0].n; prefix != "" { // a branch shares what came before its fork with the log
			for first > 0 && first > packet.BlockStart(packets[0].n-packets[0].back) && main.Read(first-1, nil) != nil {
				first--
			}
			packets[0].unbrokenFrom = first
		}
		for i := 1; i < len(packets); i++ {
			if packets[i].n == packets[i-1].n+1 {
				packets[i].unbrokenFrom = packets[i-1].unbrokenFrom
			}
		}
		signed, holed := false, false
		for i := len(packets) - 1; i >= 0; i-- {
			p := packets[i]
			beforeHole := i+1 < len(packets) && packets[i+1].n > p.n+1
			signed, holed = p.signed || signed && !beforeHole, (holed || beforeHole) && (p.n+1)%packet.BlockSize != 0
			if signed && !holed && p.unbrokenFrom <= packet.BlockStart(p.n-p.back) {
				whole.add(p.term, p.ends)
			} else {
				broken.add(p.term, p.ends)
			}
		}
	}
	return whole, broken
}

// storedPacket is what the simulator needs to know of a packet on a disk.
type storedPacket struct {
	copyOf
	ends         store.Span // the numbers of the updates that end in it
	back         uint64
	signed       bool
	unbrokenFrom uint64 // the disk has every packet from there to this one
}

// packets lists in order those of the node's log and of each stranded branch, by the prefix of their files.
// Given any firsts, it reads only the segments that begin there.
func (h *host) packets(firsts ...uint64) map[string][]storedPacket {
	defer h.disk.suspendFaults()()
	found := map[string][]storedPacket{}
	names, _ := h.disk.files.List() // that never fails
	for _, name := range names {
		prefix, first, isSegment := segmentOf(name)
		if !isSegment || firsts != nil && !slices.Contains(firsts, first) {
			continue
		}
		log := h.logIn(vfs.Prefixed(h.disk.files, prefix))
		for n, size := first, h.disk.sizeOf(name); store.SlotOffset(n-first, h.sim.maxPacket()) < size; n++ {
			if p, err := packet.Parse(log.Read(n, nil)); err == nil {
				found[prefix] = append(found[prefix], storedPacket{copyOf{p.Term, n}, store.Span{From: p.Before + 1, To: p.Through() + 1}, p.Back, p.Signed, n})
			}
		}
	}
	return found
}

func (d *disk) sizeOf(name string) (size int64) {
	if file, err := d.files.Open(name, false); err == nil {
		size, _ = file.Size() // a file that cannot say holds nothing
		_ = file.Close()
	}
	return size
}
