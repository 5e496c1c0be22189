package seal

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/lab/standin"
)

// members returns a config for each of three members of the site that seed names.
func members(t testing.TB, seed byte, standIn bool) []*Config {
	t.Helper()
	identities, err := site.Generate(rand.NewChaCha8([32]byte{seed}), []string{"post", "boat", "shelter"})
	if err != nil {
		t.Fatal(err)
	}
	var configs []*Config
	for n, identity := range identities {
		configs = append(configs, &Config{Identity: identity, Random: rand.NewChaCha8([32]byte{seed, 1, byte(n)}), Primitives: primitives(standIn)})
	}
	return configs
}

func primitives(standIn bool) Primitives {
	if standIn {
		return standin.Primitives{}
	}
	return nil
}

func bothCiphers(t *testing.T, test func(t *testing.T, standIn bool)) {
	t.Run("real", func(t *testing.T) { test(t, false) })
	t.Run("stand-in", func(t *testing.T) { test(t, true) })
}

func sealed(s *Session, number uint64, body string) []byte {
	return s.Seal(number, append(make([]byte, Header), body...))
}

// rig is a link between two sessions, stepped a millisecond at a time.
type rig struct {
	ends    [2]*Session
	airTime time.Duration
	jitter  time.Duration
	loss    float64
	random  *rand.Rand
	meddle  func(now time.Duration, to int) // called before each frame arrives

	free   [2]time.Duration
	flying []flight
	frames [][]byte // every frame sent
	trace  []string // who sent what kind and size of frame, and when
}

type flight struct {
	at    time.Duration
	to    int
	frame []byte
}

func newRig(a, b *Config) *rig {
	return &rig{ends: [2]*Session{New(0, a), New(0, b)}, airTime: 25 * time.Millisecond, random: rand.New(rand.NewPCG(1, 1))}
}

// run returns when both ends know their peer, or false after limit.
func (r *rig) run(limit time.Duration) (time.Duration, bool) {
	for now := time.Duration(0); now < limit; now += time.Millisecond {
		r.flying = slices.DeleteFunc(r.flying, func(f flight) bool {
			if f.at <= now {
				if r.meddle != nil {
					r.meddle(now, f.to)
				}
				r.ends[f.to].Receive(now, bytes.Clone(f.frame))
			}
			return f.at <= now
		})
		if r.ends[0].Peer() != nil && r.ends[1].Peer() != nil {
			return now, true
		}
		for from, end := range r.ends {
			if r.free[from] <= now && end.Deadline() <= now {
				r.send(now, from, end.Handshake(now))
			}
		}
	}
	return limit, false
}

func (r *rig) send(now time.Duration, from int, frame []byte) {
	r.frames = append(r.frames, frame)
	r.trace = append(r.trace, fmt.Sprint(now, from, frame[0], len(frame)))
	r.free[from] = now + r.airTime
	if r.random.Float64() >= r.loss {
		delay := r.airTime + 2*time.Millisecond + time.Duration(r.random.Int64N(int64(r.jitter)+1))
		r.flying = append(r.flying, flight{now + delay, 1 - from, frame})
	}
}

// mustLink finishes the handshake and passes frame 1 each way.
func (r *rig) mustLink(t testing.TB) time.Duration {
	t.Helper()
	took, ok := r.run(20 * time.Second)
	if !ok {
		t.Fatalf("no link after %v", took)
	}
	for from, end := range r.ends {
		frame := sealed(end, 1, "ahoy")
		r.frames = append(r.frames, bytes.Clone(frame))
		if number, body := r.ends[1-from].Receive(took, frame); number != 1 || string(body) != "ahoy" {
			t.Fatalf("from end %d came frame %d, %q", from, number, body)
		}
	}
	return took
}
