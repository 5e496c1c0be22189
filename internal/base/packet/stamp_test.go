package packet

import (
	"math"
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

// drawClock favours the edges of both halves.
func drawClock(random *rand.Rand) Clock {
	half := func() uint64 {
		return []uint64{0, 1, math.MaxUint64, random.Uint64(), random.Uint64() >> random.IntN(64)}[random.IntN(5)]
	}
	return Clock{half(), half()}
}

func (c Clock) big() *big.Int {
	high := new(big.Int).SetUint64(c.High)
	return high.Lsh(high, 64).Add(high, new(big.Int).SetUint64(c.Low))
}

func within(n, least, most *big.Int) *big.Int {
	switch {
	case n.Cmp(least) < 0:
		return least
	case n.Cmp(most) > 0:
		return most
	}
	return n
}

func TestAClockCountsAsAWholeNumberDoes(t *testing.T) {
	random, last := rand.New(rand.NewPCG(1, 2)), Clock{math.MaxUint64, math.MaxUint64}.big()
	for range 5000 {
		a, b := drawClock(random), drawClock(random)
		for name, pair := range map[string][2]*big.Int{
			"Add":  {a.Add(b).big(), new(big.Int).Add(a.big(), b.big())},
			"Sub":  {a.Sub(b).big(), new(big.Int).Sub(a.big(), b.big())},
			"Max":  {a.Max(b).big(), within(b.big(), a.big(), last)},
			"Hear": {a.Hear(b).big(), within(b.big(), a.big(), new(big.Int).Add(a.big(), Clock{High: 1}.big()))},
		} {
			if want := within(pair[1], new(big.Int), last); pair[0].Cmp(want) != 0 {
				t.Fatalf("%s of %v and %v is %v, want %v", name, a, b, pair[0], want)
			}
		}
	}
}

func TestStampsComeBackAndSortAsTheirTextsDo(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 5000 {
		a, b := Stamp{drawClock(random), random.Uint32() >> random.IntN(33)}, Stamp{drawClock(random), random.Uint32()}
		if strings.Compare(a.String(), b.String()) != a.Compare(b) {
			t.Fatalf("%v and %v sort the other way", a, b)
		}
		var fromText Stamp
		err := fromText.UnmarshalText([]byte(a.String()))
		in := fields{rest: append(a.Append(nil), "rest"...)}
		if cut := in.stamp(); err != nil || fromText != a || in.short || cut != a || string(in.rest) != "rest" {
			t.Fatalf("%v came back as %v (%v) and as %v before %q", a, fromText, err, cut, in.rest)
		}
	}
}

func TestAStampIsStoredAsItAlwaysWas(t *testing.T) {
	s := Stamp{ClockAt(time.Unix(1_800_000_000, 0)), 7}
	r, _ := Record{}.WithLabel(Label{Stamp: s})
	if got := string(r.Body); got != "\x0f\x12\r\x00\x80\x80\xe2\xc4\xf2\xa2\x99\x03\x00\x00\x00\a" || s.String() != "0000000000000000000665172898800000000007" {
		t.Errorf("%q, %v", got, s)
	}
}

func TestAStampTellsItsTimeAsFarAsTimesGo(t *testing.T) {
	at := time.Unix(1_800_000_000, 5000)
	if got, last := StampAt(at).Next().Time(), (Stamp{Clock: Clock{High: 1}}).Time(); got.Sub(at) != time.Microsecond || last.Year() != 9999 || !StampAt(time.Time{}).IsZero() {
		t.Error(got, last)
	}
}

func TestAStampThatIsCutShortOrMistypedIsRefused(t *testing.T) {
	s := Stamp{Clock{1 << 40, 1 << 50}, 7}
	for raw := s.Append(nil); len(raw) > 0; {
		raw = raw[:len(raw)-1]
		in := fields{rest: raw}
		if in.stamp(); !in.short {
			t.Errorf("%x was taken", raw)
		}
	}
	for _, text := range []string{"", s.String()[2:], s.String() + "00", "g" + s.String()[1:]} {
		if new(Stamp).UnmarshalText([]byte(text)) == nil {
			t.Errorf("%q was taken", text)
		}
	}
}
