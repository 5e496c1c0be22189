//go:build !amd64

package mix

func (b *Block) addRows(work []byte, which uint64, factors *[Size]byte) (length int) {
	return b.addRowsPortably(work, which, factors)
}

func scale(to, from []byte, factor byte, add bool) { scalePortably(to, from, factor, add) }
