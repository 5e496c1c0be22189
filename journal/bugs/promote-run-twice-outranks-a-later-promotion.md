# A repeated `promote`, or one at a post that was cut off, gave the wrong order of places
- State: fixed
- Kind: wrong
- Case: `core/promote-run-twice-outranks-a-later-promotion`, `core/promoted-post-keeps-the-earlier-place`
- Found by: an independent tester (a model)
- Test: `TestAWordThatIsRepeatedDoesNotOutrankALaterPromotion` and `TestTheLatestWordOrdersThePlaces` in `internal/protocol/ledger`

**How it showed.** `promote` timed out on a spare, and was run again. Its "open" then had term 2000001, and a later promotion's "closed" had 1000001, so every reader kept "open". With the first spare lost, the second
was fenced by it. A post that was promoted while cut off kept term 1, with the same result.

**Cause.** Places are ordered by count and then by time, so a count must say only how many takeovers came before. A repeated word took a new million, and a word at a running post took none.

**Fix.** A repeated word keeps its count, and renews the time in its nonce. A post that no two nodes confirm opens a term in the next million.

**Wrong turns.** Ignoring the repeat would leave the first word's time on it, and so put it before a promotion that came between the two.

**Cost.** Two earlier cases counted on the old terms, and were ported: [one](recovery-lets-in-a-revoked-thief.md) now raises a term with restarts, and [the other](read-stops-at-a-void-term-on-an-upgraded-site.md) waits for a lower one.
A post that no two nodes confirm polls again, which takes 3 s. [Other ways to raise a count remain](restart-outranks-a-later-promotion.md).
