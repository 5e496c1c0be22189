package sim

import (
	"slices"
	"strings"

	"tidecast/internal/base/packet"
	"tidecast/internal/lab/record"
	"tidecast/internal/protocol/files"
)

// No publisher says when a crew's report awaits acceptance. So where crews send any, every log is searched throughout,
// and a report is looked for until three disks have had it, a post's among them. The pieces of files count as reports here.

// reportCopies has the disks on which each report has been found, by its publisher.
type reportCopies map[packet.Publisher]foundOn

type foundOn struct {
	disks []int
	post  bool
}

type reportFind struct {
	publisher packet.Publisher
	atPost    bool
}

func (c *reportCopies) collect(h *host) {
	for _, find := range h.witness.reports {
		if *c == nil {
			*c = reportCopies{}
		}
		on := (*c)[find.publisher]
		if on.post = on.post || find.atPost; !slices.Contains(on.disks, h.number) {
			on.disks = append(on.disks, h.number)
		}
		(*c)[find.publisher] = on
	}
	h.witness.reports = h.witness.reports[:0]
}

// examineReport records an update that ends in packet n, if it is such a report.
func (w *witness) examineReport(h *host, n uint64, p packet.Packet, end packet.Piece) {
	on := h.sim.evidence.reports[end.Publisher]
	isSettled := on.post && len(on.disks) >= 3
	if end.Counter != 1 || isSettled && (!h.numbers() || end.Bulk) {
		return
	}
	whole, _, ok := w.bodies.Update(w.synced, n, p, end)
	label, body, err := whole.CutLabel()
	if ok && h.numbers() && label.IsTry() && label.Subject != "" {
		w.tries = append(w.tries, loggedTry{end.Publisher, record.Hash(body), p.Term, n})
		h.markChanged()
	}
	switch {
	case !ok || err != nil || isSettled:
		return
	case whole.Bulk || strings.HasPrefix(label.Subject, files.Prefix):
		h.sim.recorder.File(record.File{At: h.now, Node: h.number, Step: record.FileSynced, Hash: record.Hash(body)})
		if !whole.Bulk {
			return // another post may take other bytes under this publisher, so the search goes on
		}
	case label.Sender == "":
		return
	default:
		h.sim.recorder.Report(record.Report{At: h.now, Node: h.number, Step: record.ReportSynced, Hash: record.Hash(body)})
	}
	w.reports = append(w.reports, reportFind{end.Publisher, h.numbers()})
	h.markChanged()
}

func (s *Sim) hasReports() bool { return len(s.scenario.Reports)+len(s.scenario.Files) > 0 }
