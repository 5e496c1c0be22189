# A photo of 800 KB was dropped, though the limit is 1 MiB
- State: fixed
- Kind: loss
- Case: `bridges/photo-under-limit-dropped`
- Found by: an independent tester (a model)
- Test: `TestAPayloadThatIsTooLongForJSONFollowsALineOfIt` in `internal/api/bridge/mqtt`

**How it showed.** It was confirmed to the broker, counted and thrown away.

**Cause.** The limit applied after base64.

**Fix.** A payload that would not fit as JSON follows a line of JSON as it is.

**Cost.** Such an update is not JSON as a whole, so the case's wait for it had to be ported.

**The port.** A second reader made it, and left the verdict as it was. It passes, and fails on the third release.

```diff
--- bridges/photo-under-limit-dropped.py
+++ bridges/photo-under-limit-dropped.py
@@ -15 +15 @@
-assert until(lambda: readings(m)["after"], 60), "the message after the photo did not come"
+assert until(lambda: any(b'"text":"after"' in body for body in stream(m)), 60), "the message after the photo did not come"
```
