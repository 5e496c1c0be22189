# Each search for the cut leaves a crowd's deaf tablet seconds behind
- State: fixed
- Kind: promise
- Case: `TestACrowdGetsMostOfItsChannel` in `internal/lab/sim`
- Found by: that test, when a few more messages at the start moved its timing
- Test: `TestOnlyAPeerThatMissesTheAirIsServedPastItsQuotaWithNoWait` in `internal/protocol/schedule/coded`

**How it showed.** Flat out, the one tablet of 16 that hears no group frames lacked 5.0 s of the cut at 73 s. In traces, the post searches again and the pace leaps from 450 to about 700. That tablet then reads almost nothing for up to 4 s.

**Cause.** Its links have what air the speaker leaves them, which moves too fast for their quotas to add up to a block. A request past a quota was put behind up to 2.5 s of newer blocks, to wait for another way round a loop.
Links on a full channel skip that wait, but a channel with a speaker does not count as full.

**Fix.** A node that relies on the air skips the wait for a peer in its group that does not. That includes a tablet that has yet to begin listening, or shuns the air.

| 20 seeds, once settled | before | after |
| --- | --- | --- |
| Break a promise | 8 | 0 |
| Worst backlog, in seconds of the cut | 6.0 | 3.4 |
| Worst p99 delay | 5.0 s | 4.0 s |
| Least rate | 400 | 415 |

**What stays.** A search still overshoots. The worst delay of a whole run, its start included, is 5.5 s, from 6.8 s. [A burst that swamps a deaf tablet](burst-swamps-a-deaf-tablet-in-a-crowd.md) has another cause: its trial lacks 8.9 s of the cut, from 8.8 s.

**Cost.** A deaf tablet that also has a way in from outside its crowd may take more by copies, which was not measured.
The fix was held back at first, since a kept trial broke `eventual` with it. That was [another bug](crowd-stays-apart-after-a-poser.md).
