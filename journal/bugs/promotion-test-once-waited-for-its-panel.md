# A post with no spare has twice waited for a minute after two of its four tablets stopped
- State: open
- Kind: hang
- Case: `TestPromoteNamesTheSilentAndAReaderIsToldOfTheBranch`, on an overloaded machine
- Found by: a developer (a model)
- Test: no test yet

**How it showed.** That test's first `publish` timed out with "the post cannot reach its panel". It failed once more in 40 runs, with its message unread, while the seventh release passed 40. The disk was nearly full at both times.
It has not failed in some hundreds of runs since.

**Cause.** It is not traced. By reading, a post whose first poll missed a tablet does not know that it has no rival, and so waits if it then loses most of its panel.
