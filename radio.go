package tidecast

import (
	"net/netip"

	"tidecast/internal/base/radio"
)

// A program can give a node a radio of its own, in Config.Radio. docs/operating/radio.md has the rules that it must
// keep, and package radiotest checks them.
type (
	// Radio is what a node asks of its radio: SetBeacon, Dial, Answer, Drop and Send, and for the
	// node's loop Deadline, Wake, Flush and Close.
	Radio = radio.Driver
	// RadioListener is what a radio tells its node: Scan, Asked, Linked, Unlinked and Receive.
	RadioListener = radio.Listener
	// RadioLoop lets a radio's own goroutines call the RadioListener.
	RadioLoop = radio.Loop
	// AttachRadio starts a radio that holds at most slots links.
	AttachRadio = radio.Attach
	// RadioAddr names a peer to the radio. It proves nothing: identity comes from the handshake.
	RadioAddr = radio.Addr
	// Sighting is one peer in reach, with its signal and its beacon.
	Sighting = radio.Sighting
	// RadioSpeaker is a Radio that can also send one frame to all on a shared medium: GroupOf and Speak.
	RadioSpeaker = radio.Speaker
	// RadioOverhearer is a RadioListener that takes such frames: Overhear.
	RadioOverhearer = radio.Overhearer
	// RadioReporter is a Radio that adds a RadioReport to the node's Status.
	RadioReporter = radio.Reporter
	// RadioReport is how a radio is doing.
	RadioReport = radio.Report
	// RadioPath is the way that a link's frames take.
	RadioPath = radio.Path
)

const (
	// MaxFrame is the largest frame that a Radio must carry, in bytes.
	MaxFrame = radio.MaxFrame
	// MaxBeacon is the largest beacon that a Radio must carry, in bytes.
	MaxBeacon = radio.MaxBeacon
	// NoSignal is the signal of a Sighting on a Radio that cannot measure one.
	NoSignal = radio.NoSignal
	// Never is the Deadline of a Radio with nothing to do.
	Never = radio.Never
)

// Addr is the UDP address that the node listens on. It is zero on a radio that has none.
func (n *Node) Addr() netip.AddrPort { return n.inner().Addr() }
