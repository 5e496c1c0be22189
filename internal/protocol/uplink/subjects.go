package uplink

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
)

const (
	// subjectShare is how many bytes of the state a running post lets one sender's subjects take. Each costs subjectCost more than its bytes.
	subjectShare, subjectCost = 512 << 10, 256
	// lastYear is the last that JSON can tell of.
	lastYear = 9999
)

// escaper keeps the tablet "a" from writing under the name of the tablet "a/b".
var escaper = strings.NewReplacer("%", "%25", "/", "%2F")

// placeSubject returns the subject that readers see, or why a report of that size cannot have it.
func placeSubject(sender, subject string, size int) (string, error) {
	full := "crews/" + escaper.Replace(sender) + "/" + subject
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
}

// subjectShares keeps one sender from filling the state.
type subjectShares map[site.ID]*share

// read makes an update of a whole report. Of its sender's label it believes only the time, and a subject in the sender's own part of the state.
func (s *subjectShares) read(sender *site.Member, pieces []*piece) (packet.Label, []byte) {
	var data []byte
	for _, p := range pieces {
		data = append(data, p.data...)
	}
	claimed, body, _ := packet.CutPrefix(data) // no honest sender signs a malformed one, so that report is left empty
	label := packet.Label{Sender: sender.Name}
	if year := claimed.Sent.UTC().Year(); year > 0 && year <= lastYear {
		label.Sent = claimed.Sent
	}
	if subject, _ := placeSubject(sender.Name, claimed.Subject, len(body)); subject != "" && s.reserve(sender.ID, subject, len(body)) {
		label.Subject = subject
	}
	return label, body
}

func (s *subjectShares) reserve(sender site.ID, subject string, size int) bool {
	if *s == nil {
		*s = subjectShares{}
	}
	if (*s)[sender] == nil {
		(*s)[sender] = &share{sizes: map[string]int{}}
	}
	own, cost := (*s)[sender], subjectCost+len(subject)+size
	total := own.total - own.sizes[subject] + cost
	if total <= subjectShare {
		own.total, own.sizes[subject] = total, cost
	}
	return total <= subjectShare
}
