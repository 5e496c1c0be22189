# Call signs for 400 crews silenced the post
- State: fixed
- Kind: hang
- Case: `sizes/call-signs-for-a-shift-silence-the-post`
- Found by: a tester (a model)
- Test: `TestAnOrderOrAChangeCostsTheSameOnAnyRoster`

**How it showed.** On a roster of 6,000 the post was silent for 42 s, and the role moved twice.

**Cause.** Each was checked against every member, and all changes were read again after each that was numbered.

**Fix.** The directory is kept up change by change, and compared with the table once a second. The 400 now take 1 s.

**What it cost.** As for [orders](orders-for-many-crews-silence-the-post.md).
