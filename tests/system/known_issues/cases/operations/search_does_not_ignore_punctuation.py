"""Search must ignore the punctuation inside a title's words. --control uses titles without it."""

import json
import re

from fleet_harness import Host, IS_CONTROL, SIMULATED_ENCODER, report_result

host = Host(*SIMULATED_ENCODER)
film = host.run_command("add", "magnet:?xt=urn:btih:" + "a" * 40).stdout.strip()
match_counts = {}
for title, query in (("S.W.A.T.", "swat"), ("Spider-Man", "spiderman")):
    host.run_command("rename", film, re.sub(r"\W", "", title) if IS_CONTROL else title)
    match_counts[query] = len(json.loads(host.run_command("list", "--json", "--search", query).stdout))
report_result({"swat": 1, "spiderman": 1}, match_counts)
