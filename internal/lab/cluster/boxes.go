package cluster

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"time"
	"unicode"

	"tidecast/internal/base/bounded"
)

// MaxBoxes is the most boxes in a run.
const MaxBoxes = 1000

// maxList is the most bytes in a file of boxes.
const maxList = 1 << 20

// ParseBoxes reads host:port addresses, given with commas between them or as the name of a file.
// In a file, spaces and new lines also part them, and # starts a comment.
func ParseBoxes(text string) ([]netip.AddrPort, error) {
	if !strings.Contains(text, ":") {
		content, err := bounded.ReadFile(text, maxList)
		if err != nil {
			return nil, fmt.Errorf("want host:port,... or a file of them: %w", err)
		}
		text = strings.TrimPrefix(string(content), "\ufeff")
	}
	var names []string
	for line := range strings.Lines(text) {
		line, _, _ = strings.Cut(line, "#")
		names = append(names, strings.FieldsFunc(line, func(r rune) bool { return r == ',' || unicode.IsSpace(r) })...)
	}
	if len(names) == 0 || len(names) > MaxBoxes {
		return nil, fmt.Errorf("want 1 to %d addresses, not %d", MaxBoxes, len(names))
	}
	boxes, index := make([]netip.AddrPort, len(names)), map[netip.AddrPort]int{}
	for i, name := range names {
		address, err := net.ResolveUDPAddr("udp", name)
		if err != nil {
			return nil, fmt.Errorf("box %d: %w", i, err)
		}
		boxes[i] = netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), uint16(address.Port))
		if address.IP == nil || address.IP.IsUnspecified() || address.Port == 0 {
			return nil, fmt.Errorf("box %d: %q is not a host and port that other boxes can send to", i, name)
		}
		if boxes[i].Addr().Is4() != boxes[0].Addr().Is4() {
			return nil, fmt.Errorf("box %d: %q and %q mix IPv4 and IPv6", i, names[0], name)
		}
		if earlier, twice := index[boxes[i]]; twice {
			return nil, fmt.Errorf("boxes %d and %d have the same address, %s", earlier, i, boxes[i])
		}
		index[boxes[i]] = i
	}
	return boxes, nil
}

// ParseStart reads an RFC 3339 time, or seconds since 1970.
func ParseStart(text string) (time.Time, error) {
	const year2100 = 4102444800
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && seconds > 0 && seconds < year2100 {
		return time.UnixMilli(int64(seconds * 1000)).UTC(), nil
	}
	start, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return start, fmt.Errorf("want a time such as 2030-01-02T15:04:05Z, or seconds since 1970, not %q", text)
	}
	return start.UTC(), nil
}
