# After a lost disk, a retried "safe" under the program's own key ended a later SOS
- State: fixed
- Kind: wrong
- Case: `remains/own-key-retry-of-safe-ends-a-later-sos`
- Found by: a tester (a model)
- Test: `TestAnEndThatMayBeAForgottenRetryIsMarked`

**How it showed.** The retry held the subject with no mark, and `tidecast sos` listed nothing.

**Cause.** The try says that it may be a retry and has no stamp in its key. Heard reports heeded that, and the post did not.

**Fix.** The post marks such an end `may_repeat`, which no screen or list lets end a call. [Other values](retry-that-the-log-cannot-date-stands-as-new.md) still have no mark.

**What it cost.** A program with keys of its own must say `new=true` on its first try of an end.
