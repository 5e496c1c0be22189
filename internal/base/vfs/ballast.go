package vfs

import (
	"crypto/rand"
	"errors"
	"syscall"
)

const (
	// BallastName begins the name of each Ballast's file.
	BallastName = "ballast"
	ballastStep = 16 << 10
	backerShare = 5
)

// Ballast is a file that only takes room, so that there is some to give when others have filled the disk.
type Ballast struct {
	Folder FS
	// Suffix sets it apart from others in the folder.
	Suffix string
	Bytes  int64
	// Backer, if set, gives up to one part in backerShare once this one is empty, as it is if the disk was full before it was made.
	Backer *Ballast
}

// Fill takes as much as it can get. The bytes are random, since a file system may compress.
func (b Ballast) Fill() error {
	return b.change(true, func(file File, size int64) (err error) {
		for noise := make([]byte, BlockSize(b.Folder)); size < b.Bytes && err == nil; size += int64(len(noise)) {
			_, _ = rand.Read(noise) // never fails
			_, err = file.WriteAt(noise, size)
		}
		return err
	})
}

// Lend does some work, and again with more room for as long as it finds the disk full. It then takes back what is left.
func (b Ballast) Lend(work func() error) (lent bool, _ error) {
	err := work()
	for step := max(ballastStep, BlockSize(b.Folder)); IsFull(err) && b.release(step); step *= 2 {
		lent, err = true, work()
	}
	if lent {
		_ = b.Fill() // the disk is still full
	}
	return lent, err
}

func (b Ballast) release(bytes int64) bool {
	return b.shrink(bytes, 0) == nil || b.Backer != nil && b.Backer.shrink(bytes, b.Backer.Bytes-b.Backer.Bytes/backerShare) == nil
}

func (b Ballast) shrink(by, least int64) error {
	return b.change(false, func(file File, size int64) error {
		if size <= least {
			return syscall.ENOSPC
		}
		return errors.Join(file.Truncate(max(size-by, least)), file.Sync())
	})
}

func (b Ballast) change(create bool, do func(file File, size int64) error) error {
	file, err := b.Folder.Open(BallastName+b.Suffix, create)
	if err != nil {
		return err
	}
	size, err := file.Size()
	if err == nil {
		err = do(file, size)
	}
	return errors.Join(err, file.Close())
}
