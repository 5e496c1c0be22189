package livemap

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnOrderIsWithdrawnWhenItsPostIsRevokedAfterItsBranchWasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, a := &forkedNode{}, newAtlas()
		node.accept(1, "")
		node.accept(2, "Cross")
		followFor(t, node, a, time.Second)
		node.fork(1, map[uint64]leftTerm{2: {shared: 1}})
		node.accept(9, "Stay")
		followFor(t, node, a, time.Minute)
		expectPanel(t, a, "Stay:", "Cross:unconfirmed")
		seen := a.changes("", 0)
		time.AfterFunc(30*time.Second, func() {
			node.change(func() { node.left = map[uint64]leftTerm{2: {shared: 1, void: true}} })
		})
		followFor(t, node, a, 35*time.Second)
		expectPanel(t, a, "Stay:", "Cross:withdrawn")
		if a.changes(seen.Edition, seen.Revision).Alerts == nil {
			t.Error("an open page is not told")
		}
	})
}

func TestEachOrderOfABranchIsJudgedByItsOwnTerm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, a := &forkedNode{}, newAtlas()
		node.accept(1, "", "Before the theft")
		node.accept(2, "Cross", "Said to be recovered")
		node.stream[3].Recovered, node.stream[3].Origin = true, cursorAt(7, 1)
		node.accept(3, "The crew's own", "Recovered from the thief")
		node.stream[5].Recovered, node.stream[5].Origin = true, cursorAt(8, 2)
		followFor(t, node, a, time.Second)
		node.fork(1, map[uint64]leftTerm{1: {shared: 1}, 2: {shared: 1, void: true}, 3: {shared: 1, void: true, honest: true}})
		followFor(t, node, a, time.Millisecond)
		expectPanel(t, a, "The crew's own:unconfirmed", "Before the theft:unconfirmed",
			"Recovered from the thief:withdrawn", "Cross:withdrawn", "Said to be recovered:withdrawn")
	})
}

func TestWhatAThiefRecoveredIsNotWithdrawnWhileItsBranchIsOwed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, a := &forkedNode{}, newAtlas()
		node.accept(1, "")
		node.accept(2, "Cross", "Evacuate")
		node.stream[2].Recovered, node.stream[2].Origin = true, cursorAt(7, 1)
		followFor(t, node, a, time.Second)
		node.fork(1, map[uint64]leftTerm{1: {shared: 1, owed: true}, 2: {shared: 1, void: true}})
		followFor(t, node, a, time.Minute)
		expectPanel(t, a, "Evacuate:unconfirmed", "Cross:withdrawn")
		node.fork(1, map[uint64]leftTerm{1: {shared: 1}, 2: {shared: 1, void: true}})
		followFor(t, node, a, time.Minute)
		expectPanel(t, a, "Cross:withdrawn", "Evacuate:withdrawn")
	})
}

func TestAThiefsOrderIsWithdrawnThoughTheNodeHasForgottenHisTerm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, name := &forkedNode{}, filepath.Join(t.TempDir(), "map.json")
		run := func(want ...string) {
			file, err := openState(name)
			if err != nil {
				t.Fatal(err)
			}
			defer file.close()
			followFor(t, node, file.atlas, 10*time.Second)
			expectPanel(t, file.atlas, want...)
			if err := file.saveLast(); err != nil {
				t.Fatal(err)
			}
		}
		node.accept(2, "Cross")
		run("Cross:")
		node.fork(0, map[uint64]leftTerm{2: {isForgotten: true}})
		node.accept(9, "Stay")
		run("Stay:", "Cross:unconfirmed")
		node.change(func() { node.left = map[uint64]leftTerm{2: {isForgotten: true, isRevoked: true}} })
		run("Stay:", "Cross:withdrawn")
	})
}

func TestAThiefsOrderIsWithdrawnThoughTheNodeForgetsHisTermAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, a := &forkedNode{}, newAtlas()
		time.AfterFunc(askGap/4, func() { node.change(func() { node.accept(2, "Cross") }) })
		followFor(t, node, a, askGap*3/4)
		expectPanel(t, a, "Cross:")
		node.fork(0, map[uint64]leftTerm{2: {isForgotten: true, isRevoked: true}})
		node.accept(9, "Stay")
		followFor(t, node, a, 10*time.Second)
		expectPanel(t, a, "Stay:", "Cross:withdrawn")
	})
}
