package message

import (
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
)

// The kinds that keep a panel, and ask it whether a spare may take over.
const (
	KindPanel Kind = iota + 16
	KindSeat
	KindCanvass
	KindConsent
	KindSecond
	KindBriefing
)

// Disk tells one life of a member's disk from the next. One that has lost anything takes a new name, and 0 is none.
type Disk uint16

// PanelID orders panels.
type PanelID struct {
	Term   packet.Term
	Serial uint32
}

// After reports that a is the newer.
func (a PanelID) After(b PanelID) bool {
	return a.Term.After(b.Term) || a.Term == b.Term && a.Serial > b.Serial
}

// Bidder is a spare that will count receipts in Term with no seat but that of its Second.
type Bidder struct {
	Term   packet.Term
	ID     site.ID
	Disk   Disk
	Second Second
}

// Second is a spare's neighbour, which can answer for it if it dies as a Bidder. It offers itself when it hears a Canvass.
type Second struct {
	ID   site.ID
	Disk Disk
}

// Panel lists, in its tail, the only disks whose receipts the post may count, and those that may take over. The post's key signs it, and it floods.
type Panel struct{ PanelID }

// Seat says that Voter, who signs it, has saved a panel and has promised no later term.
type Seat struct {
	PanelID
	Voter site.ID
	Disk  Disk
}

// Canvass floods from a Spare, who signs it, to ask the panel whether to bid. Unlike a ballot, it disturbs no post.
type Canvass struct {
	Spare site.ID
	Disk  Disk
	Round uint64
	// Promised is the newest ballot that it has heard of.
	Promised packet.Term
	// Returning says that it is the post for which the present one stands in.
	Returning bool
	// Standby says that it hears the post, and asks only for a Briefing and to be one of the panel's heirs.
	Standby bool
	// Member, with Standby, asks for the Briefing alone. It may also come from a member of the panel, or a spare with no appointment.
	// Timed asks for a Clock in it.
	Timed, Member bool
}

// Failing reports that it asks for nothing. It stands for the pulse of a post that has returned, but cannot write and so cannot open a term.
func (c Canvass) Failing() bool { return c.Returning && c.Standby }

// Briefing is the post's signed reply to a Canvass: its newest panel and its mark, at a time after that node started.
type Briefing struct {
	For    site.ID
	Round  uint64
	Panel  PanelID
	Marked uint64
}

// Clock is the tail of a spare's Briefing. Steps counts how often the post's clock has been set, since it then answers again.
type Clock struct {
	UnixMilli int64
	Steps     uint32
}

// Consent is a Voter's signed yes to a Canvass. It promises nothing.
type Consent struct {
	Spare site.ID
	Round uint64
	Voter site.ID
	Disk  Disk
	// Links is how many the voter has.
	Links uint8
	// Holder makes it no vote, but word that the signer holds a branch which waits for a post.
	Holder bool
}

func (Briefing) Kind() Kind { return KindBriefing }
func (Second) Kind() Kind   { return KindSecond }
func (Panel) Kind() Kind    { return KindPanel }
func (Seat) Kind() Kind     { return KindSeat }
func (Canvass) Kind() Kind  { return KindCanvass }
func (Consent) Kind() Kind  { return KindConsent }
