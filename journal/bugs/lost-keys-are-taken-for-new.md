# A post took a used key for new, once the part of the log that had it was lost on every disk
- State: fixed
- Kind: wrong
- Case: W24
- Found by: a reader (a model) of the manual's warnings
- Test: `TestAKeyWhoseUpdateIsLostEverywhereIsNewOnlyOnTheOperatorsWord` in `internal/protocol/ledger`

**How it shows.** A post loses its disk, and the only other holder of some old updates comes back empty. A request that is repeated under its key is then published as new. A reader that had the first copy gets it twice.

**Cause.** Once every tablet had answered without that part, the post did by itself what `promote --forget-keys` does. That was a guess of "new".

**Fix.** It answers `unknown` until the operator gives that flag, as it already did while any tablet was away. Its warning names the flag. A crew's report still goes once every tablet has answered, since it tells its readers that it may be a repeat (`TestAReportThatSaysItMayRepeatGoesOnceNoTabletHasTheHole`).

Three tests had asked for the guess: `TestNewKeysAreTakenForGoodOnceAHoleIsGivenUp`, the one of a spare with an unread hole, and a row of `TestNothingThatAHoleMayHoldIsTakenWhileItCouldBeMended`. They now ask for the wait, and for the operator's word to end it.
The ledger's stories end with a keyed update too. They give that word only if the post asks for it, and no log has any packet that the post lacks.

**Cost.** On a site that has lost packets on every disk, a post whose index never read them turns away every unknown key until the operator acts. So it does with a retry by a publisher whose last update came before the hole.
Publishing without a key goes on. After each restart of that post, routine reports in doubt wait until every tablet has answered again.
Tablets that shed a segment could keep its index of keys, which would make this rarer.
