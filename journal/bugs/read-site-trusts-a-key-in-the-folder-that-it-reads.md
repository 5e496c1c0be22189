# `read --site` printed a forged order from a folder that named a shared key of its own
- State: fixed
- Kind: security
- Case: none
- Found by: a tester (a model)
- Test: `TestReadTakesNoSharedKeyOnTheWordOfTheFolderThatItReads` in `internal/host/stick`

**How it showed.** A forger with no secret of the site, the post or a spare put an `identity.key` with its own `post_key` beside a log that it had signed. `read --site NAME` printed the order and exited 0.

**Cause.** A folder with an identity was opened by the keys in it, and nothing signs the first release's shared key there. Only [exports](read-prints-a-forged-update.md) were checked for a term that the site had not vouched for.

**Fix.** With `--site`, a folder that has anything under the shared key is refused, unless the site's key has named that key in a revocation.

**Cost.** An honest folder with updates under that key fails `--site` too, since it is bit for bit what a forger can make. One's own folder is read without the flag.
