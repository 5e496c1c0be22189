// Package notices tells a reader that what it has read is on a branch which the stream has left, and where to go back to.
package notices

import (
	"tidecast/internal/protocol/ledger/authority"
	"tidecast/internal/protocol/ledger/debts"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/store"
)

// Node is what a Notifier needs of its node.
type Node interface {
	Term() *lineage.Term
	// Informed reports that a term which the node has not heard of is unknown to those in its reach too.
	Informed() bool
	// Delivered is the last update that a reader of the whole stream can have. Behind reports that much more is accepted.
	Delivered() uint64
	Behind() bool
	// Save makes the Memory durable. SavesFail reports that the last attempt failed.
	Save(done store.Done)
	SavesFail() bool
}

// Memory is what readers may have had from this node. It outlasts a crash.
type Memory struct {
	Reused []reused `json:",omitempty"`
	Told   told     `json:",omitzero"`
	// CutShort is Told as it stood at crashes, the highest of each term.
	CutShort []told `json:",omitempty"`
}

// Notifier judges the places of one node's readers.
type Notifier struct {
	// Delivered is the last update that any reader could have, under the term that the node was in. The node sets it.
	Delivered lineage.Cursor

	node    Node
	keys    *authority.Keys
	terms   *lineage.Tree
	account *debts.Account
	memory  *Memory
	telling telling
	unknown unknownTerms
}

// New is for a node that has just read its memory and its facts. The account is only read.
func New(node Node, keys *authority.Keys, terms *lineage.Tree, account *debts.Account, memory *Memory) *Notifier {
	n := &Notifier{node: node, keys: keys, terms: terms, account: account, memory: memory}
	n.recall()
	return n
}
