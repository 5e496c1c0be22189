# With an access list, mosquitto 2.0.11 drops readings between its restart and the bridge's next connection
- State: open
- Kind: loss
- Case: N72
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

With an access list, mosquitto 2.0.11 drops QoS 1 readings between its restart and the bridge's next connection; loaded runs lost 150 to 1,380 each, against 180 to 600 with no witnesses, probably because the bridge now comes back later, and the only change was a sentence in the manual.

At 89f110f the evidence was in d99e54a5; mqtt.md; bugs/read-only-broker-repeats-at-a-takeover ("fixed").

The bridge now [finds this out and warns](newer-mosquitto-drops-readings-unnoticed.md), if it may write its notes. The readings are still lost, and a bridge that may write nothing does not notice.
