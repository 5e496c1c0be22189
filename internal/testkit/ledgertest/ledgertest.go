// Package ledgertest has what a part of the ledger needs to be tested without the rest.
package ledgertest

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/authority"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/store"
)

// Capacity is that of a Node's packets.
const Capacity = 64

// Node is a member's keys, log and disk. The disk does nothing until Work.
type Node struct {
	Now    time.Duration
	Keys   *authority.Keys
	Folder *vfs.Sim
	Log    *store.Log
	jobs   []func()
}

// Site returns the nodes of a new site. The first is the post.
func Site(t testing.TB, count int) (nodes []*Node) {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	random, names := rand.NewChaCha8([32]byte{}), make([]string, count)
	office, err := site.NewAuthority(random)
	must(err)
	for i := range names {
		names[i] = fmt.Sprint("node", i)
	}
	members, err := office.Enrol(random, names)
	must(err)
	for _, me := range members {
		n := &Node{Keys: authority.New(me, message.NewNotary(me.Site, nil), new(lineage.Tree)), Folder: vfs.NewSim(1)}
		n.Log, err = store.Open(0, store.Config{FS: n.Folder, Disk: n, Site: me.Site, MaxPacket: Capacity + packet.MaxOverhead})
		must(err)
		nodes = append(nodes, n)
	}
	return nodes
}

// OpenTerm has the post open a first term, and every node hear of it.
func OpenTerm(nodes []*Node) {
	post := nodes[0].Keys
	opening := post.Sign(message.Opening{Term: packet.Term{Count: 1, Nonce: 1}}, post.Appointment)
	for _, n := range nodes {
		n.Keys.Apply(opening)
	}
}

// Term is the newest that the node knows, or nil.
func (n *Node) Term() *lineage.Term { return n.Keys.Terms().Newest() }

// Run makes the node a store.Runner.
func (n *Node) Run(work func() error, done store.Done) {
	n.jobs = append(n.jobs, func() { done(n.Now, work()) })
}

// Work does the disk's jobs, and those that follow from them.
func (n *Node) Work() {
	for len(n.jobs) > 0 {
		job := n.jobs[0]
		n.jobs = n.jobs[1:]
		job()
	}
}

// Fill gives the log so many packets of the node's term, each with one update.
func (n *Node) Fill(packets uint64) {
	packer := packet.NewPacker(Capacity, n.Term().Term)
	for i := n.Log.End(); i < packets; i++ {
		packer.Start(i, i)
		packer.Add(packet.Record{Counter: i + 1}, 0, false)
		n.Log.Put(n.Now, i, packer.Append(nil))
	}
}
