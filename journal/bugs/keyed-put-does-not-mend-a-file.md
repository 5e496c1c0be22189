# A put under its old key does not mend a file
- State: fixed
- Kind: wrong
- Case: state/keyed-put-does-not-mend-a-file
- Found by: an independent tester (a model)
- Test: `TestAKeyedPutThatCannotMendItsFileSaysSo`

A file had lost a part. A put under the same key was answered 200, and `get` still failed.

**Cause.** The part was sent again, but the manifest that named the new copy was answered with the old one.

**Fix.** Such a put is refused, and told to use a new key. To publish the manifest again could replace a later version, which a retry must never do.
