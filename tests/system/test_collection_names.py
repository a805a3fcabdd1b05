"""`playhead add` with collections as people and their tools name them."""

import itertools
import json
import os
import subprocess
import unicodedata
from pathlib import Path
from urllib.parse import unquote
from xml.etree import ElementTree

import pytest

from harness import get_binary, make_synthetic_film, send_request, wait_until
from harness.commands import get_output, run_on_host
from harness.local_films import vary_film, write_tree
from harness.open_bugs import guard_setup, mark_open_bug

SUBTITLES = "1\n00:00:01,000 --> 00:00:02,000\nHello\n"
POSTER = b"\x89PNG\r\n\x1a\n" + bytes(100)
# In place of a file's content, these stand for a video that differs from all others.
VIDEO, SHORT_VIDEO = object(), object()
TRACK_FLAGS = ["is_default", "is_forced", "is_hearing_impaired"]


class Library:
    """Imports files from below directory into host, which has no other films."""

    video_numbers = itertools.count()

    def __init__(self, host, videos, directory):
        self.host, self.videos, self.directory = host, videos, directory
        self.headers = {"Authorization": f"Bearer {host.make_token('viewer', '--member', 'ada')}"}
        self.film_ids = {}

    def write_files(self, files):
        """files lists the paths of videos, or maps paths to their content."""
        for path, content in (files if isinstance(files, dict) else dict.fromkeys(files, VIDEO)).items():
            if content in self.videos:
                content = vary_film(self.videos[content], next(self.video_numbers))
            write_tree(self.directory, {path: content.encode() if isinstance(content, str) else content})

    @guard_setup()
    def import_files(self, files):
        self.write_files(files)
        entries = map(json.loads, get_output(run_on_host(self.host, "add", "--json", self.directory)).splitlines())
        film_ids = {os.path.relpath(each["path"], self.directory): each.get("film_id") for each in entries}
        self.film_ids = {path: film_id for path, film_id in sorted(film_ids.items()) if film_id}
        assert self.film_ids

    @guard_setup()
    def call_as_member(self, method, path, **options):
        return self.host.call_api(method, path, None, headers=self.headers, **options)

    def list_values(self, *names):
        """Return the named members of each film, in the order of the videos' paths."""
        films = [self.call_as_member("GET", f"/v1/me/films/{film_id}") for film_id in self.film_ids.values()]
        return [tuple(film.get(name) for name in names) if len(names) > 1 else film.get(names[0]) for film in films]

    def list_episode_counts(self):
        """Return the episode count of each entry of the members' list, which is 0 for a film."""
        return sorted(item.get("episode_count", 0) for item in self.call_as_member("GET", "/v1/titles")["items"])

    @guard_setup()
    def list_sidecar_names(self):
        listings = [self.host.call_api("GET", f"/v1/films/{each}/files")["files"] for each in self.film_ids.values()]
        return [[Path(file["path"]).name for file in files if not file["path"].endswith(".mkv")] for files in listings]

    def get_subtitle_flags(self):
        tracks = [track for track in self.list_values("tracks")[0] if track["kind"] == "subtitles"]
        return {track["language_tag"]: [flag for flag in TRACK_FLAGS if track[flag]] for track in tracks}


@pytest.fixture(scope="module")
@guard_setup()
def shared_host(module_environment):
    return module_environment.start_host({"owner.prepare_when_idle": False})


@pytest.fixture(scope="module")
@guard_setup()
def videos(tmp_path_factory):
    path = tmp_path_factory.mktemp("video") / "video.mkv"
    return {
        kind: make_synthetic_film(path, duration_s=duration_s, size_bytes=75_000 * duration_s).path.read_bytes()
        for kind, duration_s in [(VIDEO, 20), (SHORT_VIDEO, 4)]
    }


@pytest.fixture
@guard_setup()
def library(shared_host, videos, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    for film in shared_host.call_api("GET", "/v1/films")["films"]:
        assert shared_host.send_request("DELETE", f"/v1/films/{film['film_id']}").ok
    instance = Library(shared_host, videos, tmp_path / "media")
    wait_until(lambda: not instance.list_episode_counts(), "an empty library")
    return instance


def format_episode_nfo(season, episode, title, other_elements=""):
    numbers = f"<season>{season}</season><episode>{episode}</episode>"
    return f"<episodedetails><title>{title}</title>{numbers}<plot>{title}.</plot>{other_elements}</episodedetails>\n"


def select_values(*names):
    return lambda library: library.list_values(*names)


def make_case(name, reason, files, read_result, expected):
    """reason describes the open bug, and is None for a case that passes."""
    return pytest.param(files, read_result, expected, id=name, marks=[mark_open_bug(reason)] if reason else [])


CASES = [
    make_case(
        "remakes_with_tvshow_nfo",
        "the title of tvshow.nfo replaces the series that has the directory's year",
        {f"Harbor ({year})/Season 1/Harbor - S01E0{number}.mkv": VIDEO for year in (1984, 2009) for number in (1, 2)}
        | {
            f"Harbor ({year})/tvshow.nfo": f"<tvshow><title>Harbor</title><year>{year}</year><id>7{year}</id></tvshow>"
            for year in (1984, 2009)
        },
        Library.list_episode_counts,
        [2, 2],
    ),
    make_case(
        "release_nfo_with_episode_link",
        "the link in an episode's .nfo file overrides the id of tvshow.nfo",
        {"Harbor/tvshow.nfo": '<tvshow><title>Harbor</title><uniqueid type="imdb">tt7000000</uniqueid></tvshow>'}
        | {f"Harbor/Season 1/Harbor.S01E0{number}.720p-GRP.mkv": VIDEO for number in (1, 2)}
        | {
            f"Harbor/Season 1/Harbor.S01E0{number}.720p-GRP.nfo": f"GRP\r\nhttps://www.imdb.com/title/tt700000{number}/"
            for number in (1, 2)
        },
        lambda library: (library.list_episode_counts(), library.list_values("external_ids")),
        ([2], [{"imdb": "tt7000000"}] * 2),
    ),
    make_case(
        "showtitle_of_one_episode",
        "<showtitle> replaces the series that has the directory's year",
        {f"Harbor (1984)/Season 1/Harbor - S01E0{number}.mkv": VIDEO for number in (1, 2)}
        | {
            "Harbor (1984)/Season 1/Harbor - S01E01.nfo": format_episode_nfo(1, 1, "A", "<showtitle>Harbor</showtitle>")
        },
        Library.list_episode_counts,
        [2],
    ),
    make_case(
        "special_without_number_in_name",
        "tvshow.nfo is read only for a name with an episode number",
        {
            "Harbor/tvshow.nfo": "<tvshow><title>Harbor</title></tvshow>",
            "Harbor/Season 1/Harbor - S01E01.mkv": VIDEO,
            "Harbor/Specials/Winter Party.mkv": VIDEO,
            "Harbor/Specials/Winter Party.nfo": format_episode_nfo(0, 1, "Winter Party"),
        },
        select_values("series", "season", "episode"),
        [("Harbor", 1, 1), ("Harbor", 0, 1)],
    ),
    make_case(
        "hyphen_before_episode_number",
        "a name is not split at a hyphen",
        [f"Harbor/Season 1/Harbor-{suffix}.mkv" for suffix in ("1x03", "S01E01", "s01e02-Storm")],
        select_values("series", "season", "episode"),
        [("Harbor", 1, 3), ("Harbor", 1, 1), ("Harbor", 1, 2)],
    ),
    make_case(
        "subtitle_flag_before_language",
        "the words before the language are not read",
        {"Harbor (2008).mkv": VIDEO}
        | {f"Harbor (2008).{words}.srt": SUBTITLES for words in ("default.de", "forced.en", "sdh.fr")},
        Library.get_subtitle_flags,
        {"de": ["is_default"], "en": ["is_forced"], "fr": ["is_hearing_impaired"]},
    ),
    make_case(
        "four_digit_episode_numbers",
        "only three digits of an episode number are compared",
        {f"Harbor/Harbor - S21E{number} - Tide.mkv": VIDEO for number in (1071, 1072)}
        | {f"Harbor/Harbor.S21E{number}.en.srt": SUBTITLES for number in (1071, 1072)},
        Library.list_sidecar_names,
        [["Harbor.S21E1071.en.srt"], ["Harbor.S21E1072.en.srt"]],
    ),
    *(
        make_case(
            f"episode_in_{word.lower()}1_and_{word.lower()}2",
            "next_episode skips a film with the same episode number",
            [f"Harbor/Season 1/Harbor {suffix}.mkv" for suffix in (f"S01E01 {word}1", f"S01E01 {word}2", "S01E02")],
            lambda library: [
                each and list(library.film_ids.values()).index(each["film_id"])
                for each in library.list_values("next_episode")
            ],
            [1, 2, None],
        )
        for word in ("CD", "Part")
    ),
    make_case(
        "season_directory_with_suffix",
        "only a whole name such as `Season 1` is a season's directory",
        ["Harbor/Season 1 [1080p]/S01E01.mkv", "River/Season 1 - The Flood/01 Pilot.mkv"],
        select_values("series", "season", "episode"),
        [("Harbor", 1, 1), ("River", 1, 1)],
    ),
    make_case(
        "word_episode_before_number",
        "the word `Episode` is read as the series",
        [f"{series}/Season 01/Episode S01E01.mkv" for series in ("Harbor", "Meadow")],
        select_values("series"),
        ["Harbor", "Meadow"],
    ),
    make_case(
        "two_episodes_in_one_file",
        "`1x01x02` and a lone `S01E03E04` are not read as episode numbers",
        ["Harbor/Season 1/Harbor 1x01x02.mkv", "Harbor/Season 1/S01E03E04.mkv"],
        select_values("series", "season", "episode"),
        [("Harbor", 1, 1), ("Harbor", 1, 3)],
    ),
    *(
        make_case(
            name,
            "a larger video is looked for only in the parent of the extra's directory",
            dict.fromkeys(film_paths, VIDEO) | {extra_path: SHORT_VIDEO},
            lambda library: list(library.film_ids),
            film_paths,
        )
        for name, film_paths, extra_path in [
            ("sample_beside_parts", ["Harbor/CD1/a.mkv", "Harbor/CD2/b.mkv"], "Harbor/Sample/grp-sample.mkv"),
            ("extras_beside_season", ["Harbor/Season 1/Harbor S01E01.mkv"], "Harbor/Extras/Bloopers.mkv"),
            ("subdirectory_of_extras", ["Harbor/Harbor (2008).mkv"], "Harbor/Extras/Deleted Scenes/Ending.mkv"),
        ]
    ),
    make_case(
        "extra_with_suffix",
        "`-behindthescenes` does not mark an extra, so the directory has two films",
        {
            "Harbor (2008)/Harbor (2008).mkv": VIDEO,
            "Harbor (2008)/On Set-behindthescenes.mkv": SHORT_VIDEO,
            "Harbor (2008)/movie.nfo": "<movie><title>Harbor</title><plot>A pilot returns.</plot></movie>",
            "Harbor (2008)/poster.png": POSTER,
        },
        lambda library: (library.list_values("synopsis"), library.list_sidecar_names()),
        (["A pilot returns."], [["poster.png"]]),
    ),
    *(
        make_case(
            name,
            "a poster's name is compared with the whole name of the video",
            {f"Harbor (2008)/Harbor (2008){suffix}.mkv": VIDEO for suffix in suffixes}
            | {"Harbor (2008)/Harbor (2008)-poster.png": POSTER},
            Library.list_sidecar_names,
            [["Harbor (2008)-poster.png"]] * 2,
        )
        for name, suffixes in [("poster_of_parts", ["-cd1", "-cd2"]), ("poster_of_releases", [" - 1080p", " - 2160p"])]
    ),
    make_case(
        "bracketed_tags_before_group",
        "the tags are removed before the technical terms are looked for",
        [
            f"{path} [Bluray-1080p][EAC3 5.1][x264]-GRP.mkv"
            for path in ("Harbor (1982)/Harbor (1982) - Final Cut", "Meadow/Meadow - S01E03 - Storm")
        ],
        select_values("title"),
        ["Harbor (1982) - Final Cut", "Meadow - S01E03 - Storm"],
    ),
    make_case(
        "multi_episode_nfo",
        "the root element <xbmcmultiepisode> is unknown",
        {
            "Harbor/Season 1/Harbor - S01E01-E02.mkv": VIDEO,
            "Harbor/Season 1/Harbor - S01E01-E02.nfo": "<xbmcmultiepisode>\n{}{}</xbmcmultiepisode>\n".format(
                format_episode_nfo(1, 1, "Tide"), format_episode_nfo(1, 2, "Storm")
            ),
        },
        # The plot of the second episode may follow.
        lambda library: (library.list_values("synopsis")[0] or "")[: len("Tide.")],
        "Tide.",
    ),
    make_case(
        "nfo_with_invalid_year",
        "one invalid value discards the whole .nfo file",
        {
            "a.mkv": VIDEO,
            "a.nfo": "<movie><year>1601</year><plot>Tide.</plot><imdbid>tt7000000</imdbid></movie>",
        },
        select_values("synopsis", "external_ids"),
        [("Tide.", {"imdb": "tt7000000"})],
    ),
    *(
        make_case(
            name,
            "an .nfo file that is not well-formed UTF-8 XML is ignored",
            {"a.mkv": VIDEO, "a.nfo": f"<movie><title>{title}</title>{other_elements}</movie>".encode("cp1252")},
            select_values("title"),
            [title],
        )
        for name, title, other_elements in [
            ("nfo_with_ampersand_in_title", "Salt & Stone", ""),
            ("nfo_with_ampersand_in_url", "Harbor", "<thumb>https://images.example/p?id=1&size=2</thumb>"),
            ("nfo_in_windows_1252", "Café Meadow", ""),
        ]
    ),
    make_case(
        "title_with_dots",
        "the dots of an abbreviation become spaces",
        ["R.A.F.T. (2013).mkv"],
        lambda library: [
            library.call_as_member("GET", "/v1/titles", params={"query": query})["total_count"]
            for query in ("raft", "R.A.F.T.")
        ],
        [1, 1],
    ),
]


@pytest.mark.parametrize("files, read_result, expected", CASES)
def test_collection_is_imported_as_named(library, files, read_result, expected):
    library.import_files(files)
    assert read_result(library) == expected


@mark_open_bug("the hook replaces the series that has the directory's year")
def test_hook_adds_an_episode_to_the_series_of_its_directory(library):
    first_path, second_path = (f"Harbor (2020)/Season 01/Harbor - S01E0{number}.mkv" for number in (1, 2))
    library.import_files([first_path])
    library.write_files([second_path])
    variables = {
        "PATH": f"{get_binary('playhead').parent}:{os.environ['PATH']}",
        "PLAYHEAD_SERVER": library.host.url,
        "PLAYHEAD_TOKEN": library.host.make_token("admin"),
        "sonarr_eventtype": "Download",
        "sonarr_episodefile_path": library.directory / second_path,
        "sonarr_episodefile_seasonnumber": "1",
        "sonarr_episodefile_episodenumbers": "2",
        "sonarr_series_title": "Harbor",
        "sonarr_series_year": "2020",
        "sonarr_series_tvdbid": "70001",
    }
    subprocess.run([Path(__file__).parents[2] / "packaging/arr-hook"], env=variables, check=True)
    assert library.list_episode_counts() == [2]


@mark_open_bug("a directory is preferred to a symbolic link to it only among siblings")
def test_symbolic_link_to_a_season_does_not_name_the_series(library):
    (library.directory / "Favourites").mkdir(parents=True)
    (library.directory / "Favourites/Current").symlink_to("../Harbor/Season 1")
    library.import_files(["Harbor/Season 1/01 Tide.mkv", "Harbor/Season 1/02 Storm.mkv"])
    assert set(library.list_values("series")) == {"Harbor"}


@mark_open_bug("names are compared by their bytes")
def test_webdav_names_differ_after_unicode_normalization(library):
    library.import_files([f"{form}/{unicodedata.normalize(form, 'Café (2001).mkv')}" for form in ("NFC", "NFD")])
    url = library.call_as_member("POST", "/v1/me/devices", json={"name": "Kodi"})["url"].rstrip("/")
    with guard_setup():
        response = send_request("PROPFIND", f"{url}/Films/", headers={"Depth": "1"})
        paths = [unquote(element.text) for element in ElementTree.fromstring(response.content).iter("{DAV:}href")]
        names = [unicodedata.normalize("NFC", Path(path).name) for path in paths if path.endswith(".strm")]
        assert len(names) == 2
    assert names[0] != names[1]
