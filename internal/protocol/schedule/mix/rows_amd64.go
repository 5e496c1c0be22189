package mix

import "golang.org/x/sys/cpu"

// The library takes one row a call, and the calls cost more than a short row does. With GFNI or AVX2, one loop
// takes all the rows.
var hasGFNI, hasAVX2 = cpu.X86.HasAVX512GFNI, cpu.X86.HasAVX2 && cpu.X86.HasBMI1

// nibbles holds each factor's products with a byte's low four bits, and then with its high four.
var nibbles = func() (all [256][32]byte) {
	var halves [32]byte
	for half := range byte(16) {
		halves[half], halves[16+half] = half, half<<4
	}
	for factor := range all {
		field.GalMulSlice(byte(factor), halves[:], all[factor][:])
	}
	return all
}()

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
	switch {
	case hasGFNI:
		return addRowsGFNI(&work[:b.width][0], &b.rows[0], b.width, &b.lengths, which, b.plain, factors, &matrices[0], b.longest)
	case hasAVX2:
		return addRowsAVX2(&work[:b.width][0], &b.rows[0], b.width, &b.lengths, which, b.plain, factors, &nibbles[0], b.longest)
	}
	return b.addRowsPortably(work, which, factors)
}

// scale does what scalePortably does.
func scale(to, from []byte, factor byte, add bool) {
	if hasAVX2 {
		scaleAVX2(&to[:len(from)][0], &from[0], len(from), &nibbles[factor], &nibbles[1][15], add)
	} else {
		scalePortably(to, from, factor, add)
	}
}

//go:noescape
func scaleAVX2(to, from *byte, length int, products *[32]byte, mask *byte, add bool)

// These work in whole columns, so they read the zeros past a row's length.

//go:noescape
func addRowsGFNI(work, rows *byte, width int, lengths *[Size]uint16, which, plain uint64, factors *[Size]byte, products *uint64, longest int) (length int)

//go:noescape
func addRowsAVX2(work, rows *byte, width int, lengths *[Size]uint16, which, plain uint64, factors *[Size]byte, products *[32]byte, longest int) (length int)
