# A report passes earlier ones that a thief had accepted, with no mark

- State: fixed
- Kind: wrong
- Case: campaign seed 77154
- Found by: the campaign
- Test: `TestARescuedReportVouchesForNoneBeforeItUntilItsAuthorHasJoinedTheHistory`, and `TestTrialsThatOnceBrokeAPromise` with the kept trial of this name

**How it showed.** A tablet handed a report over just before word of the revocation reached it. The post numbered it among the earlier ones, which the tablet was sending again. That breaks `reports`. The seventh release passes this trial, by its timing.

**Cause.** A thief had accepted the tablet's reports 11 to 32, and a spare that followed him 34 to 54. Report 55 left 6 ms before the tablet changed branch, with the word that none waited before it. The rescue brought only the spare's. The gate found 54 in the log, and took that and the stale word as proof that all before it were there.
The first guess, that a recall leaves later parcels with the carrier, was wrong: it takes them back, but cannot reach pieces that have left. The seventh release's gate had the same rule.

**Fix.** A rescued report vouches for none before it, unless it has had its turn at this gate, or the next was made after its author had heard this term or the rescue. Otherwise the next is marked `passed`.

**What it cost.** After a heal, the first of a lane's waiting reports can be marked though it is in turn. To avoid that, each parcel would have to name its holder's term, and be sent again at every change of post. That was not tried.
