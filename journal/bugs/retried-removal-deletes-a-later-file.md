# A retried removal deleted a later version of a file
- State: fixed
- Kind: wrong
- Case: `core1/retried-removal-deletes-a-later-file`
- Found by: an independent tester (a model)
- Test: `TestARepeatedRemovalSparesALaterVersion` in `internal/api/httpapi`

**How it showed.** A `DELETE` was repeated under its `Idempotency-Key`, and took a later plan from every tablet.

**Cause.** The key was ignored.

**Fix.** The key and the name make the removal's publisher, so the post knows the repeat.

**Cost.** None.
