# An honest spare's order and alarm were withdrawn with a thief's
- State: fixed
- Kind: wrong
- Case: a tester's script; its tests replace it
- Found by: an independent tester (a model)
- Test: `TestANoticeTellsAThiefsTermFromAnHonestOneThatBuiltOnIt` in `internal/protocol/ledger`, `TestOnlyTheThiefsPartOfAVoidBranchIsTakenBack` in `internal/api/bridge/cotout`, `TestEachOrderOfABranchIsJudgedByItsOwnTerm` in `internal/api/livemap`

A cut-off crew followed a stolen spare, and then promoted its own. At the heal the map said of that spare's order "Do not act on it", and ATAK had its true emergency cancelled, until recovery got there 14 s later.

A term that builds on a thief's is void too, though its own updates are recovered. A branch notice had one flag, `void`, and the map and `cot-out` took everything past the fork for the thief's.
The same hit what a stolen post had accepted before its thief restarted it.

A notice now also says `honest` if the cursor's own term is under no revocation. Both programs take a notice to speak for that term alone, and ask about each other term that they have shown.

Clearing `void` for such a term would have been smaller. But a program that reads only `void` would then keep the thief's updates that lie under it. A second flag leaves that program as safe as it was.

It has two costs in `cot-out`. A thief's events that are not of the branch's last term are taken back only after the history has been read, or 15 s.
And it takes back all that an honest void term had recovered, until that comes again, since it does not ask about origins. The map does ask.
