# O3: A film stays "Prepared" without segments

- **Found by:** a tester in a browser (a model)
- **Symptom:** The label stayed with 0 of 300 segments.
- **Cause:** It showed the pin, not what is saved.
- **Fix:** The page counts the saved segments. Still open: `GET /v1/health` reports no problem for such a film.
- **Test:** `showEvictedPreparation` in `web/tests/browser/scenarios/operator_actions.js`.
- **Cost:** One count every 15 s for each prepared film on the page.
