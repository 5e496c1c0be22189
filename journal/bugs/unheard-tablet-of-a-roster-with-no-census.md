# Revoking a post with an earlier release's roster forgets late tablets that were never heard
- State: open
- Kind: loss
- Case: its test
- Found by: review
- Test: `TestRevokingThePostForgetsNoUnheardMemberOfARosterWithNoCensus` in `internal/protocol/ledger`, which skips while this shows

**How it shows.** The post's roster [has no census](old-roster-has-no-census.md), and both the spare's roster and the revoking `site.key` lack the last tablets. Those have had no path to the spare's side at any time since the upgrade,
so their certificates have not come. They leave `Unanswered`, though the post may have been cut off with them and accepted updates. `site revoke` says that the node has heard of more members, and they count again once they are in reach.
A site that still uses the first release's shared key tells no count at all, until `site upgrade`.

**Why it is open.** The post could spread its whole signed roster in pieces, when no certificate has come for its last number. Every node would keep those for good. That was not built.
