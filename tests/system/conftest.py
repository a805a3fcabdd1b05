"""Fixtures of the system tests. A failed test's report includes the end of each of its processes' logs."""

from contextlib import closing

import pytest

from harness import Environment, make_sample_film, make_synthetic_film

REPORTED_LOG_LINE_COUNT = 40


@pytest.fixture
def environment(tmp_path):
    with closing(Environment(tmp_path)) as instance:
        yield instance


@pytest.fixture(scope="module")
def module_environment(tmp_path_factory):
    """For processes that the tests of a module share."""
    with closing(Environment(tmp_path_factory.mktemp("module"))) as instance:
        yield instance


@pytest.fixture(scope="session")
def synthetic_film(tmp_path_factory):
    return make_synthetic_film(tmp_path_factory.mktemp("film") / "synthetic.mkv")


@pytest.fixture(scope="session")
def sample_film(tmp_path_factory):
    return make_sample_film(tmp_path_factory.mktemp("film") / "sample.mkv")


@pytest.fixture
def swarm(environment, synthetic_film):
    return environment.start_swarm(synthetic_film.path)


@pytest.fixture
def host(environment):
    return environment.start_host()


@pytest.fixture
def film_id(host, swarm):
    """The id of synthetic_film, which is ready on host."""
    return host.add_film(swarm.torrent_path)


@pytest.fixture
def cluster(environment):
    return environment.start_cluster()


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    if report.failed:
        environments = [value for value in item.funcargs.values() if isinstance(value, Environment)]
        for process in (process for instance in environments for process in instance.processes):
            lines = process.read_log().splitlines()[-REPORTED_LOG_LINE_COUNT:]
            report.sections.append((str(process.log_path), "\n".join(lines)))
