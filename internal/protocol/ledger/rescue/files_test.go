package rescue

import (
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/fetch"
	"tidecast/internal/protocol/ledger/stretch"
)

// branchWithFile has 30 updates, and then parts up to a manifest with that counter.
func branchWithFile(manifest uint64) *history {
	branch := branchOf(30, 3)
	for counter := uint64(31); counter < manifest; counter++ {
		r := update(counter, 7)
		r.Bulk = true
		branch.add(r)
	}
	r, _ := update(manifest, 1).WithLabel(packet.Label{Subject: packet.FilePrefix + "map"})
	branch.add(r)
	return branch
}

func TestAManifestWaitsForPartsWhoseHolderLeftBetweenTheReadings(t *testing.T) {
	const manifest = 100
	for _, absence := range []fetch.Absence{0, 1} {
		branch, post := branchWithFile(manifest), newPost(t)
		whole := part(0, uint64(len(branch.packets)))
		post.pace = 10
		post.supply(branch, whole)
		post.absence = absence
		if post.run(time.Minute); slices.Contains(post.counters(), manifest) {
			t.Fatalf("the manifest is among %v", post.counters())
		}
		for post.absence = 0; post.now < 2*time.Minute; post.run(time.Second) {
			post.supply(branch, whole)
		}
		post.expectPublished(1, manifest)
	}
}

func TestOnlySmallFilesComeBackToAFairlyFullPost(t *testing.T) {
	for manifest, last := range map[uint64]uint64{32: 32, 300: 300, 1500: 30} {
		branch, post := branchWithFile(manifest), newPost(t)
		other, err := post.disk.Open("other", true)
		post.must(err)
		_, err = other.WriteAt(make([]byte, 37<<20), 0)
		post.must(err)
		for post.disk.SetCapacity(40 << 20); post.now < time.Minute; post.run(time.Second) {
			post.supply(branch, part(0, uint64(len(branch.packets))))
		}
		if post.expectPublished(1, last); post.rescuer.FilesAwaitRoom() != (last != manifest) {
			t.Errorf("with the manifest at %d, it is wrong about the room", manifest)
		}
	}
}

func TestAFileThatComesSlowerThanThePaceIsFetchedOnce(t *testing.T) {
	const manifest = 1000
	branch, post, sent := branchWithFile(manifest), newPost(t), 0
	whole := stretch.Set{part(0, uint64(len(branch.packets)))}
	post.pace = 40
	for ; post.now < 10*time.Minute && !slices.Contains(post.counters(), manifest); post.run(2 * time.Second) {
		post.claim(whole)
		for want := range post.rescuer.Wants {
			var block fetch.Block
			start := packet.BlockStart(want.From)
			sent += copy(block[:], branch.packets[start:])
			post.rescuer.Take(post.now, oldTerm, start, &block)
			break
		}
	}
	if post.expectPublished(1, manifest); sent != len(branch.packets) {
		t.Errorf("%d packets were fetched for a branch of %d", sent, len(branch.packets))
	}
}
