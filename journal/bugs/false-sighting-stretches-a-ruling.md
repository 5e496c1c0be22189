# A false report of withheld updates stretched what `republish` admitted
- State: fixed
- Kind: security
- Case: none
- Found by: review
- Test: `TestAFalseSightingAdmitsNothingThatAThiefPublishesAfterARuling` and `TestARulingAdmitsNothingOfWhatItsSignerCouldNotGet` in `internal/protocol/ledger`

**How it showed.** A member with a changed program said that a thief's term had 1,000 updates, where it had 10. The ruling went that far. Three that the thief published afterwards then got in.

**Cause.** A ruling named a length, and took it from reports that nobody checks.

**Fix.** A ruling admits only packets that its signer has itself checked. It keeps the first 4,096, and a sum of each. Reports only say what to fetch. What was reported and could not be got is named in the ruling as a *gap*:
it stays withheld, keeps the warning up, and fails an export. An update whose only copy is in another term's branch is admitted as far as a post has read it there, which that post signs.

| option | verdict |
| --- | --- |
| Signed reports, or those of two members | The first only names the liar. The second fails with two liars, or with one holder left. |
| Ask for the last packet as proof | The thief has the key, and can sign the thousandth before the eleventh. |
| Check the packets, and keep nothing of them | The thief can sign others for the same places. |
| Stop at the first packet that is missing | Each damaged batch of an honest branch would need another `republish`, and that one would admit the gap. |
| Copy only when the operator asks | Built first. A `republish` after the holders had left again then did nothing. |
| Copy to the shelf unasked | Built next. A thief could fill the post's disk, and `updates_here` changed its meaning. |
| Copy 4,096 packets to memory unasked, and all to the shelf when asked | Built third. [It filled the post](republish-fills-the-post-for-good.md). |
| **The same, but keep only sums of the rest** | Kept. |

**What it broke.** A copy that overlapped a rescue took the rescuer's blocks, so a spare's ruling published nothing. Both now get each block. Updates now come back at once, so a `--dismiss` that follows is too late, and fails saying so.
A holder's torn end, which no signature covers, would have been a gap for good, so holders no longer report one.

[A post that did not make the ruling](thief-signs-again-what-a-spare-admitted.md) can still be served other packets.

**Cost.** `republish` takes as long as the copy, and 15 s more if some of it cannot be got. Those updates need another `republish` once their holders are back. While a reported packet is out of reach and not dismissed, the post and each spare search for it every 10 s.
