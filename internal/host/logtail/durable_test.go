package logtail

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"testing"
)

// card remembers what a power cut would leave.
type card struct {
	sizes map[string]int64
	names []string
	err   error
}

func (c *card) sync(file *os.File) error {
	info, err := file.Stat()
	if err != nil || c.err != nil {
		return errors.Join(err, c.err)
	}
	if c.sizes[info.Name()] = info.Size(); info.IsDir() {
		c.names, err = file.Readdirnames(0)
	}
	return err
}

func (c *card) keeps(t *testing.T, name string, size int64) {
	t.Helper()
	if c.sizes[name] != size || !slices.Contains(c.names, name) {
		t.Errorf("a power cut would leave %v in a folder of %q, and not %d bytes of %s", c.sizes, c.names, size, name)
	}
}

func TestAPowerCutTakesNoFollowedLineOutOfItsFile(t *testing.T) {
	t.Parallel()
	log, disk := newFollowedLog(t), &card{sizes: map[string]int64{}}
	log.sync = disk.sync
	for _, size := range []int64{2, 4} {
		log.add(".1", "a\n")
		log.gives("a\n")
		disk.keeps(t, "gauges.log.1", size)
	}
	log.add("", "b\n")
	log.gives("b\n")
	disk.keeps(t, "gauges.log", 2)
	log.add(".1", "c\n")
	log.gives("c\n")
	disk.keeps(t, "gauges.log.1", 6)
	disk.err = syscall.EIO
	log.add("", "d\n")
	log.gives("")
	log.warned("cannot be saved")
	disk.err = nil
	log.gives("d\n")
}
