"""A link that four addresses use within ten minutes must be reported as link_shared.

Three addresses download the film, and 65 s later three others do. --control leaves the pause out.
"""

import time

from access_lab import Host, IS_CONTROL, make_film, report_result, send_request, serve_film

host = Host()
film_id = host.add_film(serve_film(make_film(20)).torrent_path)
file_url = host.open_viewing(host.create_token("viewer", "--member", "ada"), film_id, original=True)["file_url"]
for index in range(6):
    if index == 3 and not IS_CONTROL:
        time.sleep(65)
    assert send_request("GET", file_url, source_address=f"127.14.0.{index + 1}").status == 200
time.sleep(1)
problems = [problem["kind"] for problem in host.call_admin("GET", "/v1/health").parse_json()["problems"]]
counts = [viewing["address_count"] for viewing in host.call_admin("GET", "/v1/viewings").parse_json()["viewings"]]
report_result(
    "link_shared" in problems,
    "the problem link_shared and address_count 6",
    f"problems {problems}, address_count {counts}, {len(host.read_events('link_shared'))} link_shared events",
)
