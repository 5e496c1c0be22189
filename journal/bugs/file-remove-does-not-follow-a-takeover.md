# `file remove` failed as if refused, and the file went later
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestARemovalInDoubtIsRetriedOrSaidToBe`

**How it showed.** Just after the post's radio failed, the command exited with 1 and no word of doubt. The file stayed listed, and vanished when the post was back. 89f110f has it too.

**Cause.** It made one attempt, and read the answer as a problem, which has no verdict.

**Fix.** It retries for a minute at whichever node is the post. A file that has gone after an attempt in doubt counts as removed, and any other failure then says "not known whether removed".

**Cost.** It may take a minute to fail. The first fix used no key, and [took a later version](retried-remove-takes-a-later-file.md).
