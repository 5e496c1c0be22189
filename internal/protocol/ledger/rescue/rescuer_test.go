package rescue

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/fetch"
	"tidecast/internal/testkit/longtest"
)

func TestABranchIsPublishedInOrderWithItsOrigins(t *testing.T) {
	branch, post := branchOf(50, 3), newPost(t)
	post.supply(branch, part(0, 150))
	post.run(10 * time.Second)
	post.expectPublished(1, 50)
	for i, record := range post.stream.updates {
		if record.Origin != (packet.Origin{Term: oldTerm, Seq: uint64(i + 1)}) || !bytes.Equal(record.Body, branch.updates[i].Body) {
			t.Fatalf("update %d came back as %+v", i+1, record)
		}
	}
	if !post.Claims.Settled.Covers(part(0, 150)) || post.Unsettled() != 0 {
		t.Errorf("%v is settled", post.Claims.Settled)
	}
}

func TestALongerCopyIsFetchedOnlyForWhatItAdds(t *testing.T) {
	branch, post := branchOf(200, 1), newPost(t)
	post.supply(branch, part(0, 100))
	post.run(10 * time.Second)
	if sent := post.supply(branch, part(0, 200)); sent != 100 {
		t.Errorf("%d packets were fetched", sent)
	}
	post.run(10 * time.Second)
	post.expectPublished(1, 200)
}

func TestAHolderThatComesLateGetsItsSettlementWithNoFetch(t *testing.T) {
	branch, post := branchOf(100, 1), newPost(t)
	post.supply(branch, part(0, 100))
	post.run(10 * time.Second)
	post.rescuer.listed = nil // as after a round for another branch
	round := post.Claims.Latest.Count
	sent := post.supply(branch, part(0, 90))
	if post.run(10 * time.Second); sent > 0 || post.Claims.Latest.Count != round+1 {
		t.Errorf("%d packets were fetched, and %d rounds begun", sent, post.Claims.Latest.Count-round)
	}
}

// Update 13 lies in packets 60 to 64, and each holder has only one of those blocks.
func TestAnUpdateAcrossTwoHoldersComesBackWhicheverIsFirst(t *testing.T) {
	branch := branchOf(20, 5)
	post := newPost(t)
	post.supply(branch, part(0, 64))
	post.run(time.Minute)
	post.expectPublished(1, 12)
	post.supply(branch, part(64, 100))
	post.run(time.Minute)
	post.expectPublished(1, 20)

	post = newPost(t)
	post.supply(branch, part(64, 100))
	post.run(patience / 2)
	post.expectPublished() // the gap may yet fill
	post.run(time.Minute)
	if post.expectPublished(14, 20); post.Claims.Settled.Covers(part(64, 65)) {
		t.Error("the end of an update that is yet to be published is settled")
	}
	post.supply(branch, part(0, 64))
	post.run(time.Minute)
	post.expectPublished(14, 20, 1, 13)
}

// A holder has found update 13 in the stream and dropped its start. In a later term it claims the rest again.
func TestTheEndOfAnUpdateThatTheStreamHasIsSettledWithoutItsStart(t *testing.T) {
	branch, post := branchOf(20, 5), newPost(t)
	post.accept(packet.Record{Counter: 13, Body: []byte("thirteen"), Recovered: true})
	post.supply(branch, part(64, 100))
	post.run(time.Minute)
	if !post.Claims.Settled.Covers(part(64, 100)) {
		t.Errorf("only %v is settled, so the holder claims its branch for good", post.Claims.Settled)
	}
}

func TestAMissingPacketHoldsUpNoOtherBatch(t *testing.T) {
	branch, post := branchOf(200, 1), newPost(t)
	post.supply(branch, part(0, 100), part(101, 200))
	post.run(time.Minute)
	if post.expectPublished(1, 100, 102, 200); post.Unsettled() != 0 {
		t.Error("the post counts a branch of which it can publish no more")
	}
	post.supply(branch, part(64, 128))
	post.run(time.Minute)
	post.expectPublished(1, 100, 102, 200, 101, 101)
}

func TestAForgedBlockIsNeitherKeptNorGivenUp(t *testing.T) {
	branch, post := branchOf(10, 1), newPost(t)
	forged := *branch
	forged.packets = append([][]byte{branch.packets[1]}, branch.packets[1:]...)
	post.supply(&forged, part(0, 10))
	var block fetch.Block
	copy(block[:], forged.packets)
	if verdict := post.rescuer.Take(post.now, oldTerm, 0, &block); verdict != fetch.Forged {
		t.Errorf("the verdict is %v", verdict)
	}
	post.expectPublished()
	post.supply(branch, part(0, 10))
	post.run(time.Second)
	post.expectPublished(1, 10)
}

func TestAnUpdateThatMayLieInAHoleIsNotSettledUntilItIsPublished(t *testing.T) {
	branch, post := branchOf(200, 1), newPost(t)
	post.fate = func(record packet.Record) Fate { return map[uint64]Fate{70: InHole}[record.Counter] }
	post.supply(branch, part(0, 200))
	post.run(time.Minute)
	post.expectPublished(1, 69, 71, 200)
	if post.Unsettled() != 1 || post.Claims.Settled.Covers(part(69, 70)) {
		t.Errorf("%v is settled", post.Claims.Settled)
	}
	post.fate = nil
	post.run(time.Minute)
	post.expectPublished(1, 69, 71, 200, 70, 70)
}

func TestABusyPostIsPassedByNoLaterUpdate(t *testing.T) {
	branch, post := branchOf(200, 1), newPost(t)
	post.fate = func(record packet.Record) Fate { return map[uint64]Fate{70: Busy}[record.Counter] }
	post.supply(branch, part(0, 200))
	post.run(time.Minute)
	if post.expectPublished(1, 69); len(post.Claims.Settled) > 0 {
		t.Errorf("%v is settled", post.Claims.Settled)
	}
	post.fate = nil
	post.run(time.Second)
	post.expectPublished(1, 200)
}

func TestAClaimEndsWhenNobodyInReachHasItsPackets(t *testing.T) {
	post := newPost(t)
	post.supply(&history{}, part(64, 200))
	if post.run(time.Minute); post.Unsettled() != 1 {
		t.Fatal("a branch that may be on its way is not counted")
	}
	post.absence = fetch.Unfound
	if post.run(time.Minute); post.Unsettled() != 0 || post.Claims.Latest.Count != 1 || len(post.Claims.Settled) > 0 {
		t.Errorf("after %d rounds, %v is claimed and %v settled", post.Claims.Latest.Count, post.Claims.Claimed, post.Claims.Settled)
	}
}

func TestALongBranchTakesLittleMemoryAndNoneOfThePostsDisk(t *testing.T) {
	longtest.Only(t)
	branch, post := branchOf(fetchAhead/3, 7), newPost(t)
	for sent := 1; sent > 0; post.run(time.Second) {
		if sent = post.supply(branch, part(0, uint64(len(branch.packets)))); sent > fetchAhead {
			t.Fatalf("%d packets were wanted at once", sent)
		}
		post.expectHeld()
	}
	if post.expectPublished(1, fetchAhead/3); len(post.rescuer.blocks) > 2 {
		t.Errorf("it keeps %d blocks", len(post.rescuer.blocks))
	}
}

func TestAPostPublishesAndSweepsABranchOfItsOwn(t *testing.T) {
	post := newHolder(t, branchOf(50, 3))
	post.rescuer = NewRescuer(post.Shelf, post, post)
	post.run(10 * time.Second)
	post.expectPublished(1, 50)
	post.expectHeld()
}

func TestABranchThatWaitsForAHoleDoesNotPileUpInMemory(t *testing.T) {
	longtest.Only(t)
	branch, post := branchOf(fetchAhead/3, 7), newPost(t)
	all := part(0, uint64(len(branch.packets)))
	post.fate = func(packet.Record) Fate { return InHole }
	for range 6 {
		post.supply(branch, all)
		post.run(4 * time.Second)
	}
	if kept := post.rescuer.fetched.Count(); kept > fetchAhead || post.Unsettled() != 1 {
		t.Fatalf("it keeps %d packets, and counts %d branches", kept, post.Unsettled())
	}
	post.fate = nil
	for range 4 {
		post.run(patience)
		post.supply(branch, all)
	}
	post.expectPublished(1, fetchAhead/3)
}

// inTurns is a branch of 62 packets, and then one packet for each of those turns.
func inTurns(turns ...packet.Record) *history {
	branch, packer, packed := branchOf(62, 1), packet.NewPacker(capacity, oldTerm), map[uint64]int{}
	for _, record := range turns {
		n := uint64(len(branch.packets))
		packer.Start(n, uint64(len(branch.updates)))
		size, whole := packer.Add(record, packed[record.Counter], false)
		packed[record.Counter] += size
		start := packet.BlockStart(n)
		if branch.packets = append(branch.packets, digestOf(start, branch.packets[start:]).Sign(packer.Append(nil), secret)); whole {
			branch.updates = append(branch.updates, record)
		}
	}
	return branch
}

// Update 100 lies in packets 62 and 65, and update 101 in 63 and 64. The stream has only the first.
func TestAKnownEndDoesNotSettleAnUpdateThatTakesTurnsWithIt(t *testing.T) {
	known, other, post := update(100, 2), update(101, 2), newPost(t)
	other.Publisher = packet.Publisher{2}
	post.accept(known)
	post.supply(inTurns(known, other, other, known), part(64, 66))
	if post.run(time.Minute); post.Claims.Settled.Covers(part(64, 65)) {
		t.Error("the end of an update that is yet to be published is settled")
	}
}

// Update 1000 lies in packets 62 and 128, with small ones between.
func TestAKnownEndDoesNotSettlePacketsThatComeLater(t *testing.T) {
	known, post := update(1000, 2), newPost(t)
	known.Publisher = packet.Publisher{2}
	turns := []packet.Record{known}
	for counter := range uint64(65) {
		turns = append(turns, update(63+counter, 1))
	}
	branch := inTurns(append(turns, known)...)
	post.accept(known)
	post.supply(branch, part(128, 129))
	post.run(time.Minute)
	post.supply(branch, part(64, 128))
	if post.run(time.Second); post.Claims.Settled.Covers(part(100, 101)) && !slices.Contains(post.counters(), 101) {
		t.Error("an update is settled before it is published")
	}
}

func TestAPostThatFindsDamageTakesBackItsSettlements(t *testing.T) {
	branch, post := branchOf(100, 1), newPost(t)
	post.supply(branch, part(0, 100))
	post.run(10 * time.Second)
	post.log.Withdraw(post.now, 7, 8)
	post.stream.updates[7].Counter = 0
	if post.run(10 * time.Second); len(post.Claims.Settled) > 0 {
		t.Fatalf("%v is still settled", post.Claims.Settled)
	}
	post.supply(branch, part(0, 100))
	if post.run(10 * time.Second); post.counters()[len(post.counters())-1] != 8 || !post.Claims.Settled.Covers(part(0, 100)) {
		t.Errorf("the stream has %v, and %v is settled", post.counters(), post.Claims.Settled)
	}
}

// A report lies in packets 62 and 193. A photo begins in 192 and ends in 270, so the block after the report's end needs nothing before 192.
func reportBeforePhoto() *history {
	report, photo := update(1<<15, 2), update(1<<14, 2)
	report.Publisher, photo.Publisher = packet.Publisher{2}, packet.Publisher{3}
	turns := []packet.Record{report}
	for counter := range uint64(205) {
		if turns = append(turns, update(63+counter, 1)); counter == 128 {
			turns = append(turns, photo, report)
		}
	}
	return inTurns(append(turns, photo)...)
}

func TestTheSettledStartOfAnUpdateIsKeptWhileItsEndWaits(t *testing.T) {
	branch, post := reportBeforePhoto(), newPost(t)
	post.supply(branch, part(0, 128))
	post.run(time.Minute)
	post.fate = func(record packet.Record) Fate { return map[uint64]Fate{1 << 15: InHole}[record.Counter] }
	post.supply(branch, part(128, 271))
	post.run(time.Minute)
	post.fate = nil
	if post.run(time.Minute); !slices.Contains(post.counters(), 1<<15) {
		t.Errorf("the report is not among the %d updates of the stream", len(post.counters()))
	}
}

func TestABranchThatTheLogHasAlreadyIsLookedUpInShortTurns(t *testing.T) {
	const updates = 2 * mostSearched
	branch, post := branchOf(updates, 1), newPost(t)
	post.accept(branch.updates...)
	lookups, all := map[time.Duration]int{}, 0
	post.fate = func(packet.Record) Fate {
		lookups[post.now]++
		return Taken
	}
	for _, r := range branch.updates { // as from one block of short updates
		post.rescuer.ready = append(post.rescuer.ready, stranded{Record: r})
	}
	post.supply(branch, part(0, 1))
	post.run(time.Second)
	for _, count := range lookups {
		if all += count; count > mostSearched {
			t.Errorf("one turn looked up %d", count)
		}
	}
	if all < updates {
		t.Errorf("only %d were looked up", all)
	}
}

func TestALongBranchsFilesComeLastAndLeaveTheStreamItsRoom(t *testing.T) {
	branch, post := branchOf(30, 3), newPost(t)
	for counter := uint64(31); counter <= 101; counter++ {
		r := update(counter, 7)
		if r.Bulk = counter < 100; counter == 100 {
			r, _ = r.WithLabel(packet.Label{Subject: packet.FilePrefix + "map"})
		}
		branch.add(r)
	}
	whole := part(0, uint64(len(branch.packets)))
	for post.pace = 10; post.now < time.Minute; post.run(time.Second) {
		post.supply(branch, whole)
	}
	if post.expectPublished(1, 30, 101, 101, 31, 100); post.share != fileShare || !post.Claims.Settled.Covers(whole) {
		t.Errorf("the file had %v of the pace, and %v is settled", post.share, post.Claims.Settled)
	}
}

func TestABranchsFilesWaitWhileThePostsDiskIsNearlyFull(t *testing.T) {
	branch, post := branchOf(30, 3), newPost(t)
	for counter := uint64(31); counter <= 41; counter++ {
		r := update(counter, 7)
		r.Bulk = counter < 41
		branch.add(r)
	}
	other, err := post.disk.Open("other", true)
	if err == nil {
		_, err = other.WriteAt(make([]byte, 19<<20), 0)
	}
	if err != nil {
		t.Fatal(err)
	}
	supplyWithin := func(capacity int64) {
		post.disk.SetCapacity(capacity)
		for range 30 {
			post.supply(branch, part(0, uint64(len(branch.packets))))
			post.run(time.Second)
		}
	}
	supplyWithin(20 << 20)
	post.expectPublished(1, 30, 41, 41)
	supplyWithin(40 << 20)
	post.expectPublished(1, 30, 41, 41, 31, 40)
}

func TestAFilesRemovalStaysBehindAManifestThatWasLeftOut(t *testing.T) {
	branch, post := branchOf(100, 1), newPost(t)
	for i, name := range []string{"map", "map", "plan"} {
		r := update(uint64(101+i), 1)
		if i > 0 {
			r.Body = nil
		}
		r, _ = r.WithLabel(packet.Label{Subject: packet.FilePrefix + name, Removes: i > 0})
		branch.add(r)
	}
	for counter := uint64(104); counter <= 200; counter++ {
		branch.add(update(counter, 7))
	}
	for post.pace = 10; post.now < time.Minute; post.run(time.Second) {
		post.supply(branch, part(0, uint64(len(branch.packets))))
	}
	post.expectPublished(1, 100, 103, 200, 101, 102)
}
