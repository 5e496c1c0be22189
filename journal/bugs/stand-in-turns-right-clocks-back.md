# After a quiet spell and a restart of the post, a stand-in dated its updates in the past
- State: fixed
- Kind: wrong
- Case: `record3/stand-in-turns-right-clocks-back`, `record3/slow-spare-stands-in-behind-the-time`
- Found by: an independent tester (a model)
- Test: `TestAPacketFromBeforeThePostRestartedSetsNoStandInsTimeBack`

**How it showed.** With every clock right, a site was quiet for 90 s, its post restarted, and a spare then stood in. Its updates were dated 93 s back, so at the hand-back a value that was to last 80 s expired after 15.

**Cause.** [An earlier fix](spares-wrong-clock-ends-every-closure.md) dated the post's clock by when the spare's log grew. At a new term it took the log's last packet for one that had just come. A spare that `--min-rate` had left behind erred by its lag in the same way, which was 109 s.

**Fix.** A packet dates the clock only if the spare heard the post's pulse rise to it, in that term and with no break.

**Cost.** None. A spare that has heard no packet being made uses its own clock, as before.
