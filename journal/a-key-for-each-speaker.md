# A key for each speaker

One secret served every crowd, and the lower of two won. So [any member could interrupt them all](bugs/member-interrupts-any-crowd.md). Only the last option was built.

| option | verdict |
| --- | --- |
| Order secrets by their hashes | A member can sort a million beforehand, and offer them in turn. |
| Take a new secret only after a wait that doubles | Nodes would change at different times, which parts the crowd for longer. |
| Each node keeps the first secret that it gets | A member can give each tablet another. |
| One secret, until a speaker is offered a lower and signs its own | It costs nothing until then, but needs both schemes. |
| Derive a speaker's secret from its signing key | It needs no serial, but a stolen speaker would open recorded frames. |
| A secret for every sender | All of a crowd plead, so every link would carry 100 secrets for it. |
| **A signed secret for each speaker, under which its listeners ask** | Built. It is about 300 bytes on each link, every 4 minutes for each speaker. |

**A wrong guess.** A test of a deaf tablet then failed, and the keys' air was suspected. The fault was [the governor's](bugs/crowd-is-held-to-what-copies-carried.md): 2 seeds of 12 showed it before the change, and 1 after.
