package verify

import (
	"encoding/binary"

	"filippo.io/edwards25519"
)

// A scalar has 253 bits. It is written in signed digits, whose carry takes one more.
const (
	digitBits = 6
	radix     = 1 << digitBits
	places    = 253/digitBits + 1
)

// table has a point's multiples by each positive digit in each place, which takes 220 KB.
type table [places][radix / 2]edwards25519.Point

func newTable(point *edwards25519.Point) *table {
	t, unit := new(table), new(edwards25519.Point).Set(point)
	for place := range t {
		row := &t[place]
		row[0].Set(unit)
		for i := 1; i < len(row); i++ {
			row[i].Add(&row[i-1], unit)
		}
		unit.Add(&row[len(row)-1], &row[len(row)-1])
	}
	return t
}

// addMultiple adds the table's point, so many times, to sum.
func (t *table) addMultiple(sum *edwards25519.Point, times *edwards25519.Scalar) {
	// A node that has slept finds none of the table in its cache. Terms that are fetched together wait for memory together.
	var terms [places]edwards25519.Point
	digits := digitsOf(times)
	for place, digit := range digits {
		if digit != 0 {
			terms[place].Set(&t[place][max(digit, -digit)-1])
		}
	}
	for place, digit := range digits {
		if digit > 0 {
			sum.Add(sum, &terms[place])
		} else if digit < 0 {
			sum.Subtract(sum, &terms[place])
		}
	}
}

func digitsOf(s *edwards25519.Scalar) (digits [places]int) {
	var padded [places*digitBits/8 + 2]byte
	copy(padded[:], s.Bytes())
	carry := 0
	for place := range digits {
		bit := place * digitBits
		digit := int(binary.LittleEndian.Uint16(padded[bit/8:])>>(bit%8))%radix + carry
		carry = (digit + radix/2 - 1) / radix
		digits[place] = digit - carry*radix
	}
	return digits
}
