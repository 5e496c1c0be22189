package compress

const (
	// sample is how many bytes of a piece are looked at, and memory how many of those are remembered.
	sample, memory = 64, 4096
	// Random bytes are met once in 256. Base64's are met 4 times as often, and text's 10 times or more.
	worthwhile = 2
)

// Sniffer guesses, for a few nanoseconds, whether data will shrink. It asks how often a piece's bytes have been met
// in recent pieces, which works for those too short to judge alone. The zero value is ready.
type Sniffer struct {
	met   [256]uint16
	total int
}

// Shrinks reports whether data looks worth compressing.
func (s *Sniffer) Shrinks(data []byte) bool {
	if s.total > memory {
		s.total = 0
		for b := range s.met {
			s.met[b] /= 2
			s.total += int(s.met[b])
		}
	}
	var met, byChance int
	// An odd step does not fall into stride with an array of numbers.
	for at, step := 0, len(data)/sample|1; at < len(data); at += step {
		met, byChance = met+int(s.met[data[at]])+1, byChance+s.total+len(s.met)
		s.met[data[at]]++
		s.total++
	}
	return met*len(s.met) >= worthwhile*byChance
}
