package scenario

import (
	"fmt"
	"io"
	"time"
)

// mostFileBytes bounds those of a whole run, since every simulated disk is in memory.
const mostFileBytes = 1 << 30

// File has a program at the post put a file, from At until that is accepted or the run ends.
type File struct {
	At    time.Duration
	Name  string
	Bytes int
}

// FileContent is the bytes of an entry. Entries of one name agree for the first half of the shorter, as versions of a file do.
func (s *Scenario) FileContent(entry int) io.Reader {
	file, first := s.Files[entry], 0
	for s.Files[first].Name != file.Name {
		first++
	}
	common, own := s.Random(ForFiles, uint64(first), 0), s.Random(ForFiles, uint64(entry), 1)
	return io.LimitReader(io.MultiReader(io.LimitReader(common, int64(file.Bytes/2)), own), int64(file.Bytes))
}

func (s *Scenario) readFiles(v value) {
	const leastBytes = 32 // so that the checker can tell every file from all else
	total := 0
	for _, item := range v.list("an entry of files") {
		item.allow("at", "name", "bytes")
		f := File{item.key("at").duration(0), item.key("name").text("file"), item.key("bytes").whole(1<<20, leastBytes, mostFileBytes)}
		if f.At >= s.Duration {
			item.fail("a file must be put before the end of the run")
		}
		if total += f.Bytes; total > mostFileBytes {
			item.fail("a run's files may have %d bytes in all", mostFileBytes)
		}
		s.Files = append(s.Files, f)
	}
}

func (f File) text() string {
	return fmt.Sprintf("{at: %v, name: %q, bytes: %d}", f.At, f.Name, f.Bytes)
}
