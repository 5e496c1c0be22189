package mix

import "golang.org/x/sys/cpu"

// The library takes one row a call, and the calls cost more than a short row does. With GFNI, one loop
// takes all the rows.
var hasGFNI = cpu.X86.HasAVX512GFNI

// matrices holds multiplication by each factor as the 8 × 8 bits that VGF2P8AFFINEQB takes.
var matrices = func() (all [256]uint64) {
	for factor := range all {
		var products [8]byte
		field.GalMulSlice(byte(factor), []byte{1, 2, 4, 8, 16, 32, 64, 128}, products[:])
		for in, product := range products {
			for out := range 8 {
				all[factor] |= uint64(product>>out&1) << (8*(7-out) + in)
			}
		}
	}
	return all
}()

// addRows does what addRowsPortably does.
func (b *Block) addRows(work []byte, which uint64, factors *[Size]byte) (length int) {
	if !hasGFNI {
		return b.addRowsPortably(work, which, factors)
	}
	return addRowsGFNI(&work[:b.width][0], &b.rows[0], b.width, &b.lengths, which, b.plain, factors, &matrices)
}

// addRowsGFNI works in whole columns, so it reads the zeros past a row's length.
//
//go:noescape
func addRowsGFNI(work, rows *byte, width int, lengths *[Size]uint16, which, plain uint64, factors *[Size]byte, matrices *[256]uint64) (length int)
