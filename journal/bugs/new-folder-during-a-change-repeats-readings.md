# A bridge that is killed during a change of topics, and then given another folder, repeats what was on its way
- State: open
- Kind: wrong
- Case: `connectors/new-folder-during-a-change-repeats-readings`
- Found by: review
- Test: `test/open/connectors/new-folder-during-a-change-repeats-readings.py`

**How it showed.** 191 of 3,000 readings came twice. Random moves of topics among bridges, with kills and two folders, repeated up to 235 at a step and lost none.

**Cause.** [The bookmark](takeover-repeats-readings-in-flight.md) is removed while a former session is being emptied, since the present one may publish equal readings. Only the first folder then knows what is published.

**Why it is open.** A bookmark that is wrong loses a reading. One for a former session would hold while each of its readings goes before the present session's on that topic, which is not yet sure for a long backlog.

**Cost.** None, since nothing changed.
