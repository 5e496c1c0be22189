package scenario

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidecast/internal/base/packet"
)

const (
	// ReportTag starts a report. Its node and its ID follow, in four bytes each.
	ReportTag = "\x00report\x00"
	// LeastReport is the shortest report, which has room to say whose it is.
	LeastReport = 16
	// mostReports bounds those of a whole run.
	mostReports = 2_000_000
)

// Reports has some nodes each send a report: once At, or one in Every from then until Until, each at its own phase.
type Reports struct {
	At, Every, Until time.Duration
	Nodes            []int // none means every node but 0
	Bytes            int
	Subject          string
	Urgent           bool
}

// ReportTimes lists when a node sends the reports of an entry.
func (s *Scenario) ReportTimes(entry, node int) (times []time.Duration) {
	r := s.Reports[entry]
	if !slices.Contains(r.Nodes, node) && (len(r.Nodes) > 0 || node == 0) {
		return nil
	} else if r.Every == 0 {
		return []time.Duration{r.At}
	}
	phase := time.Duration(Fraction(Draw(s.Seed, ForReports, uint64(entry), uint64(node))) * float64(r.Every))
	for at := r.At + phase.Truncate(time.Millisecond); at < min(r.Until, s.Duration); at += r.Every {
		times = append(times, at)
	}
	return times
}

// DueReport is one that a node is to send.
type DueReport struct {
	At   time.Duration
	Kind *Reports
}

// DueReports lists a node's in order.
func (s *Scenario) DueReports(node int) (due []DueReport) {
	for entry := range s.Reports {
		for _, at := range s.ReportTimes(entry, node) {
			due = append(due, DueReport{at, &s.Reports[entry]})
		}
	}
	slices.SortStableFunc(due, func(a, b DueReport) int { return cmp.Compare(a.At, b.At) })
	return due
}

// ReportBody is the bytes of a node's report.
func (s *Scenario) ReportBody(node int, id uint64, length int) []byte {
	body := make([]byte, length)
	_, _ = s.Random(ForReports, uint64(node), id, 0).Read(body) // never fails
	copy(body, binary.BigEndian.AppendUint64([]byte(ReportTag), uint64(node)<<32|id))
	return body
}

// CheckSender fails if a reader was given the wrong sender for a body, or a crew's subject outside that crew's part of the state.
func CheckSender(body []byte, sender, subject string, nameOf func(node int) string) error {
	want := ""
	if rest, isReport := bytes.CutPrefix(body, []byte(ReportTag)); isReport {
		want = nameOf(int(binary.BigEndian.Uint32(rest)))
	}
	if sender != want || want != "" && subject != "" && !strings.HasPrefix(subject, "crews/"+want+"/") {
		return fmt.Errorf("it is from %q, and has the sender %q and the subject %q", want, sender, subject)
	}
	return nil
}

// SubjectOf is the subject that readers see, if there is one.
func (r Reports) SubjectOf(sender string) string {
	if r.Subject == "" {
		return ""
	}
	return "crews/" + sender + "/" + r.Subject
}

func (s *Scenario) readReports(v value) {
	total := 0.0
	for _, item := range v.list("an entry of reports") {
		item.allow("at", "every", "until", "nodes", "bytes", "subject", "urgent")
		r := Reports{
			At: item.key("at").duration(0), Every: item.key("every").duration(0), Until: item.key("until").duration(s.Duration),
			Subject: item.key("subject").text(""), Urgent: item.key("urgent").truth(false),
		}
		longest, senders, each := packet.MaxUpdate, s.Nodes, 1.0
		if r.Urgent || r.Subject != "" {
			longest = packet.MaxValue
		}
		if r.Bytes = item.key("bytes").whole(100, LeastReport, longest); item.key("nodes").present() {
			r.Nodes = s.readNodes(item.key("nodes"))
			senders = len(r.Nodes)
		}
		if r.At >= min(r.Until, s.Duration) {
			item.fail("reports must start before their until, and before the end of the run")
		} else if r.Every > 0 {
			each = float64(min(r.Until, s.Duration)-r.At) / float64(r.Every)
		}
		if total += each * float64(senders); total > mostReports {
			item.fail("a run may have %d reports in all", mostReports)
		}
		s.Reports = append(s.Reports, r)
	}
}

func (r Reports) text(node func(int) string) string {
	text := fmt.Sprintf("at: %v, every: %v, until: %v, bytes: %d, urgent: %v", r.At, r.Every, r.Until, r.Bytes, r.Urgent)
	if r.Subject != "" {
		text += ", subject: " + strconv.Quote(r.Subject)
	}
	if len(r.Nodes) > 0 {
		text += ", nodes: " + flowList(r.Nodes, node)
	}
	return "{" + text + "}"
}
