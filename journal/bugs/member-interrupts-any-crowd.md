# Any member could interrupt any crowd's group frames
- State: fixed
- Kind: security
- Case: N78
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestAMemberOutsideACrowdCannotInterruptItWithLowerSecrets` in `internal/protocol/overhear`

**Cause.** One secret served every crowd, and of two the lower won. So any member could interrupt every crowd by offering ever lower ones. On copies a crowd of 100 gets 9 updates a second in place of about 800.

**Fix.** [Each speaker has a secret of its own](../a-key-for-each-speaker.md), which it signs and only it can replace. A member on a crowd's own channel [can still pose as its speaker](listener-poses-as-its-speaker.md).

**Cost.** Each link carries about 300 bytes for each speaker, when it joins and every 4 minutes. A frame of an unknown voice is tried under each key.
