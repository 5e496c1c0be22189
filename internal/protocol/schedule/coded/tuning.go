package coded

import "time"

// Part of the wire format.
const (
	// windowBlocks is how many blocks a lane takes at once, from its oldest unfinished one.
	windowBlocks = 20
	// narrowBlocks is the width of the history lane while the live lane is open.
	narrowBlocks = 4
	// unlimited is the credit of a link that may send as much as it has.
	unlimited = 127
	// firm is set in a credit when all the links with credit hold the whole block, and so can use it.
	firm = 128
)

// Tuning. journal/mixtures-and-quotas.md has the measurements.
const (
	tick = 20 * time.Millisecond
	// inflowShare is the most of a peer's inflow that a link plans for.
	inflowShare = 0.995
	// A one-way link plans for no more than intakeMargin times its node's intake, and for clearing a backlog past
	// quietBacklog packets in clearIn, down to leastPlan of the post's pace.
	intakeMargin, leastPlan, quietBacklog = 1.02, 0.8, 12.0
	clearIn                               = 2 * time.Second
	// boost is the multiple of its own intake for which a peer far behind is given quotas.
	boost = 1.15
	// A link that repairs block after block is most likely only ahead of the other links of its cut. So its
	// wait rises with each repair, and falls with each block.
	firstRepair, quickestRepair, slowestRepair = 200 * time.Millisecond, 130 * time.Millisecond, 220 * time.Millisecond
	repairRise, repairFall                     = 20 * time.Millisecond, 4 * time.Millisecond
	// thriftFrom is the backlog, in blocks, from which a link saves air time rather than delay in a repair.
	thriftFrom = 0.75
	// narrowStride is the stride beyond which a link is well short of the stream.
	narrowStride = float32(1.1)
	// stepPatience and closingPatience are how long a block may stand still before a narrow link gets
	// ahead of it, and before it sends the last of its quota.
	stepPatience, closingPatience = 100 * time.Millisecond, 400 * time.Millisecond
	// lateAfter is the silence after which a block's next dimension is passed on whatever the quota.
	lateAfter = 40 * time.Millisecond
	// uncreditedDelay is the number of blocks by which a block loses priority without credit.
	uncreditedDelay = 1.5
	// firmPatience is how long a block may stand still before a link sends without a firm credit.
	firmPatience = 500 * time.Millisecond
	// roomyLoad is the largest share of a link that the stream may take for it to be a sole supplier.
	roomyLoad = 0.92

	// mixtureGap, eagerGap and restingGap are the least times before a frame with only a report: after
	// mixtures have arrived while the post is holding back, to a neighbour that sends data, and to one that does not.
	mixtureGap, eagerGap, restingGap = 10 * time.Millisecond, 50 * time.Millisecond, 55 * time.Millisecond
	// inviteAfter is how long a resting neighbour may stay ahead before it is asked to send; inviteThinAfter
	// is the same for one whose link cannot carry the whole stream.
	inviteAfter, inviteThinAfter = 70 * time.Millisecond, 500 * time.Millisecond
	// quietAfter is how long a lane may gain nothing, and stalledAfter its oldest block, before all are asked.
	quietAfter   = 60 * time.Millisecond
	stalledAfter = 150 * time.Millisecond
	// firstBackoff and maxBackoff bound how long a link that had to be invited is left sending.
	firstBackoff, maxBackoff = 400 * time.Millisecond, 2 * time.Minute
	// A stream counts as plain from mostlyPlain of its gains. One link may then supply all of it if it
	// brings partLead of them first, or wholeLead while sending nearly all.
	mostlyPlain, partLead, wholeLead = 0.4, 0.5, 0.3
	// mistakeWithin is how soon a rested link must be needed again for the rest to count as a mistake.
	mistakeWithin = 2 * time.Second

	// spareInflow is the multiple of the pace that a node's links must add up to before it gives credits
	// that are not firm.
	spareInflow = 1.25
	// waryFor is how long after a forgery only verified blocks are taken.
	waryFor = 3 * time.Second
	// cacheFor is how long a block that nobody uses stays in memory.
	cacheFor = time.Second
	// firstRelay is how long a node far behind first relays the live stream before it tries stopping.
	firstRelay = 10 * time.Second
)
