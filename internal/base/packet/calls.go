package packet

import "strings"

// BearsOnCalls picks the subjects under which the post marks or ends a call for help, or says whose it is.
func BearsOnCalls(subject string) bool {
	isUnder := func(prefix string) bool { return strings.HasPrefix(subject, prefix) }
	return isUnder(EndedPrefix) || isUnder(SeenPrefix) || isUnder(DevicePrefix)
}
