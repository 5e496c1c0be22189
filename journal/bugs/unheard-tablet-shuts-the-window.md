# A tablet that falls behind unheard stops the post once it is heard
- State: open
- Kind: promise
- Case: none
- Found by: a run of 6,000 real processes
- Test: `TestATabletUnheardBehindAStarvedRelayDoesNotStopThePost` in `internal/lab/sim`, which skips while it shows

**How it showed.** From 145 to 150 s the rule `window` held the post to 1 update a second, for a tablet on a starved machine that was about 8,000 packets behind. It was never named as falling behind. Nothing was lost.
From 130 s its links had brought it 300 to 650 frames a second, of a stream of about 800, and yet the post did not slow for it until 141 s.

The test has seven nodes. A starved tablet gets the stream over a full link of 400, from a neighbour as deep as itself. Its only neighbour nearer the post is starved too, and their link all but fails.
It falls 7,500 behind, and then the post all but stops for 15 s. With only the relay starved, it falls 10,000 behind, and the stop lasts over 18 s.

**Cause.** There are two parts, both seen by tracing the simulated tablet.

1. The post runs on at 800 to 1,200 a second while the tablet is thousands behind and not catching up, so it is not hearing that tablet. A tablet's worst values go only to neighbours nearer the post, whereas
   the stream and its stamps come from any. Where the values are lost on the poor way was not traced. Switching off `Bypassed` does not help.
2. Its links are full and its stamps never leap, so it is neither alone nor away. The only other way out of the window is to be `swamped`, by 57 s of its own intake. With any less, the window stays shut until nearly all the backlog is gone.

That the real tablet went unheard is inferred. None of its neighbours was level with it at 141 s, so no `leader` can have ended a spell of catching up then. Two of them were on its own machine, and further behind. Depths were not recorded.

**The cure to try.** For the second part, a tablet is swamped by 10 s of its intake, and then asks for a ceiling just under that. With [the patch](../lost/no-stop-for-a-starved-tablet.patch) the test's post accepts at least 364 in every 5 s.
The simulated tests of starved tablets, returns and backlogs pass with it, but it breaks three unit tests of `admit`: `TestATabletLevelWithOneNearerThePostFollowsIt`, `TestABacklogThatTheLiveRunJumpsKeepsThePostSlow` and
`TestATakeoversPauseIsNoAbsenceOfATabletAmongManyPeers`. So it is too broad as it stands, and it has not met the kept trials. The first part needs a tablet to send its worst values by the way that its stamps come, when those from nearer the post are old. That was not tried.
