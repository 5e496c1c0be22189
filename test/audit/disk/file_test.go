package disk

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func all(c content) []byte { return c.read(make([]byte, c.size), 0) }

func TestAPowerCutKeepsWhatWasSyncedAndMayTearTheRest(t *testing.T) {
	old, fresh := bytes.Repeat([]byte("o"), 3000), bytes.Repeat([]byte("n"), 1000)
	f := newFile(content{})
	f.write(old, 0)
	begun := f.beginSync()
	f.write(fresh, 2500) // too late for this sync
	f.endSync(begun, func(Sector) {})
	kept := map[int]bool{}
	for seed := range uint64(100) {
		left := all(f.afterPowerCut(rand.New(rand.NewPCG(seed, 0))))
		if !bytes.HasPrefix(left, old[:2500]) {
			t.Fatalf("seed %d lost synced bytes", seed)
		}
		kept[bytes.Count(left, []byte("n"))] = true
	}
	if !kept[0] || !kept[len(fresh)] || len(kept) < 4 {
		t.Errorf("the numbers of unsynced bytes kept were %v", kept)
	}
}

func TestASyncAfterAFailedOneDoesNotSaveItsPages(t *testing.T) {
	f := newFile(content{})
	f.write([]byte("lost"), 0)
	f.beginSync()
	f.endSync(f.beginSync(), func(Sector) {})
	if string(all(f.cached)) != "lost" || bytes.Contains(all(f.synced), []byte("lost")) {
		t.Errorf("%q in the cache, and %q on the disk", all(f.cached), all(f.synced))
	}
}

func TestTheObserverSeesAcrossPages(t *testing.T) {
	f, seen := newFile(content{}), false
	f.write([]byte("straddle"), pageSize-4)
	f.endSync(f.beginSync(), func(s Sector) { seen = seen || bytes.Contains(s.Bytes(), []byte("straddle")) })
	if !seen {
		t.Error("a string on two pages was not seen whole")
	}
}

func TestTruncatingLeavesZerosAndDamageSparesTheOriginal(t *testing.T) {
	f := newFile(content{})
	f.write([]byte("abcdef"), 0)
	f.truncate(2)
	f.truncate(4)
	image := Image{files: map[string]content{"0.seg": f.cached.clone()}}
	image.Damage(".seg", 3, rand.New(rand.NewPCG(1, 0)))
	if string(all(f.cached)) != "ab\x00\x00" || *image.files["0.seg"].pages[0] == *f.cached.pages[0] {
		t.Errorf("the file is %q, and its damaged copy %q", all(f.cached), all(image.files["0.seg"]))
	}
}

func TestWhatAPowerCutSparesCountsUpToATearAndThenOnceThatIsMended(t *testing.T) {
	written := slices.Concat(bytes.Repeat([]byte("a"), pageSize), bytes.Repeat([]byte("b"), pageSize), bytes.Repeat([]byte("c"), pageSize))
	for seed := range uint64(100) {
		f := newFile(content{})
		f.write(written, 0)
		f = newFile(f.afterPowerCut(rand.New(rand.NewPCG(seed, 0))))
		sawEnd := false
		observe := func(s Sector) { sawEnd = sawEnd || bytes.Count(s.Bytes(), []byte("c")) == pageSize }
		f.synced.showSurvivors(observe)
		for at := 0; at < len(written); at += pageSize {
			left := all(f.synced)
			if sawEnd != bytes.Equal(left, written) {
				t.Fatalf("seed %d: the end counts: %v, with %d pages mended", seed, sawEnd, at/pageSize)
			}
			if part := written[at : at+pageSize]; !bytes.Contains(left, part) {
				f.write(part, int64(at))
				f.endSync(f.beginSync(), observe)
			}
		}
		if !sawEnd {
			t.Fatalf("seed %d: a mended file does not count", seed)
		}
	}
}
