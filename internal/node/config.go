// Package node drives the core with real sockets, files and clocks. Programs use it through the root package,
// which names its types and documents the exported methods of Node.
package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"tidecast/internal/base/control"
	"tidecast/internal/base/radio"
	"tidecast/internal/base/vfs"
	"tidecast/internal/host/udp"
	"tidecast/internal/protocol/core"
)

// Config says where a node lives and whom it can reach. Only Dir is needed.
type Config struct {
	// Dir is the node's folder, as made by `tidecast site init`. The log is kept in it.
	Dir string
	// Listen is the UDP address for the mesh. The default is ":7379".
	Listen string
	// Peers lists other nodes as host:port. Listing a pair at one of its ends is enough.
	// A name that does not resolve is tried again, and shows in Status.RadioTrouble meanwhile.
	Peers []string
	// NoDiscovery stops the node from finding peers on the LAN, and from announcing itself there.
	NoDiscovery bool
	// Radio, if set, starts the program's own radio in place of UDP. Listen, Peers and NoDiscovery are then unused.
	Radio radio.Attach
	// MaxLinks is how many links the node holds. The default is 4.
	MaxLinks int
	// Policy names the scheduler. A program has only "coded", which is also the default.
	Policy string
	// MinRate, on the post, lets tablets that cannot take this many packets a second fall behind.
	MinRate float64
	// NoCompression, on the post, sends and stores updates as they are.
	NoCompression bool
	// NoTakeover, on a spare, leaves it to the operator to promote it. On a post, it does the same for taking the role back.
	NoTakeover bool
	// Quota is the most bytes of log that a tablet keeps; older history is shed. With zero,
	// and in any case, it sheds to leave part of its disk free.
	Quota int64

	// Emulation is for this module's own emulator.
	Emulation Emulation
}

// Emulation puts an emulated world in place of the real one. Its air is a Radio. Any field may be left out.
type Emulation struct {
	// Disk wraps the log's folder.
	Disk func(folder vfs.FS) vfs.FS
	// ClockDrift is the share of each second that the node's clock gains, or loses if negative.
	ClockDrift float64
	// Policy is one of the laboratory's, in place of the default.
	Policy core.Policy
}

// checked fills in the defaults, or says what is wrong.
func (c Config) checked() (Config, error) {
	c.Listen = cmp.Or(c.Listen, ":"+strconv.Itoa(udp.DefaultPort))
	c.MaxLinks = cmp.Or(c.MaxLinks, 4)
	c.Peers = slices.Clone(c.Peers)
	switch {
	case c.Policy != "" && c.Policy != core.Coded.Name:
		return c, fmt.Errorf("no policy is called %q: a program has only %q, and the tidecast command has those that it was measured against", c.Policy, core.Coded.Name)
	case c.Dir == "":
		return c, errors.New("a node needs its folder")
	case c.MaxLinks < 1 || c.MaxLinks > control.MaxPorts:
		return c, fmt.Errorf("a node holds 1 to %d links, not %d", control.MaxPorts, c.MaxLinks)
	case !(c.MinRate >= 0):
		return c, fmt.Errorf("the minimum rate must be 0 or more, not %v", c.MinRate)
	case c.Quota < 0:
		return c, fmt.Errorf("the quota must be 0 or more, not %d", c.Quota)
	}
	return c, nil
}
