# A report followed a recovered one, and passed earlier ones
- State: fixed
- Kind: wrong
- Case: none
- Found by: the campaign's seed 9099, with reports forced on
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`, with `report-follows-a-recovered-one.yaml`

A thief had accepted a tablet's reports 7 to 18, and an honest branch 19 to 29. The rescue brought back 23. The post then took 25, which named 23 as its forerunner, before 7.

An accepted forerunner vouches for all before it only if it came through the gate. A recovered one now counts for nothing. Its sender sees it accepted, and names another when it next asks.
That can hold a lane up for one more question after a rescue: 4 to 16 s, or from 1 s if it is urgent. An urgent report whose sender is dead waits 30 s, as it does for a missing forerunner.
