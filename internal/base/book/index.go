package book

import "math/bits"

// index finds a context's table in a quarter of the time that a map takes. A word needs several, and most are not there.
type index struct {
	slots []slot // over half are empty
	shift int
}

type slot struct {
	context uint32
	table   *table
}

func indexOf(tables map[uint32]*table) index {
	size := bits.Len(uint(2 * len(tables)))
	x := index{make([]slot, 1<<size), 32 - size}
	for context, t := range tables {
		*x.slotOf(context) = slot{context, t}
	}
	return x
}

// slotOf is empty if the context has no table.
func (x *index) slotOf(context uint32) *slot {
	for at := int(context * 0x9E3779B1 >> x.shift); ; at = (at + 1) & (len(x.slots) - 1) {
		if s := &x.slots[at]; s.table == nil || s.context == context {
			return s
		}
	}
}
