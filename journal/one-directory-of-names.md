# One directory of names

**The problem.** A tablet has an enrolled name, which never changes, and a call sign, which passes from tablet to tablet. Five pieces of code turned a typed name into a member, each with its own key and order, and only a working post knew call signs.
After the manual's own change of shift, [revoking shut out the wrong tablet](bugs/revoking-a-call-sign-shuts-out-the-wrong-tablet.md), and a spare [sent the operator to the wrong crew](bugs/unanswered-list-names-another-crew.md).

**The rule.** `site.Directory` answers for all of them. A name means one member or is refused, and `Boat 5 [Spare 2]` always means the tablet that was enrolled as Spare 2.
`TestEveryNameThatIsPrintedMeansItsMemberOrIsRefused` draws renames, enrolments and revocations. It found two holes in the first design: a team, and a respelt call sign, could each imitate the form with brackets.

The options below were compared by reading, and were not measured unless a figure is given.

| question | option | verdict |
| --- | --- | --- |
| Revoking by a call sign | Take it when only one tablet has it | No. If the replacement has taken the call sign first, the honest tablet is revoked for good. |
| | A flag that says which name is meant | No. The brackets do that, are what the status prints, and work in every command. |
| | **Refuse it, and print the exact form** | Chosen, also for `site spare` and for a device's owner. |
| Revoking through a node that is out of touch | Always refuse a plain name | No. It would break the documented command in sites that have never used a call sign. |
| | **Refuse if the node knows of any call sign** | Chosen. A node that has missed a site's very first one is still misled. |
| The second shift | The later holder wins, or one off duty yields | No. Earlier releases would see two holders, and a tablet that came back on duty would clash. |
| | **`crew` removes the old holder's call sign first** | Chosen. |
| An SOS while the table loads | Wait for the table | No. Loading took 2.4 s for 30,000 subjects, and 8.8 s for 100,000. |
| | Save the call signs in a file | No. A stand-in may have changed them, and the wrong one would be signed for good. |
| | Fill in every report that has none | No. `read` would need a second pass over nearly every record. |
| | **Mark the label, and fill in only those** | Chosen. The mark is the sender's own name as its call sign, which earlier releases show harmlessly. |
| Who follows `roster/` | Every node | No. That needs the whole table on every tablet. |
| | **Posts and spares, once a second** | Chosen. Commands read the state of any node when they need it. |

**Still open.** A split can give two tablets one call sign, and an order then sounds on both. Tablets that the post's roster lacks hear every team's orders. Both err towards sounding, and the publisher is now told of each. Ending the second needs the roster to travel through the mesh.
