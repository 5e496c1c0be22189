# Any member can interrupt any crowd's group frames, and is not named
- State: open
- Kind: security
- Case: N78
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestAMemberOutsideACrowdCannotInterruptItWithLowerSecrets` in `internal/protocol/overhear`

One secret serves every crowd, and of two the lower wins. So any member can interrupt every crowd by offering ever lower ones. One that is in a crowd can also pose as its speaker, and is not named.
On copies a crowd of 100 gets 9 updates a second in place of about 800, and the post follows it. Nothing forged is delivered.

| considered | why it would not do |
| --- | --- |
| Order secrets by their hashes | A member can sort a million beforehand, and offer them in turn. |
| Take a new secret only after a wait that doubles | Nodes would change at different times, which parts the crowd for longer. |

**Left to try.** Each speaker could have a secret of its own, which it signs and only it can replace. Naming a forger also takes a signature on each frame.
