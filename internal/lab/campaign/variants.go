package campaign

import "cmp"

// Each of these, added to a seed, gives a variant of its trial.
const (
	withBooks   = 1 << 49 // the operator changes the site's book during the faults
	withTeams   = 1 << 50 // orders are addressed to teams
	observed    = 1 << 51 // a headquarters on slow links is an observer
	sickness    = 1 << 52 // some tablets are short of processor time, or have slow cards
	harsh       = 1 << 55 // the radios fade or stall
	boats       = 1 << 56 // one crew's tablet keeps losing its disk, its links and its time
	revokedPost = 1 << 57 // the first post is lost and revoked
	districts   = 1 << 58 // crews lose the post for long
	mixed       = 1 << 59 // two releases run side by side
	withFiles   = 1 << 60 // files are put
	crowded     = 1 << 61 // the site has a cell
)

// A variant either amends the trial that the seed draws without its bit, or stages one of its own.
type variant struct {
	bit   uint64
	amend func(*Trial)
	stage func(*drawing)
	// A campaign also runs it for each seed under below that leaves this remainder.
	below, oneIn, remainder uint64
}

var variants = []variant{
	{bit: withFiles, amend: func(t *Trial) { drawFiles(t.Scenario) }, below: districts, oneIn: 4, remainder: 3},
	{bit: withTeams, amend: addressTeams, below: withTeams, oneIn: 11, remainder: 4},
	{bit: withBooks, amend: drawBooks, below: withBooks, oneIn: 6, remainder: 5},
	{bit: mixed, amend: func(t *Trial) { t.MixReleases = true }, below: districts, oneIn: 5, remainder: 2},
	{bit: revokedPost, stage: (*drawing).drawRevokedPost, below: revokedPost, oneIn: 10, remainder: 7},
	{bit: crowded, stage: (*drawing).drawCrowd}, // see hasCrowd
	{bit: districts, stage: (*drawing).drawDistrict, below: boats, oneIn: 17, remainder: 9},
	{bit: boats, stage: (*drawing).drawBoat, below: boats, oneIn: 10, remainder: 4},
	{bit: observed, stage: (*drawing).drawObservers, below: withBooks, oneIn: 13, remainder: 6},
	{bit: sickness, stage: (*drawing).drawSickness, below: withBooks, oneIn: 47, remainder: 13},
	{bit: harsh, amend: func(t *Trial) { drawHarshRadio(t.Scenario) }, below: harsh, oneIn: 7, remainder: 1},
}

func (v variant) follows(seed uint64) bool { return seed < v.below && seed%v.oneIn == v.remainder }

func addressTeams(t *Trial) { t.Teams, t.UrgentEvery = 3, cmp.Or(t.UrgentEvery, 50) }
