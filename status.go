package tidecast

import (
	"context"
	"log/slog"

	"tidecast/internal/node"
)

// Status is what a node knows of the stream and its links. Times are in seconds, and rates are a second.
//
// Fields: Name, Site, Uptime, Number, Version, Level, OldestLevel, NewestLevel, Warnings, Role, State, Accepting, Reason, OnlyNewKeys, Term, Post, Sure, ForcedSteps, StandIn, Panel,
// Takeover, PostContact, PostHeard, PreviousPost, PostChanged, NextPost, HighestMember, Revoked, Key, RevokedKeys, Unanswered, Awaited,
// Delivered, Cursor, PostTime, PostNow, Stale, NeverCurrent, LiveStale, HistoryMissing, WaitingFor, Packets, PacketsMade, Pace,
// HoldingBack, Limit, FallingBehind, MinRate, MinRateSet, Observer, Book, BookMayHelp, WorstLag, Slowest, LagUnknown, Waiting, PostWait, Stranded, Withheld, LogBytes, DiskFree, DiskTrouble,
// RadioTrouble, Links, Counters.
//
// Methods: Forced.
// See [tidecast/internal/node.Status] for what each means.
type Status = node.Status

// Limit is the packets a second that the post may admit, and the rule that allows no more.
//
// Fields: Rate, Rule, Tablet.
// See [tidecast/internal/node.Limit] for what each means.
type Limit = node.Limit

// Wait is the updates from First to Last, which the node is fetching for a reader. Where the node
// holds none after them, Last is a lower limit.
//
// Fields: First, Last, OutOfReach.
// See [tidecast/internal/node.Wait] for what each means.
type Wait = node.Wait

// LinkStatus is one authenticated link.
//
// Fields: Peer, SendRate, UsefulIn, RoundTrip, Silence, Path, PathBytes, Version, Forger.
// See [tidecast/internal/node.LinkStatus] for what each means.
type LinkStatus = node.LinkStatus

// Counters are totals since the node started.
//
// Fields: FramesSent, FramesReceived, DataReceived, DataWasted, Damaged, Forged, BytesRead, Unsent.
// See [tidecast/internal/node.Counters] for what each means.
type Counters = node.Counters

// Status returns the node's view. Its only error is ErrClosed.
func (n *Node) Status() (Status, error) { return n.inner().Status() }

// The values of Status.PostContact.
const (
	// PostHeard is also what the post says of itself, while it has a link.
	PostHeard = node.PostHeard
	// PostSilent means that all of the post's own neighbours are in this node's reach, and have lost it. It has stopped, or has been moved.
	PostSilent = node.PostSilent
	// PostLost means that this node has links but hears no post. It cannot tell whether the post has stopped, or is only out of reach.
	PostLost = node.PostLost
	// CutOff means that this node has no link.
	CutOff = node.CutOff
	// Searching is said in a node's first seconds, until it knows better.
	Searching = node.Searching
	// Revoked means that this node has been shut out, and hears no post for that reason. Moving would not help.
	Revoked = node.Revoked
)

// PostContacts lists them.
var PostContacts = node.PostContacts

// Overview is the site as its post sees it: rates, what limits them, and each tablet's last report.
type Overview = node.Overview

// Overview returns nil on any node but the post. Its only error is ErrClosed.
func (n *Node) Overview() (*Overview, error) { return n.inner().Overview() }

// Member is somebody that a node knows of. Two copies of a site's key can give out one number or name, so only
// the key tells members apart.
//
// Fields: Number, Name, Key, Listed, Revoked, Appointed, Teams, CallSign, OffDuty, Unsure, Observer.
// See [tidecast/internal/node.Member] for what each means.
type Member = node.Member

// Members lists those that the node knows of: from its roster, a link, a report, a revocation or a newer roster elsewhere.
func (n *Node) Members() ([]Member, error) { return n.inner().Members() }

// LogChanges logs each change of the node's role, state, disk and warnings, and on the post of its tablets'
// states, until ctx ends or the node is closed. A healthy node is silent, and no subject can flood the log.
func (n *Node) LogChanges(ctx context.Context, logger *slog.Logger) {
	n.inner().LogChanges(ctx, logger)
}
