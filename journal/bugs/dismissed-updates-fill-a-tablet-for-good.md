# A thief's dismissed updates fill a tablet for good
- State: open
- Kind: promise
- Case: `thefts/dismissed-updates-fill-a-tablet-for-good`
- Found by: an independent tester (a model)
- Test: `test/open/thefts/dismissed-updates-fill-a-tablet-for-good.py`

**How it shows.** A thief publishes 55 MB to two tablets with 64 MB disks, and is revoked and dismissed. Both end with 0 bytes free and cease to be witnesses; with them as its only tablets the post refuses for the whole 60 s. No command frees the room. With `--quota 40MB` and 37 MB from a thief, the folders were 62 MB. The third release has it too.

**Cause.** ledger/rescue/shelf.go: a packet leaves the shelf only by a sweep, which never finds a withheld one; the quota does not count the shelf.

**Left to try.** Let a tablet that needs the room drop dismissed packets, or give the operator a command, and name the cause in the status.

**Meanwhile.** Bring two other tablets into the post's reach.
