# Two mistakes in a scenario were refused without their cause
- State: fixed
- Kind: promise
- Case: `lab/scenario-is-refused-without-its-cause`
- Found by: an independent tester (a model)
- Test: `TestErrorsNameTheLineAndTheCause` in `internal/lab/scenario`

**How it showed.** A Windows-1252 accent gave "<unknown position>", and a merge key gave a missing `do`.

**Cause.** The YAML reader has no line for bad bytes, and a required key was sought before unknown ones.

**Fix.** The first line that is not text is named. Every mapping is checked for `<<` as it is entered. A second load entry with no `at`, which silently replaced the first, is refused too.
