# A speaker that forges can keep its crowd on copies for a minute or more, though another could speak
- State: open
- Kind: security
- Case: none
- Found by: CI, in `TestASpeakerThatForgesIsShunnedAndNamedAndItsCrowdHearsAnother`
- Test: `TestACrowdKeepsItsRateWhileASpeakerForges` in `internal/lab/sim`, which skips while this shows

Nothing forged is delivered, and the post named the forger in every run. But in 1 run of 6 the site carried about 12,800 of 20,000 updates. Two causes were seen, and the first is mended.

- **Listeners' spells of shunning end at different times.** One that hears the forger again passes its data on, so the whole crowd turns wary, for a spell that doubles. A wary node ignores every speaker, the honest one too.
  Spells were 8, 32 and 128 s, so two rounds of that fell in the first minute and a half. They are now 8 s, 128 s and 30 minutes. Where the forger is at first the only way in, 8 seeds of 12 read under 125 updates a second of 200 from 60 to 100 s, and now none reads under 199.
  `TestListenersThatShunAForgerOutOfStepDoNotKeepTheirCrowdWary` guards that. The cost is that an honest speaker which twice passes on a forgery goes unheard for 128 s, and not 32. A third time within half an hour of that costs 30 minutes, which took five before. A second reader (a model) accepted the change, and pointed that out.
- **A crowd on copies can be slow to take a new way in.** In the test that found this, the honest speaker made its link 38 s after that came into reach on one seed, and after 1 or 2 s on two others. This was not traced. So that test can fail with a change of timing.

**What is left.** The second cause, and a spell of wariness when the 128 s end. A wary node could take signed symbols from a speaker that it has never shunned.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out shared channels and group frames.
