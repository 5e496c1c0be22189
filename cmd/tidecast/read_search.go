package main

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidecast"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger"
)

// search picks the updates that meet all of read's conditions.
type search struct {
	sender, subject, text, since, until string

	period period
	// isSender has each name and call sign that has been met.
	isSender map[string]bool
	// untimed counts those that were left out only because they have no time.
	found, untimed uint64
}

func (s *search) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&s.sender, "sender", "", "print only the reports of the crew with this call sign or enrolled `name`")
	flags.StringVar(&s.since, "since", "", "print only what was sent or received from this `time` on, such as '2030-01-31 14:00'")
	flags.StringVar(&s.until, "until", "", "print only what was sent or received before this `time`")
	flags.StringVar(&s.subject, "subject", "", "print only the updates whose subjects start with this `prefix`")
	flags.StringVar(&s.text, "text", "", "print only the updates with these `words` in their text, in either case")
}

func (s *search) prepare() (err error) {
	s.isSender, s.text = map[string]bool{}, folded(s.text)
	s.period, err = parsePeriod(s.since, s.until, time.Local)
	return err
}

func folded(text string) string { return strings.ToLower(site.CleanName(text)) }

func (s *search) isTimed() bool { return s.since+s.until != "" }

func (s *search) isNarrow() bool { return s.isTimed() || s.sender+s.subject+s.text != "" }

// mayWant is true of all that wants is.
func (s *search) mayWant(received time.Time, label *packet.Label) bool {
	isInTime := !s.isTimed() || received.IsZero() || s.period.has(received)
	if label == nil {
		return isInTime && s.sender == ""
	}
	return (s.sender == "" || s.names(label.Sender) || s.names(label.AsShown().CallSign)) && strings.HasPrefix(label.Subject, s.subject) &&
		(isInTime || s.period.has(label.Sent))
}

func (s *search) names(name string) bool {
	is, known := s.isSender[name]
	if !known && name != "" {
		is = site.SameName(name, s.sender)
		s.isSender[name] = is
	}
	return is
}

func (s *search) wants(u ledger.Update) bool {
	switch {
	case !s.mayWant(u.Time, &u.Label), u.Bulk && s.isNarrow():
	case s.text != "" && !hasWords(tidecast.UpdateOf(u), s.text):
	case s.isTimed() && u.Time.IsZero():
		s.untimed++
	default:
		s.found++
		return true
	}
	return false
}

// hasWords takes folded words.
func hasWords(u tidecast.Update, words string) bool { return holds(plainOf(u).text, words) }

// holds looks inside the strings of JSON too, which may be JSON in their turn, as a message from MQTT is.
func holds(text, words string) bool {
	if strings.Contains(folded(text), words) {
		return true
	}
	for tokens := json.NewDecoder(strings.NewReader(text)); strings.Contains(text, `\`); {
		token, err := tokens.Token()
		if inner, isText := token.(string); err != nil || isText && holds(inner, words) {
			return err == nil
		}
	}
	return false
}

// explain keeps a mistyped name from passing for a crew that said nothing.
func (s *search) explain(cmd *cobra.Command) {
	const mostNames = 40
	if s.untimed > 0 {
		notice(cmd, "%d updates are left out since an early release stored them with no time: search without --since and --until to see them", s.untimed)
	}
	if s.found > 0 || !s.isNarrow() {
		return
	}
	notice(cmd, "no update matches")
	if names := slices.Sorted(maps.Keys(s.isSender)); s.sender != "" && !slices.ContainsFunc(names, s.names) {
		notice(cmd, "no report that was read is from %q; they are from %d names and call signs, among them %q", s.sender, len(names), names[:min(len(names), mostNames)])
	}
}
