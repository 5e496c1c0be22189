# `read` followed a void term of the shared key
- State: fixed
- Kind: wrong
- Case: `operator/read-stops-at-a-void-term-on-an-upgraded-site`
- Found by: an independent tester (a model)
- Test: `TestAStickIsReadPastAVoidTermOfTheSharedKey` in `internal/host/stick`

On a site from the first release, `read` printed 20 of 130 updates.

**Cause.** `read` has no keys, and put zeros in the place of the shared one. That key's revocation then matched no term, so a void term counted as the newest.

**Fix.** The revocation itself names the key. `read` opens the stick once to find it, and again with it. Saving the key in the manifest would not have helped the sticks that
exist already. It costs a second opening, on such sites only.

**The port.** A second reader made it, and left the verdict as it was. It passes, and fails on the third release. After `site upgrade` the post's term is now 2, so the case waited in vain for a million. The void term is still the higher.

```diff
--- operator/read-stops-at-a-void-term-on-an-upgraded-site.py
+++ operator/read-stops-at-a-void-term-on-an-upgraded-site.py
@@ -20 +20 @@
-assert until(lambda: m.status(0)["term"] > 10**6, 60)
+assert until(lambda: m.status(0)["term"] > 1, 60)
```
