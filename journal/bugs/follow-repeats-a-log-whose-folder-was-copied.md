# With no `--key` and no saved position, `publish --follow` repeats a whole log whose folder has been made anew
- State: open
- Kind: wrong
- Case: `clients2/follow-repeats-a-log-whose-folder-was-copied`
- Found by: an independent tester (a model)
- Test: `test/open/clients2/follow-repeats-a-log-whose-folder-was-copied.py`

**How it shows.** It takes one ordinary fault. The tester saw this: With no key, no position kept, and a log folder that is refilled at boot (log2ram), each boot publishes the whole log again: 90 lines made 180 updates, with no remark. 89f110f passes.

**Cause.** The default key includes the folder's inode and time of birth. Without them, cloned stations would share a key and lose lines.

It has no fix yet.
