# One line to a team held up an SOS for minutes
- State: fixed
- Kind: hang
- Case: `connectors/team-message-holds-up-an-sos`
- Found by: a tester
- Test: `TestAMessageToATeamIsOneShortReport` in `internal/api/bridge/cotout`

ATAK sends a team's message once for each member, and each copy lists them all. Each became an urgent report, so at 200 members an SOS waited 345 s behind 1.2 MB.

The bridge now merges the copies, and leaves out the list. Past 16 members of a team or role it names only the room, and each bridge gives the message to a client whose own position names that team or role. Merging alone would be exact, but takes 28 KB a line at 800 members, which is 7 s of a tablet's urgent rate. The cost is 0.1 s of waiting for the next copy.
