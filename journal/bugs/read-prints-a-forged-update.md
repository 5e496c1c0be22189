# `read` printed an update that somebody had altered on the stick, and exited 0
- State: fixed
- Kind: security
- Case: W70
- Found by: a reader (a model) of the manual's warnings
- Test: `TestReadPrintsNoUpdateThatThePostDidNotSign`, `TestAForgeryWhoseSignatureWasRemovedFailsAShortReadToo` and `TestReadGivesNothingThatTheNamedSiteMayNotHaveSigned` in `internal/host/stick`

**Cause.** `read` needs no keys, so it checked no signature. A forger had only to put the packet's checksum right.

**Fix.** `read` and `read --files` check each block that they use, as `import` does, on sticks and in nodes' folders. Where a signature fails they leave out that block's unproven updates, and exit 1.
An update whose signature went with a missing packet is still printed, since the stick may be its last copy, and the command says so and exits 1.

The terms on a stick name their posts' keys, so this works on earlier releases' sticks too, but for terms under the first release's shared key. An export now also has the site's public key, whose hash is the site's name.

**What no reader can tell from the stick alone.** A forger can sign a whole record with keys of its own, as another site's or as an earlier release's. That is bit for bit an honest export, which must be readable with no key.
So the reader has to bring one fact: `--site NAME` prints nothing unless that site's key vouches for every term. Nor can a stick that was put back to an older export be told from that export.

**Cost.** One signature check for each batch that is printed, as in an import. The manifest is about 60 bytes longer, and keeps its number, since a reader that ignores the key loses nothing.
