# An older update could have the later place after two promotions made apart
- State: fixed
- Kind: wrong
- Case: `branches/later-promotion-has-the-earlier-place`
- Found by: an independent tester (a model)
- Test: `TestOfTwoPromotionsMadeApartTheLaterHasTheLaterPlaces` in `internal/protocol/ledger/election`

**How it showed.** "Open" and the later "closed" both had term 1000001, and a reader that followed the manual kept "open".

**Cause.** The manual ordered such places by number, and `Cursor.Compare` by a random nonce.

**Fix.** A nonce now begins with the second at which its ballot was made. The manual orders by term, nonce and number, as Go always did. The case's verdict was ported to that order, and passed five times of five.

**Wrong turns.** Ordering by each update's `time` would change `Place` for every program, and a post's clock may step back within one term.

**What is left.** Two sides that never hear each other have only their clocks in common, so a wrong clock still gives the wrong order. So does an earlier post that restarted during the split, since its count is then the higher.

**Cost.** Two ballots of one second differ in 32 random bits, where they had 64.

**The port** changes the verdict, and not the staging. Unchanged, the case still fails: a program that orders places as the third release's manual said keeps "open" until it also compares `NONCE`. A second reader ran the port
five times, and it passed each time. On the third release, whose nonces are random, it failed three times of five.

```diff
--- branches/later-promotion-has-the-earlier-place.py
+++ branches/later-promotion-has-the-earlier-place.py
@@ -16 +16 @@
-place = lambda u: (int((at := u.get("origin", u["cursor"])).split(".")[1]), number(at))
+place = lambda u: (int((at := u.get("origin", u["cursor"])).split(".")[1]), int(at.split(".")[2], 16), number(at))
```
