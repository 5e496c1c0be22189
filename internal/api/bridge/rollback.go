package bridge

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// The third release knows nothing of spools, and would run beside them and leave what they hold unsent. So the
// database that it opens first is there with a format number that it refuses.

// firstOldEvents is what that release's cot-in opens before all else.
const firstOldEvents = cotGroup + "-starting-1" + oldSuffix

// barrierPage is a bbolt header page of format 3.
var barrierPage = func() []byte {
	const pageHead, magic, format = 16, 0xED0CDAED, 3
	page := binary.NativeEndian.AppendUint32(make([]byte, pageHead), magic)
	page = append(binary.NativeEndian.AppendUint32(page, format), "\nThis file keeps an older tidecast from running in this folder.\n"...)
	return append(page, make([]byte, sectorSize-len(page))...)
}()

// barOldRelease leaves a database that has yet to be converted.
func (b *Bridge) barOldRelease(name string) {
	if names, listed := b.listFolder(); listed && !slices.Contains(names, name) {
		_ = b.replaceFile(name, bytes.Repeat(barrierPage, 2)) // a spool cannot be written either, and that is told
	}
}

func (b *Bridge) isBarrier(name string) bool {
	file, err := b.disk.Open(name, false)
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()
	page := make([]byte, len(barrierPage))
	_, err = file.ReadAt(page, 0)
	return err == nil && bytes.Equal(page, barrierPage)
}
