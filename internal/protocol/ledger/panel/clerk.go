package panel

import (
	"bytes"
	"encoding/binary"
	"io"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/authority"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/store"
)

// Minutes are what a node must remember of the panel.
type Minutes struct {
	// Panel is the newest that it has heard of, as signed.
	Panel  []byte         `json:",omitempty"`
	Disk   message.Disk   `json:",omitempty"`
	Bidder message.Bidder `json:",omitzero"`
	// Unused is as in message.Traits. A folder that was put back has forgotten as much as an empty one.
	Unused bool `json:",omitempty"`
	// Upgraded is as in message.Traits.
	Upgraded bool `json:",omitempty"`
	// LockChanged is when the folder's lock file last changed. A node never touches that file, and most copies do.
	LockChanged int64 `json:",omitempty"`
}

// Node is the replica that a Clerk works for, and its links.
type Node interface {
	// Save makes the Minutes durable, and SaveSoon does so with whatever is saved next.
	Save(done store.Done)
	SaveSoon(now time.Duration)
	Tell(port control.Port, subject uint64, raw []byte, urgency control.Urgency)
	Spread(except control.Port, subject uint64, raw []byte, urgency control.Urgency)
	// Seated hands the post a seat for one of its own panels.
	Seated(now time.Duration, seat message.Seat)
}

// Clerk keeps the newest panel at one node, passes it on, and takes the members' seats back the way that it came.
type Clerk struct {
	node    Node
	keys    *authority.Keys
	minutes *Minutes
	random  io.Reader

	newest   Panel
	upstream control.Port
	heeding  bool // the Bidder is on its way to the disk
	briefing *message.Briefing
	// passed has the serial of each member's last seat, in the newest panel's term.
	passed map[site.ID]uint32
	// heard has each neighbour's last panel, which may count once this node knows more.
	heard [control.MaxPorts][]byte
}

// NewClerk goes on from what was saved.
func NewClerk(node Node, keys *authority.Keys, minutes *Minutes, random io.Reader) *Clerk {
	return &Clerk{node: node, keys: keys, minutes: minutes, random: random, newest: decode(minutes.Panel), upstream: control.Here, passed: map[site.ID]uint32{}}
}

// Start gives a name to a disk that has none, or whose lock file has been copied. It reports the second.
func (c *Clerk) Start(folder vfs.FS) (copied bool) {
	c.keys.NotePanel(c.newest.IDs())
	var changed int64
	if disk, stamped := folder.(vfs.Stamped); stamped {
		changed = disk.Changed(vfs.LockName)
	}
	if copied = c.minutes.Disk != 0 && c.minutes.LockChanged != changed; copied || c.minutes.Disk == 0 {
		c.minutes.Unused = c.minutes.Unused || c.minutes.LockChanged != 0 && c.minutes.LockChanged != changed
		c.minutes.LockChanged = changed
		c.rename()
	}
	return copied
}

// Disown takes its name from a disk that may have been put back from a copy. It comes before Start.
// touched says that some tool has surely been at the folder, which otherwise may only be young.
func (c *Clerk) Disown(touched bool) {
	c.minutes.Disk, c.minutes.Unused = 0, c.minutes.Unused || touched
}

// rename makes this node a stranger to every panel so far. It votes again once a post has had its receipts, and has seated it.
func (c *Clerk) rename() {
	c.briefing = new(message.Briefing) // a new name has no past to forget
	for was := c.minutes.Disk; c.minutes.Disk == was || c.minutes.Disk == 0; {
		if err := binary.Read(c.random, binary.BigEndian, &c.minutes.Disk); err != nil {
			panic(err) // under its old name it would vouch for what it has lost
		}
	}
}

// Me is this node as a member.
func (c *Clerk) Me() Member {
	me := c.keys.Me()
	return Member{me.ID, c.minutes.Disk, [len(Member{}.Key)]byte(me.SignKey)}
}

// Newest is the newest panel that this node has heard of.
func (c *Clerk) Newest() Panel { return c.newest }

// Standing is Newest, or none if its word proves nothing, since a forced term lies between it and the newest term.
func (c *Clerk) Standing() Panel {
	newest, own := c.keys.Terms().Newest(), c.keys.Terms().Find(c.newest.ID.Term)
	if !lineage.Unforced(newest, own) {
		return Panel{}
	}
	standing := c.newest
	if standing.Heirs == nil && isOfEarlierRelease(c.minutes.Panel) {
		standing.Heirs = Lives{{ID: own.Holder}}
	}
	return standing
}

// Signer returns the member of the newest panel who has signed a message, unless that is revoked.
func (c *Clerk) Signer(id site.ID, disk message.Disk, raw []byte) (Member, bool) {
	m, found := c.newest.Find(id, disk)
	return m, found && c.keys.SignedByMember(&site.Member{ID: id, SignKey: m.Key[:]}, raw)
}

// Joined tells a new neighbour of the panel.
func (c *Clerk) Joined(port control.Port) {
	if c.minutes.Panel != nil {
		c.node.Tell(port, 0, c.minutes.Panel, control.Now)
	}
}

// Left says that a link has ended. The post asks again for any seat that is lost with it.
func (c *Clerk) Left(port control.Port) {
	if c.heard[port] = nil; c.upstream == port {
		c.upstream = control.Here
	}
}

// Learned brings the panel into line with the node's facts.
func (c *Clerk) Learned(now time.Duration) {
	if c.keys.Void(c.newest.ID.Term) { // it took the place of a true one, which this node may have vouched for
		c.newest, c.minutes.Panel = Panel{}, nil
		c.rename()
		c.node.Save(nil)
	}
	for port, raw := range c.heard {
		c.take(now, control.Port(port), raw)
	}
}

// HeardPanel takes a panel from a neighbour, or from control.Here at the post.
func (c *Clerk) HeardPanel(now time.Duration, from control.Port, raw []byte) {
	if raw = bytes.Clone(raw); from != control.Here {
		if last := decode(c.heard[from]).ID; decode(raw).ID.After(last) || c.keys.Void(last.Term) {
			c.heard[from] = raw
		}
	}
	c.take(now, from, raw)
}

func (c *Clerk) take(now time.Duration, from control.Port, raw []byte) {
	heard := decode(raw)
	id, me := heard.ID, c.Me()
	if !id.After(c.newest.ID) || c.keys.Void(id.Term) || !c.keys.SignedByPost(id.Term, raw) {
		return
	}
	if id.Term != c.newest.ID.Term {
		clear(c.passed)
	}
	isSecond := c.minutes.Bidder.Term == id.Term && c.minutes.Bidder.Second == message.Second{ID: me.ID, Disk: me.Disk}
	c.newest, c.minutes.Panel, c.upstream = heard, raw, from
	c.minutes.Upgraded = c.minutes.Upgraded && from != control.Here // a post hears no pulse
	c.keys.NotePanel(heard.IDs())
	if c.node.Spread(from, 0, raw, control.Soon); !heard.Has(me.ID, me.Disk) && !isSecond && !c.keys.Me().IsPost() {
		c.node.SaveSoon(now)
		return
	}
	c.node.Save(func(now time.Duration, err error) {
		if err == nil && c.keys.Ballot.Term == id.Term && c.keys.Outdated() == nil {
			c.HeardSeat(now, c.keys.Sign(message.Seat{PanelID: id, Voter: me.ID, Disk: me.Disk}, nil))
		}
	})
}

// isOwn is for a post that has only the shared key, and so is no appointee.
func (c *Clerk) isOwn(seat message.Seat, raw []byte) bool {
	me := c.keys.Me()
	return seat.Voter == me.ID && c.upstream == control.Here && c.keys.SignedByMember(&me.Member, raw)
}

// HeardSeat counts a seat at the post, and elsewhere passes it on.
func (c *Clerk) HeardSeat(now time.Duration, raw []byte) {
	seat, _, ok := message.Decode[message.Seat](raw)
	if !ok || seat.Term != c.newest.ID.Term || seat.Serial > c.newest.ID.Serial || seat.Serial <= c.passed[seat.Voter] {
		return
	}
	if _, signed := c.Signer(seat.Voter, seat.Disk, raw); !signed && !c.keys.SignedByAppointee(seat.Voter, raw) && !c.isOwn(seat, raw) {
		c.heardSecond(now, seat, raw)
		return
	}
	if c.passed[seat.Voter] = seat.Serial; c.upstream == control.Here {
		c.node.Seated(now, seat)
	} else {
		c.node.Tell(c.upstream, uint64(seat.Voter), raw, control.Now)
	}
}
