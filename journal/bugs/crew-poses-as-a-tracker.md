# A crew that gives a tracker's uid as its own device's can end that tracker's alarm
- State: open
- Kind: security
- Case: none
- Found by: a developer (a model), by reading
- Test: no test yet

An alarm that both `cot-in` and a crew report [is shown once](sos-heard-by-multicast-too-is-never-cleared.md), if it is from that crew's device. Nothing vouches for a device's uid. So a stolen tablet can send a position under a tracker's uid, copy its alarm within 30 s, and cancel it. Each step shows under its name.
