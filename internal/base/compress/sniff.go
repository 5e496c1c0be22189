package compress

const (
	// sample is about how many bytes of a piece are looked at.
	sample = 128
	// Two random bytes are the same once in 256. Two of base64 are 4 times as often, and two of text 10 times or more.
	worthwhile = 2
	// luck is how many pairs beyond that a random sample would have to show, which it all but never does.
	luck = 16
	// memory is how many bytes of short pieces are remembered.
	memory = 4096
)

// Sniffer guesses whether data will shrink, from how often its bytes repeat. The zero value is ready.
type Sniffer struct {
	met   [256]uint16
	total int
}

// Shrinks reports whether data looks worth compressing, alone or against what came before.
func (s *Sniffer) Shrinks(data []byte) bool {
	return ShrinksAlone(data) || len(data) < sample && s.likeOthers(data)
}

// ShrinksAlone goes by nothing but data.
func ShrinksAlone(data []byte) bool {
	var met [256]uint16
	pairs, count := 0, 0
	// An odd step does not fall into stride with an array of numbers.
	for at, step := 0, len(data)/sample|1; at < len(data); at += step {
		pairs, count = pairs+int(met[data[at]]), count+1
		met[data[at]]++
	}
	return pairs >= worthwhile*count*count/2/len(met)+luck
}

// likeOthers judges a piece that is too short to judge alone, by how often its bytes were in other short ones.
func (s *Sniffer) likeOthers(data []byte) bool {
	if s.total > memory {
		s.total = 0
		for b := range s.met {
			s.met[b] /= 2
			s.total += int(s.met[b])
		}
	}
	var met, byChance int
	for _, b := range data {
		met, byChance = met+int(s.met[b])+1, byChance+s.total+len(s.met)
		s.met[b]++
		s.total++
	}
	return met*len(s.met) >= worthwhile*byChance
}
