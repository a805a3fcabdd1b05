"""How the pages end access, add devices, and explain a refusal."""

import pytest

from harness import send_request
from harness.browser import run_scenario


def call_as_member(host, token, method, path, **options):
    return host.call_api(method, path, None, headers={"Authorization": f"Bearer {token}"}, **options)


def pair_browser(host, token):
    pairing = host.call_api("POST", "/v1/pairings", None, json={})
    call_as_member(host, token, "POST", "/v1/pairings/approve", json={"code": pairing["code"]})
    return host.call_api("POST", "/v1/pairings/poll", None, json={"secret": pairing["secret"]})


@pytest.fixture
def token(host):
    return host.make_token("viewer", "--member", "ada")


def test_paired_browser_that_signs_out_is_removed(host, token):
    device_tokens = [pair_browser(host, token)["token"] for _ in range(2)]
    run_scenario("access.signOutPairedBrowsers", host, None, timeout_s=120, device_tokens=device_tokens)
    assert call_as_member(host, token, "GET", "/v1/me/devices")["devices"] == []


def test_removed_browser_is_told_so(host, token):
    device = pair_browser(host, token)
    run_scenario("access.explainRemoval", host, None, device_token=device["token"], device_id=device["device_id"])


def test_pairing_code_of_a_dead_host_is_replaced_by_a_message(host):
    run_scenario("access.hideCodeOfDeadHost", host, None, host_pid=host.pid)


def test_lost_replies_add_each_device_once(environment):
    host = environment.start_cluster(2).hosts[0]
    token = host.make_token("viewer", "--member", "ada")
    code = host.call_api("POST", "/v1/pairings", None, json={"name": "TV"})["code"]
    run_scenario("access.addDevicesWithLostReplies", host, None, viewer_token=token, code=code)
    devices = call_as_member(host, token, "GET", "/v1/me/devices")["devices"]
    assert [device["name"] for device in devices] == ["TV", "Kodi"]


def test_limit_of_removals_is_named(host, token):
    for _ in range(30):
        device = call_as_member(host, token, "POST", "/v1/me/devices", json={})
        call_as_member(host, token, "DELETE", f"/v1/me/devices/{device['device_id']}")
    run_scenario("access.explainRemovalLimit", host, None, viewer_token=token)


def test_operator_revokes_a_device_by_its_url(host, token):
    url = call_as_member(host, token, "POST", "/v1/me/devices", json={})["url"]
    run_scenario("access.revokeDeviceUrl", host, None, device_url=url)
    assert send_request("GET", url).json()["reason"] == "device_removed"


def test_native_playback_stops_when_its_link_is_revoked(host, film_id, open_page):
    page = open_page(host, film_id)
    page.run_script(
        """delete window.MediaSource;
        await startPlayer({quality: "360p"});
        await waitUntil(() => video.currentTime > 0.5);"""
    )
    host.call_api("POST", "/v1/revocations", json={"link": page.run_script("return video.currentSrc")})
    reason = page.run_script(
        """const source = video.currentSrc;
        video.dispatchEvent(new Event("error"));
        await waitUntil(({failure}) => failure || ![source, ""].includes(video.currentSrc));
        return player.getStatus().failure?.body.reason ?? null;"""
    )
    assert reason == "link_revoked"
