# An SOS lost its call sign when two parts of a site met

- State: fixed
- Kind: wrong
- Case: `shift/sos-loses-its-call-sign-when-the-parts-meet`
- Found by: a tester (a model)
- Test: `TestTheRecordNamesACallerAsTheFirstPostThatAcceptedItDid`

**How it showed.** A crew took a call sign during a split, and called for help. Once the parts had met, `sos` gave its enrolled name, and `read --sender` did not find it.

**Cause.** The tablet sends the call again at once, so the winning post labels it before the branch has brought the change of shift.

**Fix.** The list of calls gives the present call sign. `read` takes it from the branch's own copy of the report, as it does the time.

**What it cost.** After a split, a search checks all reports of the crews that have such a copy. The copy in the live stream keeps the winning post's label.
