package jetstream

import (
	"net"
	"time"

	"tidecast/bench/internal/mesh"
	"tidecast/internal/base/radio"
)

// pipeChunks is how many reads a pipe holds. It stands for TCP's buffers, and is long enough that a
// stall of the machine costs the link none of its rate.
const pipeChunks = 512

// pipe is a link as an ideal TCP would use it: no headers or acknowledgements, no slow start, and a loss
// costs only the air time of sending those bytes again.
type pipe struct {
	bytesPerSecond float64
	latency        time.Duration
}

// open listens on loopback, and joins one caller at a time to target through the pipe.
func (p pipe) open(target string) (address string, err error) {
	listener, err := net.Listen("tcp", net.JoinHostPort(loopback, "0"))
	if err != nil {
		return "", err
	}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", target)
			if err != nil {
				_ = near.Close() // the caller sees the failure, and tries again
				continue
			}
			go p.carry(near, far)
			p.carry(far, near)
		}
	}()
	return listener.Addr().String(), nil
}

// carry copies one direction until either end fails, and then hangs up.
func (p pipe) carry(from, to net.Conn) {
	type chunk struct {
		arrives time.Time
		bytes   []byte
	}
	chunks := make(chan chunk, pipeChunks)
	go func() {
		defer close(chunks)
		channel := mesh.Channel{BytesPerSecond: p.bytesPerSecond}
		for {
			buffer := make([]byte, 4*radio.MaxFrame)
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			chunks <- chunk{channel.Send(time.Now(), n).Add(p.latency), buffer[:n]}
		}
	}()
	for c := range chunks {
		time.Sleep(time.Until(c.arrives))
		if _, err := to.Write(c.bytes); err != nil {
			_ = from.Close() // ends the reader
		}
	}
	_ = to.Close() // nothing is left to send
}
