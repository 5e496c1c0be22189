package cotnet

import (
	"net"
	"net/netip"
	"time"

	"tidecast/internal/api/bridge/socket"
)

const (
	// Linux gives up a handshake after 63 s, and bytes that get no answer after about 15 minutes.
	longestHandshake = 2 * time.Minute
	longestHold      = 16 * time.Minute
	// LongestFlight is how long a datagram is taken to be on its way, at most.
	LongestFlight = 5 * time.Second
)

// Call is where a connection came from, and between which times it was begun. A datagram is a call of its own.
type Call struct {
	host             netip.Addr
	earliest, latest time.Time
	isDatagram       bool
	// lostAs tells apart the connections of a run that was killed, of which nothing else is known.
	lostAs uint64
}

// DatagramFrom is the call of one that has just come.
func DatagramFrom(host netip.Addr) Call {
	now := time.Now()
	return Call{host: host.Unmap(), earliest: now, latest: now, isDatagram: true}
}

// Lost is a call that an earlier run had. Any two may have been begun in either order.
func Lost(as uint64) Call { return Call{lostAs: as | 1} }

func (c Call) IsDatagram() bool { return c.isDatagram }

// ShowsOrder is false of a datagram, and of Lost(0), which may have been any call.
func (c Call) ShowsOrder() bool { return !c.isDatagram && c != Lost(0) }

func callOf(connection *net.TCPConn) Call {
	now := time.Now()
	age, known := socket.CallAge(connection)
	if !known {
		age += longestHandshake
	}
	return Call{host: connection.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap(), earliest: now.Add(-age), latest: now}
}

// Precedes reports that this call was surely begun before the other.
func (c Call) Precedes(other Call) bool { return c.latest.Before(other.earliest) }

// MayBringWhatPreceded reports that bytes which come over this call now may have been written before their host made the other.
// The network can hold them back for longer than that one waits, and can complete the two handshakes out of turn.
func (c Call) MayBringWhatPreceded(other Call) bool {
	if c.lostAs != 0 {
		return other.lostAs != 0 && c != other
	}
	return c != other && c.host == other.host && c.earliest.Before(other.latest) && time.Since(other.latest) < longestHold
}

// MayHaveBeenOvertaken reports a datagram that may have been on its way when its host sent what came over the other call at that time.
func (c Call) MayHaveBeenOvertaken(other Call, came time.Time) bool {
	return c.isDatagram && c.host == other.host && c.latest.Sub(came) < LongestFlight
}
