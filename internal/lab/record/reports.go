package record

import (
	"cmp"
	"time"
)

// ReportStep is what a crew did, or what its node told it.
type ReportStep string

// A report is sent, and then perhaps queued. Its node's word that it is accepted or replaced is only checked, and excuses nothing.
const (
	ReportSent     ReportStep = "sent"
	ReportQueued   ReportStep = "queued"
	ReportRefused  ReportStep = "refused"
	ReportAccepted ReportStep = "accepted"
	ReportReplaced ReportStep = "replaced"
	// ReportRetried says that the crew has sent it again under the same key.
	ReportRetried ReportStep = "retried"
	// ReportDestroyed is the simulator's word that a fault left no whole copy in its sender's file, and ReportLost is the sender's.
	ReportDestroyed ReportStep = "destroyed"
	ReportLost      ReportStep = "lost"
	// ReportSynced says that the log on Node's disk has a report with that Hash. It has no ID.
	ReportSynced ReportStep = "synced"
	// ReportHidden says that a post has logged a further try of it, and that its disk had none of the earlier ones. ReportUncovered says
	// that some post has that try in a log with no hole, until it is hidden again. Only the simulator sees these, and they have no ID.
	ReportHidden    ReportStep = "hidden"
	ReportUncovered ReportStep = "uncovered"
)

// Report is a step in the life of a crew's report. ID counts those of a node.
type Report struct {
	At   time.Duration
	Node int
	ID   uint64
	Step ReportStep
	// Of one that is sent.
	Bytes   int
	Hash    uint64
	Urgent  bool
	Subject string
	// Sent is its node's clock in milliseconds since 1970, for a retry too.
	Sent uint64
	// Of one that is accepted.
	Term Term
	Seq  uint64
}

// Report records one.
func (r *Recorder) Report(row Report) { add(r, &r.run.Reports, row) }

func reportsTable(rows *[]Report) table {
	return laterTable{tableOf[Report]{"reports.csv", "t_s,node,report,step,bytes,hash,urgent,subject,term,nonce,seq;sent_ms", rows,
		func(r *Report) []any {
			return []any{&r.At, &r.Node, &r.ID, (*string)(&r.Step), &r.Bytes, &r.Hash, &r.Urgent, &r.Subject, &r.Term.Count, &r.Term.Nonce, &r.Seq, &r.Sent}
		},
		func(a, b Report) int { return cmp.Or(cmp.Compare(a.At, b.At), a.Node-b.Node) }}}
}
