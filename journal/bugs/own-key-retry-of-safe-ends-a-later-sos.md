# After a lost disk, a retried "safe" under the program's own key ended a later SOS
- State: fixed
- Kind: wrong
- Case: `remains/own-key-retry-of-safe-ends-a-later-sos`, and after the first fix `first-safe-under-an-own-key-ends-nothing`
- Found by: a tester (a model)
- Test: `TestAnEndIsInDoubtOnlyIfItsFirstTryMayHaveBeenMissed`, `TestAnEndThatMayBeAForgottenRetryIsMarked`

**How it showed.** The retry held the subject with no mark, and `tidecast sos` listed nothing.

**Cause.** The try said that it might be a retry and had no stamp in its key. Heard reports heeded that, and the post did not.

**Fix.** In the first hour of a disk that has joined a running site, the tablet flags such an end, and the post marks it `may_repeat`. No screen or list lets that end a call. The first fix marked every end that did not say `new=true`, and a load script showed that a program with keys of its own could then never end its SOS.

[Some other retries](retry-that-the-log-cannot-date-stands-as-new.md) still have no mark.

**What it cost.** In that hour, a program with keys of its own must say `new=true` on its first try of an end. A try has one more field, which earlier releases pass on.
