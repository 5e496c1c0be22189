# The post ran away from a busy tablet that took all that its link carried
- State: fixed
- Kind: promise
- Case: `busy-tablet-with-a-full-link-is-left-behind`
- Found by: a tester (a model)
- Test: `TestAStarvedTabletWhoseLinkIsFullSlowsThePost`

**How it showed.** A tablet ran for 55% of each 0.3 s, and still took 97 a second on a link of 100. The post accepted 250, and after a minute the tablet lacked 10,352. Under ab9c3f18 it lacked 71.

**Cause.** [The new rule](../evidence-to-slow-the-post.md) let lateness alone put a tablet out of the window, whatever its intake proved.

**Fix.** A late tablet is not in trouble once it has taken in 85% of its links' rates over a few seconds, until that is under 80%. The rates are no lower than when it was last run in time. The real tablet now takes 99, and lacks 62. `starved-returners` has the same staleness as before on six seeds.

**What failed.** Counting only neighbours that are ahead gave no evidence while the post kept the tablet level, so the post ran free for 6 s first. Trusting the present rates let a starved tablet hold the post to 565 on links of 800: its overflowing queues had pulled their rates down to 610.

**What it cost.** A starved tablet may hold the post to 80% of what its links carry. One that is [starved from its start](tablet-starved-from-its-start-is-left-behind.md) was still left behind.
