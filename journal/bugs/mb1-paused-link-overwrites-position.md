# MB1: closing a paused link replaces a later position

- **Found by** a tester (a model).
- **Symptom:** A member paused a TV at 16 s and went on in a browser to 501 s. Switching the TV off stored 16 s.
- **Cause:** A disconnect advances the estimate by up to 5 s, and each changed position got the time at which the host noticed it.
- **Fix:** [Event timestamps](../event-timestamps.md): only a read dates a link's position.
- **Test:** `test_devices.py`: `test_closing_a_paused_link_keeps_a_later_position`.
- **Cost:** None.
