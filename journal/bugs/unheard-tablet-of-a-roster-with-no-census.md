# Revoking a post with an earlier release's roster forgot late tablets that were never heard
- State: fixed
- Kind: loss
- Case: its test
- Found by: review
- Test: `TestRevokingThePostForgetsNoUnheardMemberOfARosterWithNoCensus`, `TestAPostOnTheSharedKeyTellsItsCountOfMembers` and `TestARosterComesInAnyOrderAmongAThiefsPieces` in `internal/protocol/ledger`

**How it showed.** The post's roster [has no census](old-roster-has-no-census.md), and both the spare's roster and the revoking `site.key` lack the last tablets. Those have had no path to the spare's side at any time since the upgrade,
so their certificates have not come. They left `Unanswered`, though the post may have been cut off with them and accepted updates. A site that still used the first release's shared key told no count at all.

**Fix.** The post does have the site's word for them: its signed roster. A post or spare whose roster has no census now spreads all of it as facts, in pieces, when it starts, unless its count is already proven. Each node joins them,
checks the site's signature, and counts up to the highest number, whoever is revoked later. The shared key can sign pieces too. Each piece names the hash of the next, so a thief with the same key cannot spoil a roster that is on its way.

| not taken | why |
| --- | --- |
| Keep a revoked post's count until an operator drops it | It is less code. But a thief's count of a thousand would hide the true ones, and a rebuilt post would wait for members that do not exist. |
| Send the roster only if no certificate has come after some seconds | The post can be cut off in those seconds. |
| Send only the roster's end, with the state of the signature's hash before it | It fits one frame, but is cryptography of our own making. |
| Leave pieces unsigned, so that a spare's are the same as the post's | Any tablet could fill every node's facts. |
| Drop the late tablets' certificates, now that the roster travels | They alone vouch for a count from a post that never ran this release. |

**Cost.** Nothing on a site with a census. Otherwise a fact for each 960 bytes, or about 65 for 800 members, from each post or spare that starts before it has heard another's. They are sent again, after the other facts, on a new link whose ends know different facts.

**What no system can know.** Say that the post's roster has not reached the spare's side under this release, as when the post was lost before the upgrade, and neither has any late tablet. That side then holds at most a count, signed by a key that the thief has.
A site with no late tablets, whose thief signed the same count, leaves the same bytes on every disk there, and in the old `site.key`. So no program can list the members in the one case and not in the other.
`site revoke` says that the node has heard of more members, and they count again once they are in reach. A second reader upholds this.
