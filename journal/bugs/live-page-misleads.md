# The live page misled about relays, takeovers and the minimum rate
- State: fixed
- Kind: wrong
- Case: its test
- Found by: a tester
- Test: `TestThePageExplainsTheMinimumRate` and `TestThePageSaysHowItsNodeStandsWithThePost` in `internal/api/httpapi`, and `TestARelayIsAdvisedForEveryTabletThatIsLeftBehind`, `TestThePageAdvisesARelayForBothTabletsThatFallBehind`, `TestThePageOfARestartedPostShowsNoLagLongerThanTheStream` and `TestTheBannerStopsBlamingATabletThatIsLetGo` in `internal/host/overview`

| What showed | Fix |
| --- | --- |
| Of two tablets that were let fall behind, "a relay would help only" the slower. The search stopped at the first wider cut. | It goes on through all that are left behind. |
| A wider place was called the narrowest. | It is the narrowest that the post slows for. |
| A late tablet dated a takeover from when it heard. | It says "or earlier". |
| A restarted post seemed to be starting its term while a spare stood in. | It says that it is finding out who the post is. |
| `--min-rate` was overridden with no word, and a failed press left its error for good. | The page says so, and a change clears the error. |
| A replaced post's page stayed red. | It says when it is up to date. |
