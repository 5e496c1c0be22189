package httpapi

import (
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tidecast/internal/api/apiwire"
)

const (
	mostConnections = 4096
	mostReaders     = 512
	// One connection in urgentPart is kept for urgent requests, and urgent readers have that many more places.
	urgentPart = 16
	// ownFiles is how many of the process's open files are kept for the log and the mesh.
	ownFiles = 64
	// At the limit, a connection with no request for idleGrace makes way for a new one. A new one that
	// has found no place after twice that is refused.
	idleGrace = time.Second
	doorPoll  = 5 * time.Millisecond
	// sweepGap keeps a crowd of refused readers from each paying for a look at every connection.
	sweepGap = time.Second
)

// door keeps clients from using up the node's open files, and readers from using up the clients' share.
type door struct {
	connections, readers int // the limits
	// patience is how long a reader's machine may be silent while others want its place.
	patience time.Duration

	mu      sync.Mutex
	open    map[net.Conn]time.Time // since when each has had no request, or zero during one
	reading int
	sweptAt time.Time
	serving atomic.Int64 // requests below orderRank
}

func newDoor() *door {
	files := syscall.Rlimit{Cur: mostConnections + ownFiles}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // fails only for a bad argument
	return doorFor(int(min(files.Cur, mostConnections+ownFiles)))
}

func doorFor(files int) *door {
	connections := max(files-ownFiles, files/4)
	return &door{connections: connections, readers: min(mostReaders, connections*3/4), patience: 3 * heartbeat, open: map[net.Conn]time.Time{}}
}

// track follows a connection's state. For a new one it runs in the server's accepting loop, so while it
// waits, further clients queue in the kernel and take no file.
func (d *door) track(connection net.Conn, state http.ConnState) {
	if state == http.StateNew {
		for since := time.Now(); !d.enter(connection); time.Sleep(doorPoll) {
			if time.Since(since) > 2*idleGrace {
				d.turnAway(connection)
				return
			}
		}
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	switch _, known := d.open[connection]; {
	case known && state == http.StateActive:
		d.open[connection] = time.Time{}
	case known && state == http.StateIdle:
		d.open[connection] = time.Now()
	default:
		delete(d.open, connection)
	}
}

func (d *door) enter(connection net.Conn) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	for other, idleSince := range d.open {
		if len(d.open) < d.connections {
			break
		}
		if onlyLingers(other) || !idleSince.IsZero() && time.Since(idleSince) > idleGrace && !hasUnread(other) {
			_ = other.Close()
			delete(d.open, other)
		}
	}
	if len(d.open) >= d.connections {
		return false
	}
	d.open[connection] = time.Now()
	return true
}

func onlyLingers(c net.Conn) bool {
	served, ok := c.(*connection)
	return ok && served.answered.Load()
}

// hasUnread tells a client that is silent from one whose request a stalled node has not looked at.
func hasUnread(connection net.Conn) bool {
	unread := 0
	onSocket(connection, func(fd int) {
		unread, _, _ = syscall.Recvfrom(fd, make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
	})
	return unread > 0
}

// onSocket does nothing once the connection is closed.
func onSocket(connection net.Conn, use func(fd int)) {
	if socket, ok := connection.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { use(int(fd)) })
		}
	}
}

func (d *door) turnAway(connection net.Conn) {
	reason := fmt.Sprintf("this node serves at most %d connections at once", d.connections)
	body, _ := json.Marshal(apiwire.Problem{Reason: reason}) // always encodes
	_, _ = fmt.Fprintf(connection, "HTTP/1.1 503 Service Unavailable\r\nContent-Type: application/json\r\nContent-Length: %d\r\n"+
		"Retry-After: 5\r\nConnection: close\r\n\r\n%s", len(body), body)
	_ = connection.Close()
}

// keepRoomForUrgent refuses requests of each rank before they hold the connections of those above it.
func (d *door) keepRoomForUrgent(next http.Handler) http.HandlerFunc {
	limits := map[rank]int{routineRank: d.connections - d.connections/urgentPart, rescueRank: d.connections - d.connections/urgentPart/2}
	return func(w http.ResponseWriter, r *http.Request) {
		if most, isLimited := limits[rankOf(r)]; isLimited {
			if d.serving.Add(1) > int64(most) {
				d.serving.Add(-1)
				refuseUnread(w, r, fmt.Errorf("%w with its limit of %d requests at once", errBusy, most))
				return
			}
			defer d.serving.Add(-1)
		}
		next.ServeHTTP(w, r)
	}
}

func (d *door) admitReader(rank rank) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.reading >= d.readers && (rank == routineRank || d.reading >= d.readers+d.readers/urgentPart) {
		if time.Since(d.sweptAt) > sweepGap {
			d.sweptAt = time.Now()
			go d.closeVanished(slices.Collect(maps.Keys(d.open))) // their places are free by the next try
		}
		return fmt.Errorf("%w: this node serves at most %d at once; close one, or read from another node", apiwire.ErrTooManyReaders, d.readers)
	}
	d.reading++
	return nil
}

func (d *door) closeVanished(connections []net.Conn) {
	for _, connection := range connections {
		if hasVanished(connection, d.patience) {
			_ = connection.Close()
		}
	}
}

func (d *door) readerLeft() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.reading--
}
