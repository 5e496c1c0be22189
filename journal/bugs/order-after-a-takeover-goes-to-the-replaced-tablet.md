# After a takeover, an order went to the tablet that had been replaced

- State: fixed
- Kind: wrong
- Case: `heard/order-after-a-takeover-goes-to-the-replaced-tablet`
- Found by: a tester (a model)
- Test: `TestTheCallSignOfAMemberThatTheRosterLacksMeansNoOther`

**How it showed.** A tablet enrolled late took the call sign tablet-4. A spare with the earlier roster then sent an order for "tablet-4" to the tablet that had gone home.

**Cause.** When no listed member had a call sign, the name fell back on whoever was enrolled under it, though the state showed that it was taken.

**Fix.** While the roster lacks members, a call sign that the state gives to nobody listed is refused, for orders and for changes. The refusal names `roster.key`.

**What it cost.** That crew can be reached only by a team or by an order to all until the roster is copied.
