"""Browsers need a real film and a real encoder."""

import json
from contextlib import ExitStack, closing

import pytest

from harness.browser import TITLE, X264_CONFIG, format_release_video, make_numbered_film
from harness.embedding_page import EmbeddingPage


@pytest.fixture(scope="session")
def numbered_film(tmp_path_factory):
    return make_numbered_film(tmp_path_factory.mktemp("film") / f"{TITLE}.mkv", duration_s=120, size="854x480")


@pytest.fixture(scope="session")
def release_film(tmp_path_factory):
    """Its keyframes are 1 to 10 s apart."""
    return make_numbered_film(
        tmp_path_factory.mktemp("film") / "release.mkv", 120, "854x480", format_release_video(120)
    )


@pytest.fixture
def swarm(environment, numbered_film):
    return environment.start_swarm(numbered_film, throughput_ratio=8)


@pytest.fixture
def host(environment):
    return environment.start_host(X264_CONFIG)


@pytest.fixture
def cluster(environment):
    return environment.start_cluster(config=X264_CONFIG)


@pytest.fixture
def open_page(environment):
    """A function that opens a site with the library, whose startPlayer() plays film_id from host."""
    with ExitStack() as stack:

        def create_page(host, film_id, browser="chromium", *browser_options):
            page = stack.enter_context(closing(EmbeddingPage(environment, browser, *browser_options)))
            server_url = host.config.get("public_url", host.url)
            settings = {"serverUrl": server_url, "token": host.make_token("viewer"), "filmId": film_id}
            page.run_script(f"window.settings = {json.dumps(settings)}")
            return page

        yield create_page
