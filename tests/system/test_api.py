"""The HTTP API of one host: conformance to docs/openapi.yaml, tokens and bad input."""

import re
import time
from pathlib import Path

import jsonschema
import jwt
import libtorrent
import pytest
import yaml

from harness import get_error_code, get_json, make_synthetic_film, send_request
from harness.commands import get_output, run_on_host
from harness.seeders import write_torrent

SPECIFICATION = yaml.safe_load((Path(__file__).parents[2] / "docs/openapi.yaml").read_text())
RESOLVER = jsonschema.RefResolver.from_schema(SPECIFICATION)
OPERATIONS = [
    (method, path) for path, item in SPECIFICATION["paths"].items() for method in item if method != "parameters"
]


@pytest.fixture(scope="module")
def host(module_environment):
    web_directory = module_environment.directory / "web"
    (web_directory / "assets").mkdir(parents=True)
    for name in ("index.html", "operator.html", "assets/player.js", "../outside.html"):
        (web_directory / name).write_text(name)
    config = {"web_dir": web_directory, "edge.cors_origins": ["https://club.example"]}
    return module_environment.start_host(config | {"encoder.simulated_cost": "sleep"})


@pytest.fixture(scope="module")
def swarm(module_environment, synthetic_film):
    return module_environment.start_swarm(synthetic_film.path)


@pytest.fixture
def viewing(host, film_id):
    opened = host.open_viewing(film_id)
    yield opened
    opened.close()


def dereference(node):
    return RESOLVER.resolve(node["$ref"])[1] if "$ref" in node else node


def get_required_role(method, path):
    return SPECIFICATION["paths"][path][method].get("security", [{"bearer": [None]}])[0]["bearer"][0]


def build_example(method, path, film_id, viewing_id, **path_values):
    """Return the path and the request options of the operation's example."""
    item = SPECIFICATION["paths"][path]
    values = {"path": {"film_id": film_id, "viewing_id": viewing_id, **path_values}, "query": {}}
    for parameter in map(dereference, item.get("parameters", []) + item[method].get("parameters", [])):
        if "example" in parameter:
            values[parameter["in"]][parameter["name"]] = parameter["example"]
    body = item[method].get("requestBody", {}).get("content", {}).get("application/json", {}).get("example")
    return path.format(**values["path"]), {"params": values["query"], "json": body}


def validate_response(method, path, response):
    responses = SPECIFICATION["paths"][path][method]["responses"]
    documented = dereference(responses[str(response.status_code) if response.ok else "default"])
    content = documented["content"][response.headers["Content-Type"].split(";")[0]]
    if "schema" in content:
        jsonschema.validate(response.json(), content["schema"], resolver=RESOLVER)


def prepare_member_example(host, path, options):
    """Return the path parameters that an operation on a member's data needs, and add its credentials to options."""
    options["headers"] = {"Authorization": f"Bearer {host.make_token('viewer', '--member', 'ada')}"}
    if path.startswith("/v1/pairings/"):
        options["json"] = host.call_api("POST", "/v1/pairings")
    if path == "/v1/pairings/poll":
        host.call_api("POST", "/v1/pairings/approve", **options)
    if "{series_id}" in path:
        host.call_api("POST", "/v1/films", json={"magnet": f"magnet:?xt=urn:btih:{'ce' * 20}&dn=Show.S01E01"})
        return host.call_api("GET", "/v1/titles?kind=series")["items"][0]
    return host.call_api("POST", "/v1/me/devices", **options) if "{device_id}" in path else {}


def send_with_token(host, method, path, token, **options):
    return host.send_request(method, path, None, headers={"Authorization": f"Bearer {token}"}, **options)


@pytest.mark.parametrize("method, path", OPERATIONS)
def test_operation_conforms_to_the_specification(host, synthetic_film, swarm, film_id, viewing, method, path):
    viewing_id = viewing.viewing_id
    if "/original" in path:
        viewing_id = host.call_api("POST", "/v1/viewings", json={"film_id": film_id, "original": True})["viewing_id"]
    member_options, path_values = {}, {}
    if re.match(r"/v1/(me|pairings|series)\b", path):
        path_values = prepare_member_example(host, path, member_options)
    target, options = build_example(method, path, film_id, viewing_id, **path_values)
    options |= member_options
    if method == "post":
        options |= {
            "/v1/films": {"data": swarm.torrent_path.read_bytes()},
            "/v1/viewings": {"json": {"film_id": film_id, "rendition": "360p"}},
            "/v1/catalogue": {"json": host.call_api("GET", "/v1/catalogue")["entries"][0]},
        }.get(path, {})
    if path.endswith(("/{chunk}", "/{file_index}")):
        assert get_output(run_on_host(host, "add", synthetic_film.path)).strip() == film_id
        options |= {"data": synthetic_film.path.read_bytes()[: 8 << 20]} if method == "put" else {}
    if (method, path) == ("put", "/v1/films/{film_id}/poster"):
        other_id = host.call_api("POST", "/v1/films", json={"magnet": "magnet:?xt=urn:btih:" + "cd" * 20})["film_id"]
        target, options = path.format(film_id=other_id), {"data": b"\xff\xd8\xff"}
    response = host.send_request(method, target, get_required_role(method, path), **options)
    # The simulated encoder makes no images, the fleet lacks the example's host, and the film has no styled subtitles.
    is_missing = path.endswith(("/fonts", "/retire", "/{sheet}")) or (path.endswith("/poster") and method == "get")
    assert response.status_code == (404 if is_missing else 200), response.text
    validate_response(method, path, response)


@pytest.mark.parametrize("path", SPECIFICATION["paths"])
def test_path_allows_only_its_documented_methods(host, path):
    response = host.send_request("TRACE", path)
    assert response.status_code == 405
    assert set(response.headers["Allow"].lower().split(", ")) == set(SPECIFICATION["paths"][path]) - {"parameters"}


@pytest.mark.parametrize("method, path", [operation for operation in OPERATIONS if get_required_role(*operation)])
def test_missing_expired_or_lesser_token_is_refused(host, method, path):
    role = get_required_role(method, path)
    response = host.send_request(method, path, None)
    assert (response.status_code, response.headers["WWW-Authenticate"]) == (401, "Bearer")
    validate_response(method, path, response)

    expired_token = jwt.encode({"exp": int(time.time()) - 5}, host.make_token(role, "--print-key"))
    response = send_with_token(host, method, path, expired_token)
    assert response.status_code == 401 and "expired" in response.text

    if role == "admin":
        claims = {"exp": int(time.time()) + 600, "role": "admin"}
        lesser_token = jwt.encode(claims, host.make_token("viewer", "--print-key"))
        assert send_with_token(host, method, path, lesser_token).status_code == 403


@pytest.mark.parametrize("method, path", [operation for operation in OPERATIONS if "{viewing_id}" in operation[1]])
def test_altered_viewing_id_is_refused(host, film_id, viewing, method, path):
    for viewing_id in ("x", "x" + viewing.viewing_id[1:], viewing.viewing_id + "A"):
        target, options = build_example(method, path, film_id, viewing_id)
        assert host.send_request(method, target, None, **options).status_code == 404


def test_site_issues_a_token_for_one_film(host, film_id):
    other_film_id = host.call_api("POST", "/v1/films", json={"magnet": "magnet:?xt=urn:btih:" + "ab" * 20})["film_id"]
    token = jwt.encode({"exp": time.time() + 600, "film": film_id}, host.make_token("viewer", "--print-key"))

    films = get_json(send_with_token(host, "GET", "/v1/films", token))["films"]
    assert [film["film_id"] for film in films] == [film_id]
    for requested_id, expected_status in ((film_id, 200), (other_film_id, 403)):
        assert send_with_token(host, "GET", f"/v1/films/{requested_id}", token).status_code == expected_status
        body = {"film_id": requested_id, "rendition": "360p"}
        assert send_with_token(host, "POST", "/v1/viewings", token, json=body).status_code == expected_status


def test_film_list_is_searched_and_paged_in_order_of_title(host):
    titles = ["Солярис 1972", "Сталкер 1979", "солярис 2002", "Солярис <b>1968</b>"]
    for index, title in enumerate(titles, 1):
        host.call_api("POST", "/v1/films", json={"magnet": f"magnet:?xt=urn:btih:{index:040x}&dn={title}"})

    def list_titles(**parameters):
        page = host.call_api("GET", "/v1/films", params=parameters)
        return [film["title"] for film in page["films"]], page["total_count"]

    assert list_titles(query="СОЛЯРИС", limit=2) == ([titles[0], titles[3]], 3)
    assert list_titles(query="СОЛЯРИС", limit=2, offset=2) == ([titles[2]], 3)
    assert list_titles(query="1979 стал") == ([titles[1]], 1)
    assert host.send_request("GET", "/v1/films?limit=1000").status_code == 200
    assert host.send_request("GET", "/v1/films?limit=1001").status_code == 400


def test_file_of_a_multi_file_torrent_is_chosen(host, tmp_path):
    (tmp_path / "season").mkdir()
    for name in ("first", "second"):
        make_synthetic_film(tmp_path / f"season/{name}.mkv", duration_s=10, size_bytes=500_000)
    torrent_path = write_torrent(tmp_path / "season")
    expected_title = Path(libtorrent.torrent_info(str(torrent_path)).files().file_name(1)).stem

    film_id = host.call_api("POST", "/v1/films?file_index=1", data=torrent_path.read_bytes())["film_id"]
    assert film_id.endswith("-1")
    assert expected_title in host.call_api("GET", f"/v1/films/{film_id}")["title"]
    response = host.send_request("POST", "/v1/films?file_index=2", data=torrent_path.read_bytes())
    assert get_error_code(response) == "invalid_torrent"


@pytest.mark.parametrize(
    "path, body, expected_status, expected_text",
    [
        ("/v1/films", b"d4:infoe", 422, "torrent"),
        ("/v1/films", b'{"magnet": "magnet:?dn=x"}', 422, "magnet"),
        ("/v1/films", b"", 400, "magnet is missing"),
        ("/v1/viewings", b'{"film_id": ', 400, "not valid JSON"),
        ("/v1/viewings", b'{"film_id": "\xff"}', 400, "not valid JSON"),
        ("/v1/viewings", b"[]", 400, "JSON object"),
        ("/v1/viewings", b"[" * 50_000, 400, "nested"),
        ("/v1/viewings", b'{"film_id": 5}', 400, "film_id must be a string"),
        ("/v1/viewings", b'{"film_id": "../unknown"}', 404, "../unknown"),
        ("/v1/viewings", b'{"film_id": "FILM", "position_s": NaN}', 400, "position_s"),
        ("/v1/viewings", b'{"film_id": "FILM", "position_s": 1e999}', 400, "1e999"),
        ("/v1/viewings", b'{"film_id": "FILM", "position_s": 602}', 400, "position_s"),
        ("/v1/viewings", b'{"film_id": "FILM", "rendition": "8k"}', 400, "unknown rendition '8k'"),
        ("/v1/films/FILM/prepare", b'{"renditions": [1]}', 400, "renditions"),
        ("/v1/catalogue", b"{}", 400, "entry"),
    ],
    ids=lambda value: str(value)[:50],
)
def test_bad_body_gets_an_error_that_names_the_cause(host, film_id, path, body, expected_status, expected_text):
    response = host.send_request("POST", path.replace("FILM", film_id), data=body.replace(b"FILM", film_id.encode()))
    assert (response.status_code, response.json()["retryable"]) == (expected_status, False)
    assert expected_text in response.json()["message"]


def test_torrent_size_is_limited(host, swarm):
    metainfo = libtorrent.bdecode(swarm.torrent_path.read_bytes())
    overhead = len(libtorrent.bencode(metainfo | {b"comment": bytes(1_000_000)})) - 1_000_000
    for size, expected_status in ((10_000_000, 200), (10_000_001, 413)):
        content = libtorrent.bencode(metainfo | {b"comment": bytes(size - overhead)})
        assert host.send_request("POST", "/v1/films", data=content).status_code == expected_status


def test_bad_statement_names_its_member_and_changes_nothing(viewing, synthetic_film):
    bad_values = {
        "generation": [-1, 1.5, "2", 2**63, None],
        "sequence": [-1, True],
        "position_s": [-0.1, 602, "0"],
        "state": ["stopped", 1],
        "rate": [0, 17],
        "rendition": ["audio-0", ""],
        "needed_from_s": [-1],
        "restate_token": [5],
    }
    for name, values in bad_values.items():
        for value in values:
            response = viewing.put_statement(viewing.statement | {"generation": 2, "state": "playing", name: value})
            assert response.status_code == 400 and name in response.json()["message"], (name, value)
    assert viewing.fetch_segment(0) == synthetic_film.compute_reference("360p", 0)


def test_bad_segment_path_is_refused(viewing):
    for path in ("360p/0.m4s", "360p/0.m4s?generation=", "360p/0.m4s?generation=-1", "360p/0.m4s?generation=1x"):
        response = viewing.request_path(path)
        assert response.status_code == 400 and "generation" in response.text, path
    for path in ("8k/0.m4s", "index/init.mp4", "360p/300.m4s", "360p/-1.m4s", "360p/0.vtt", "360p/0"):
        assert viewing.request_path(f"{path}?generation=1").status_code == 404, path


def test_ranges_are_served_and_do_not_bypass_the_generation_check(viewing):
    content = viewing.fetch_segment(0)
    for header, expected in (("0-9", content[:10]), ("10-", content[10:]), ("-7", content[-7:])):
        response = viewing.request_segment(0, headers={"Range": f"bytes={header}"})
        assert (response.status_code, response.content) == (206, expected)
    assert response.headers["Content-Range"] == f"bytes {len(content) - 7}-{len(content) - 1}/{len(content)}"
    assert response.headers["Cache-Control"] == "no-store"
    assert viewing.request_segment(0, headers={"Range": f"bytes={len(content)}-"}).status_code == 416
    assert viewing.request_segment(0, headers={"Range": "bytes=0-1,5-6"}).content == content

    viewing.seek(0)
    for headers in ({"Range": "bytes=0-9"}, {"If-None-Match": "*"}):
        response = viewing.request_segment(0, generation=1, headers=headers)
        assert (response.status_code, get_error_code(response)) == (503, "stale_generation")
        assert (response.headers["Retry-After"], response.headers["Cache-Control"]) == ("1", "no-store")


def test_only_configured_and_own_origins_are_allowed(host, viewing):
    for origin, is_allowed in (("https://club.example", True), (host.url, True), (host.url[:-1], False)):
        headers = {"Origin": origin}
        preflight = send_request("OPTIONS", f"{viewing.base_url}/playhead", headers=headers)
        assert (preflight.status_code, preflight.headers["Access-Control-Allow-Methods"]) == (204, "PUT")
        for response in (preflight, viewing.request_segment(0, generation=0, headers=headers)):
            assert response.headers.get("Access-Control-Allow-Origin") == (origin if is_allowed else None)


def test_pages_come_from_inside_the_web_directory(host):
    for path, name in (("/", "index.html"), ("/operator", "operator.html"), ("/assets/player.js", "assets/player.js")):
        assert host.send_request("GET", path, None).text == name
    for path in ("/missing", "/assets", "/..%2foutside.html", "/assets/..%2f..%2foutside.html", "/index.html%00"):
        assert host.send_request("GET", path, None).status_code in (400, 404), path


def test_metrics_count_waits_stalls_and_refusals(host, viewing):
    def read_metrics():
        lines = host.send_request("GET", "/metrics").text.splitlines()
        return dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))

    before = read_metrics()
    viewing.seek(500)
    viewing.fetch_segment(250)
    viewing.send_statement(state="playing")
    viewing.send_statement(state="waiting")
    viewing.request_segment(0, generation=1)
    after = read_metrics()
    for name in ("stalls_total", 'wait_seconds_count{segment="cold"}', 'refusals_total{code="stale_generation"}'):
        assert float(after[f"playhead_{name}"]) - float(before.get(f"playhead_{name}", 0)) == 1, name


def test_log_holds_no_credential(host, film_id):
    token = host.make_token("viewer")
    opened = get_json(send_with_token(host, "POST", "/v1/viewings", token, json={"film_id": film_id}))
    for method, path in (("GET", "/1080p/0.m4s?generation=1"), ("GET", "/a/b/c"), ("PUT", "/playhead"), ("DELETE", "")):
        send_request(method, opened["base_urls"][0] + path)
    log = host.read_log()
    assert opened["viewer_key"] in log
    assert not [value for value in (opened["viewing_id"], token, host.secret_file.read_text().strip()) if value in log]
