package cases

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"time"
)

var stickCases = []Case{
	{"stick-mends-the-post", stickMendsThePost},
	{"exports-only-add", exportsOnlyAdd},
	{"two-bad-sticks", twoBadSticks},
	{"stick-of-a-branch", stickOfABranch},
	{"interrupted-sticks", interruptedSticks},
	{"another-sites-stick", anotherSitesStick},
	{"same-disk", sameDisk},
}

func (s *site) stick(name string) string { return filepath.Join(s.sticks, name) }

func (s *site) export(i int, stick string) result {
	return s.try("", "export", s.nodes[i].folder, s.stick(stick))
}

func (s *site) mustExport(i int, stick string) { s.run("export", s.nodes[i].folder, s.stick(stick)) }

// segmentsOn finds the folder in which a stick keeps its packets.
func (s *site) segmentsOn(stick string) (folder string) {
	check(filepath.WalkDir(s.stick(stick), func(path string, _ fs.DirEntry, err error) error {
		if folder == "" && strings.HasSuffix(path, ".seg") {
			folder = filepath.Dir(path)
		}
		return err
	}))
	return folder
}

// seedAlone empties a tablet, and starts it out of everyone's reach with only what the sticks hold.
func (s *site) seedAlone(i int, sticks ...string) (results []result) {
	s.wipe(i)
	s.split([]int{i})
	for _, stick := range sticks {
		results = append(results, s.try("", "import", s.nodes[i].folder, s.stick(stick)))
	}
	s.start(i)
	return results
}

// allButOneBlock needs a node that is alone to have all but the second block. Its reader from the start must wait
// there, since the post may have it.
func (s *site) allButOneBlock(i int) {
	before, after := s.follow(i, "1"), s.follow(i, fmt.Sprint(2*block+2))
	defer before.stop()
	defer after.stop()
	s.judge(i, after.awaitUpdate("old-1000"))
	s.sleep(10 * time.Second)
	expect(before.reached() >= block-1 && before.reached() < 2*block, "a reader at a damaged block has %v", before.now())
}

// written publishes 1,000 updates, and waits until an export would have them all.
func (s *site) written() {
	s.publish(post, series("old", 1000)...)
	s.reaches("old-1000", s.all()...)
	s.sleep(4 * time.Second)
}

func stickMendsThePost(s *site) {
	s.smallTablets()
	s.sleep(3 * time.Second)
	s.mustExport(post, "good")
	s.rot(s.log(post), 100)
	s.allBut(perHole, post)
	s.stop(post)
	// This damage is yet to be noticed.
	s.rot(s.log(post), 20000)
	s.run("import", s.nodes[post].folder, s.stick("good"))
	s.start(post)
	s.whole(post)
	s.goesOn(1, 2)
	// A tablet that has shed its history must not take that off the stick.
	s.sleep(4 * time.Second)
	s.export(1, "good")
	s.seedAlone(2, "good")
	s.whole(2)
}

func exportsOnlyAdd(s *site) {
	s.open(3)
	s.stop(3)
	s.publish(post, series("old", 1000)...)
	s.sleep(4 * time.Second)
	s.mustExport(post, "stick")
	s.stop(s.all()...)
	s.rot(s.log(post), 100)
	s.export(post, "stick")
	// Nor may a node that is behind, or empty, shorten it.
	s.export(3, "stick")
	s.wipe(2)
	s.export(2, "stick")
	r := s.seedAlone(2, "stick")[0]
	expect(r.err == nil, "the stick is spoilt: %v", r)
	s.whole(2)
	r = s.export(post, "new")
	expect(r.err != nil || strings.Contains(r.out+r.notices, "lacks"), "an export that lacks a block does not say so: %v", r)
	s.seedAlone(2, "new")
	s.allButOneBlock(2)
}

func twoBadSticks(s *site) {
	s.open(2)
	s.written()
	s.mustExport(1, "a")
	s.mustExport(2, "b")
	s.rot(s.segmentsOn("a"), 100)
	s.rot(s.segmentsOn("b"), 700)
	r := s.seedAlone(2, "a")[0]
	expect(r.err != nil, "the import of a damaged stick reports success: %v", r)
	s.allButOneBlock(2)
	s.seedAlone(2, "a", "b")
	s.whole(2)
	// Another export mends a stick.
	s.mustExport(1, "a")
	s.seedAlone(2, "a")
	s.whole(2)
}

// stickOfABranch leaves a stranded branch on a stick alone, and exports the other side to it.
func stickOfABranch(s *site) {
	s.fork()
	s.publish(post, series("west", 200)...)
	s.publish(spare, series("east", 300)...)
	s.sleep(4 * time.Second)
	s.mustExport(1, "stick")
	s.wipe(west...)
	s.export(spare, "stick")
	s.try("", "import", s.nodes[1].folder, s.stick("stick"))
	s.heal()
	s.start(1)
	s.whole(spare, 1, 4)
}

func sameDisk(s *site) {
	s.open(2)
	s.sleep(3 * time.Second)
	r := s.try("", "export", s.nodes[post].folder, filepath.Join(s.dir, "unmounted"))
	said := r.out + r.notices
	expect(strings.Contains(said, "same disk") && !strings.Contains(said, "can be removed"), "an export to the post's own disk says %v", r)
	r = s.export(post, "stick")
	expect(r.err == nil && !strings.Contains(r.out+r.notices, "same disk"), "an export to another disk says %v", r)
}

// interruptedSticks kills exports and imports at drawn moments, and then runs each again.
func interruptedSticks(s *site) {
	s.open(2)
	s.publish(post, series("old", 20000)...)
	s.sleep(4 * time.Second)
	s.wipe(2)
	for _, args := range [][]string{{"export", s.nodes[post].folder, s.stick("stick")}, {"import", s.nodes[2].folder, s.stick("stick")}} {
		for range 8 {
			ctx, stop := context.WithTimeout(s.ctx, time.Duration(10+s.random.IntN(120))*time.Millisecond)
			s.note("%s: %v", args[0], s.command(ctx, args...).Run())
			stop()
		}
		s.run(args...)
	}
	s.split(west[:2])
	s.start(2)
	s.whole(2)
}

func anotherSitesStick(s *site) {
	s.open(2)
	s.written()
	s.mustExport(post, "stick")
	s.run("site", "--dir", "other", "init", "--tablets", "2")
	stranger := s.place("other", "post")
	s.start(stranger)
	s.stop(stranger)
	r := s.try("", "import", s.nodes[stranger].folder, s.stick("stick"))
	expect(r.err != nil, "another site's stick was imported: %v", r)
	r = s.export(stranger, "stick")
	expect(r.err != nil, "an export went onto another site's stick: %v", r)
	s.seedAlone(2, "stick")
	s.whole(2)
}
