package packet

import "strings"

// BearsOnCalls picks the subjects under which the post marks or ends a call for help, or says whose it is.
func BearsOnCalls(subject string) bool {
	isUnder := func(prefix string) bool { return strings.HasPrefix(subject, prefix) }
	return isUnder(EndedPrefix) || isUnder(SeenPrefix) || isUnder(DevicePrefix)
}

// RosterPrefix is site.RosterPrefix.
const RosterPrefix = "roster/"

// NameUnder is the update that a subject names, as those under EndedPrefix and SeenPrefix do. A slash and more may follow.
func NameUnder(prefix, subject string) (name Name, found bool) {
	text, isUnder := strings.CutPrefix(subject, prefix)
	text, _, _ = strings.Cut(text, "/")
	return name, isUnder && name.UnmarshalText([]byte(text)) == nil
}

// IsCommand is true of the subjects under which the post marks a call, ends an update or changes a crew. No routine traffic may
// refuse or delay those, though they need not be urgent. A feed that only shares their prefix is none.
func IsCommand(subject string) bool {
	_, isMark := NameUnder(SeenPrefix, subject)
	_, isEnd := NameUnder(EndedPrefix, subject)
	return isMark || isEnd || strings.HasPrefix(subject, RosterPrefix)
}
