# If the panel dies during a hand-back, nothing is accepted until it or everybody answers
- State: fixed
- Kind: hang
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `TestAHandBackThatLosesThePanelWaitsOnlyForTheOtherSpares` in `internal/protocol/ledger`

The returning post's poll does not go by the stand-in's answer.

**Fix.** The stand-in [cedes its term](unfinished-takeover-stops-post-and-spare.md), so the post needs only it, the other spares and two witnesses.

**Cost.** Such a hand-back first gives the panel a second.
