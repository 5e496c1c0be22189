package vfs

import (
	"errors"
	"fmt"
	"testing"
)

func TestABallastThatFoundNoRoomBorrowsOnlyPartOfAnother(t *testing.T) {
	const block = 4 << 10
	disk := NewSim(0)
	first := Ballast{Folder: disk, Bytes: 128 * block}
	second := Ballast{Folder: disk, Suffix: "-second", Bytes: 64 * block, Backer: &first}
	disk.SetCapacity(first.Bytes)
	if err := errors.Join(first.Fill(), second.Fill()); !IsFull(err) {
		t.Fatal(err)
	}
	saves := func(b Ballast) (count int) {
		for ; ; count++ {
			if _, err := b.Lend(Ballast{Folder: disk, Suffix: fmt.Sprint(b.Suffix, "-file", count), Bytes: block}.Fill); err != nil {
				return count
			}
		}
	}
	if borrowed, left := saves(second), saves(first); borrowed < 16 || left < 100 {
		t.Errorf("it had room for %d files, and left room for %d", borrowed, left)
	}
}
