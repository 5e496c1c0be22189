# A revoked post's key could by itself undo a term with no heir
- State: fixed
- Kind: security
- Case: none
- Found by: review
- Test: `TestARevokedPostsKeyAloneCannotUndoATermWithNoHeir` in `internal/protocol/ledger`

**How it showed.** A post was revoked before any other had taken over. With its key, a test signed a reliance on a ruling that never was, or the adoption of a term that it had just made up. The post's whole term turned void, and came back under new numbers.

**Cause.** Until a term had an heir, any adoption or reliance counted.

**Fix.** One counts only if an honest post could have signed it. Its ground must be another key's, and an adopted term must be the older. Once the signer is revoked, the ruling or the opening that it names must also be known. The key alone can make none of that.

**Cost.** Say that a copy of a post's folder has accepted updates, and that the true post, while cut off, has recovered them. If that key is then revoked by a node that knew only the true post's term, those updates stay. The key could have added them to that term anyway.
[A second revoked key](revoked-post-undoes-a-term-with-no-heir.md) can still supply a ground.
