# K25: The page retries one dead host for ever

- **Found by:** a random walk under ThreadSanitizer
- **Symptom:** An open that preceded the discovery of the other hosts never left the first.
- **Cause:** The player got a copy of the page's list of hosts.
- **Fix:** The page and its player share one `FleetClient`.
- **Test:** `test_page_does_not_depend_on_its_own_host[openBeforeDiscovery]` in `tests/system/browser/test_player_page.py`.
- **Cost:** None.
