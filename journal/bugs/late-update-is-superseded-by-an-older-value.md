# A late update is superseded by an older value
- State: fixed
- Kind: wrong
- Case: names2/late-update-is-superseded-by-an-older-value
- Found by: an independent tester (a model)
- Test: `TestALateUpdateReplacesWhatCameBeforeItsPublisherWentOn`

A publisher sent its updates 1 and 3, and then 2, which closed a road. That was marked superseded by an "open" from before update 1.

**Cause.** A late update has no origin, so it was judged to be before every other publisher's value.

**Fix.** It stands just before the update with which its publisher went on. That costs a search of the log for each of the publisher's skips.
The post cannot know when it was written, so it also replaces a value that came between its two neighbours.
