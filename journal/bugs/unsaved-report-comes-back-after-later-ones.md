# A report whose save had failed comes back from an old disk, after later ones

- State: fixed
- Kind: wrong
- Case: campaign seed 4611686018504898027
- Found by: the campaign
- Test: `TestAReportThatTheDiskMayHaveKeptKeepsItsTurn`, and `TestTrialsThatOnceBrokeAPromise` with the kept trial of this name

**How it showed.** A tablet's fourth report is published after its ninth, which breaks `reports`. The seventh release passes this trial, by its timing.

**Cause.** The save failed and could not be taken back. The node told its caller of the doubt, but then dropped the report as if it had refused it, so no later one named it as coming first. Its bytes had reached the disk, and a copy of that disk was later put back.

**Fix.** Only a report that no restart can find is dropped. One in doubt keeps its turn: it leaves from memory, as an unsaved SOS does, and its save is tried again each second. Its caller hears of the doubt as before.
Marking restamped drafts was tried first, and missed the cause. Marking the next report would have been true, but gives up an order that can be kept.

**What it cost.** A report in doubt is now usually published. A program that sends it again under no key, or another, gets it twice more often.
