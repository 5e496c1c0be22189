package uplink

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger"
)

const (
	// subjectShare is how many bytes of the state the post lets one sender's subjects take. Each costs subjectCost more than its bytes.
	subjectShare, subjectCost = 512 << 10, 256
	// subjectSlack is how much more those that it has may grow, so that a full share still takes the next position.
	subjectSlack = subjectShare / 8
	// mostLost is how many reports that have lost their subjects a node lists.
	mostLost = 100

	lostSubject    = "it is published without its subject, since the state or this tablet's share of it is full"
	mayLoseSubject = "it may be published without its subject, since the state or this tablet's share of it has been full"

	// lastYear is the last that JSON can tell of.
	lastYear = 9999
)

// escaper keeps the tablet "a" from writing under the name of the tablet "a/b".
var escaper = strings.NewReplacer("%", "%25", "/", "%2F")

func subjectsOf(sender string) string { return "crews/" + escaper.Replace(sender) + "/" }

// placeSubject returns the subject that readers see, or why a report of that size cannot have it.
func placeSubject(sender, subject string, size int) (string, error) {
	full := subjectsOf(sender) + subject
	switch {
	case subject == "":
		return "", nil
	case !utf8.ValidString(subject) || strings.ContainsFunc(subject, unicode.IsControl):
		return "", fmt.Errorf("the subject %.60q must be UTF-8 text on one line", subject)
	case len(full) > packet.MaxSubject:
		return "", fmt.Errorf("the subject %.60q has %d bytes, and the limit is %d", full, len(full), packet.MaxSubject)
	case size > packet.MaxValue:
		return "", fmt.Errorf("%w: it has %d bytes, and one with a subject may have %d", ErrTooLong, size, packet.MaxValue)
	}
	return full, nil
}

type share struct {
	sizes map[string]int
	total int
	epoch uint64 // whose state the post has counted
}

// subjectShares keeps one sender from filling the state.
type subjectShares map[site.ID]*share

// open begins a sender's account with what the state already has of it, once that is known.
func (s *subjectShares) open(sender *site.Member, stream Stream) {
	account := s.of(sender.ID)
	if account.epoch == stream.Epoch() {
		return
	}
	sizes, known := stream.ValueSizes(subjectsOf(sender.Name))
	for subject, size := range sizes {
		account.count(subject, size)
	}
	if known {
		account.epoch = stream.Epoch()
	}
}

// count enters a subject that the sender has had before, whatever room is left.
func (s *share) count(subject string, size int) {
	if s.sizes == nil {
		s.sizes = map[string]int{}
	}
	if subject != "" && s.sizes[subject] == 0 {
		s.sizes[subject] = subjectCost + len(subject) + size
		s.total += s.sizes[subject]
	}
}

// read makes an update of a whole report. Of its sender's label it believes only the time, the rank, the name of what it restates, and a subject in the sender's own part of the state.
func (s *subjectShares) read(sender *site.Member, pieces []*piece) (packet.Label, []byte) {
	claimed, body, _ := packet.CutPrefix(joinData(pieces))                                                     // no honest sender signs a malformed one, so that report is left empty
	label := packet.Label{Sender: sender.Name, Rank: packet.Rank{Lift: claimed.Rank.Lift}, Name: claimed.Name} // a copy is marked even if it loses its subject
	if year := claimed.Sent.UTC().Year(); year > 0 && year <= lastYear {
		label.Sent = claimed.Sent
	}
	if subject, _ := placeSubject(sender.Name, claimed.Subject, len(body)); subject != "" && (claimed.Rank.IsStatement() && len(body) == 0 || s.reserve(sender.ID, subject, len(body))) {
		label.Subject, label.Rank = subject, claimed.Rank
	}
	return label, body
}

func (s *subjectShares) reserve(sender site.ID, subject string, size int) bool {
	return s.of(sender).reserve(subject, size)
}

func (s *subjectShares) of(sender site.ID) *share {
	if *s == nil {
		*s = subjectShares{}
	}
	if (*s)[sender] == nil {
		(*s)[sender] = new(share)
	}
	return (*s)[sender]
}

func (s *share) reserve(subject string, size int) bool {
	if s.sizes == nil {
		s.sizes = map[string]int{}
	}
	cost := subjectCost + len(subject) + size
	total, limit := s.total-s.sizes[subject]+cost, subjectShare
	if s.sizes[subject] > 0 {
		limit = max(limit+subjectSlack, s.total)
	}
	if total <= limit {
		s.total, s.sizes[subject] = total, cost
	}
	return total <= limit
}

// ownSubjects is the sender's copy of the post's account, so that it can refuse at once. It starts from the node's files, and knows
// nothing of a state that is full. So the sender also looks at what was published.
type ownSubjects struct {
	share
	lost []Entry
}

// count leaves the slack free, since the post will have kept no subject beyond the share.
func (s *ownSubjects) count(subject string, size int) {
	most := max(s.total, subjectShare)
	s.share.count(subject, size)
	s.total = min(s.total, most)
}

// recount is count for a value that has replaced any which was counted before it.
func (s *ownSubjects) recount(subject string, size int) {
	delete(s.sizes, subject)
	s.total = 0
	for _, cost := range s.sizes {
		s.total = min(s.total+cost, subjectShare)
	}
	s.count(subject, size)
}

// admit refuses no urgent report, since getting through matters most.
func (s *ownSubjects) admit(e Entry) (warning string, _ error) {
	if e.Subject == "" {
		return "", nil
	}
	switch fits := s.reserve(e.Subject, e.Bytes); {
	case !fits && !e.Urgent:
		return "", fmt.Errorf("%w, %d KiB in %d subjects: send the report with no subject, or under one that it has used", ErrShare, s.total>>10, len(s.sizes))
	case !fits || len(s.lost) > 0:
		return mayLoseSubject, nil
	}
	return "", nil
}

func (s *ownSubjects) noteEnd(e Entry, at ledger.Cursor, lost bool) {
	if s.lost = slices.DeleteFunc(s.lost, func(earlier Entry) bool { return earlier.Subject == e.Subject }); lost {
		e.Fate, e.Cursor, e.Why, e.Warning = Accepted, at, "", lostSubject
		s.lost = append(s.lost[max(len(s.lost)+1-mostLost, 0):], e)
	}
}
