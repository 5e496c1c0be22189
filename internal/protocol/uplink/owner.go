package uplink

import (
	"strings"

	"tidecast/internal/base/vfs"
)

// IsUnacceptedReport is true of the file of a report, the node's own or a neighbour's, that it has yet to see in the stream.
func IsUnacceptedReport(name string) bool {
	_, accepted := placeIn(name)
	return IsReport(name) && !accepted
}

// IsReport is true of any report's file.
func IsReport(name string) bool { return strings.HasPrefix(name, filePrefix) }

// IsMembersOwn reports that a file speaks for the member that saved it. A neighbour's report has that neighbour's signature.
func IsMembersOwn(folder vfs.FS, name string) bool {
	if IsReport(name) {
		cover, _, err := readFile(folder, name)
		return err != nil || !cover.Ward
	}
	_, _, isReceipt := readReceipt(name)
	return isReceipt || name == runsName || name == fatesName
}
