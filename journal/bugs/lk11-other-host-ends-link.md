# LK11: The death of another host ends a link

- **Found by:** the links tester (a model)
- **Symptom:** Chromium's own player had moved to another pathway by itself, and failed when that host was killed.
- **Cause:** Players without content steering got pathways.
- **Fix:** As for [LK3](lk3-gstreamer-takes-pathways-for-variants.md).
- **Test:** That of LK3.
- **Cost:** That of LK3.
