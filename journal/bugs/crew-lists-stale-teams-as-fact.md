# `tidecast crew` listed old teams as fact at a post that could not read its state
- State: fixed
- Kind: wrong
- Case: none
- Found by: a tester (a model), before any release had it
- Test: `TestThePublisherIsToldThatAPostCouldNotTellWhomAnOrderIsFor`, which has a mock post

**How it showed.** A boat was moved to another team, and that update then lay in a hole of the post's log. Orders said that the post could not tell whom they were for, but `crew` listed the old team with no remark.

**Cause.** The post knew that it was unsure, and its list of members had no place to say so.

**Fix.** Each member is then marked `unsure`, and `crew` says that the list may be out of date.
