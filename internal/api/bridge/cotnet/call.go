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
)

// Call is where a connection came from, and between which times it was begun. It is zero for a datagram.
type Call struct {
	host             netip.Addr
	earliest, latest time.Time
}

func callOf(connection *net.TCPConn) Call {
	now := time.Now()
	age, known := socket.CallAge(connection)
	if !known {
		age += longestHandshake
	}
	return Call{connection.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(), now.Add(-age), now}
}

// Precedes reports that this call was surely begun before the other.
func (c Call) Precedes(other Call) bool { return c.latest.Before(other.earliest) }

// MayBringWhatPreceded reports that bytes which come over this call now may have been written before their host made the other.
// The network can hold them back for longer than that one waits, and can complete the two handshakes out of turn.
func (c Call) MayBringWhatPreceded(other Call) bool {
	return c != other && c.host == other.host && c.earliest.Before(other.latest) && time.Since(other.latest) < longestHold
}
