"""Checks Playhead's promises from outside, with no code from the simulator. docs/promises.md is the manual."""
