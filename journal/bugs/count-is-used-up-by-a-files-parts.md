# `subscribe --count` was used up by a file's parts
- State: fixed
- Kind: wrong
- Case: `programs/count-is-used-up-by-a-files-parts`
- Found by: a tester (a model)
- Test: `TestCountPassesOverAFilesParts`

**How it showed.** `--count 1` printed nothing and exited 0, since a file was put while it waited.

**Cause.** It counted numbers, and plain output has no line for a part.

**Fix.** It counts what it prints. `TestAFileGoesFromThePostToATablet` had pinned the old count, and now reads the cursor.

**What it cost.** Nothing.
