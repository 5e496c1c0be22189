# A put's own retry could replace a newer version of its file

- State: fixed
- Kind: wrong
- Case: its test
- Found by: a second reader, on real nodes
- Test: `TestAPutWhoseAnswerIsLostDoesNotReplaceALaterVersion` in `internal/api/httpapi`

**How it showed.** A put whose last answer was lost tried again. A tablet read the old version, then another operator's newer one, and then the old one for good. Both puts ended well.

**Cause.** Parts were recognised by their hashes, but each attempt drew a new publisher for the manifest. The checker let a manifest repeat once for each attempt, so no campaign could find this.

**Fix.** The client draws one key for each put. The manifest's publisher is a hash of that key, the name and the content. The checker's excuse is gone.

A key alone was not enough. A manifest holds its parts' numbers, which change when parts come back from a branch or are sent again. The post would have refused that retry for good, as another update under a used key.
So the offer says that all updates under its name are alike, and is answered with the first.

**Cost.** A retry is now a keyed update like any other. A post that has yet to get part of its log holds it until it can tell whether the key was used. A first attempt never waits for that.
