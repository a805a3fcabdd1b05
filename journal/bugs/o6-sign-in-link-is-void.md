# O6: A sign-in link names a lost host, or is void

- **Found by:** a tester in a browser (a model)
- **Symptom:** The offered link did not work.
- **Cause:** It always named the page's host, and outlasted a second revocation.
- **Fix:** It names a host that answers, and a revocation withdraws it.
- **Test:** `withdrawVoidSignInLink` and `manageAccessDuringFailures` in `web/tests/browser/scenarios/operator_actions.js`.
- **Cost:** One health check for each link.
