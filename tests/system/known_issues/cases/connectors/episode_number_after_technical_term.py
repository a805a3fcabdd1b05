"""Episodes with a documented number (S01E02, CD2, - 02, 1x02) are not added if it follows a technical term or is in
brackets.

With --control the same numbers precede the technical terms and have no brackets.
"""

from connector_lab import Host, IS_CONTROL, run_case, start_web_seed

PATTERNS = [
    ("Film.2001.DVDRip.XviD-GRP.CD{}.avi", "Film.2001.CD{}.DVDRip.XviD-GRP.avi"),
    ("Show.720p.S01E0{}.mkv", "Show.S01E0{}.720p.mkv"),
    ("Show (BD 1080p) - 0{}.mkv", "Show - 0{} (BD 1080p).mkv"),
    ("Show [S01E0{}].mkv", "Show S01E0{}.mkv"),
    ("Show [1x0{}] Title.mkv", "Show 1x0{} Title.mkv"),
]


def check_case(lab):
    parts = [lab.create_film(f"{number}.mkv", 4 + number, "500k", number).read_bytes() for number in (1, 2)]
    host, web_seed, film_counts = Host(lab), start_web_seed(lab), {}
    for index, patterns in enumerate(PATTERNS):
        for number, content in enumerate(parts, 1):
            lab.write_file(f"Release {'ABCDE'[index]}/{patterns[IS_CONTROL].format(number)}", content)
        torrent = lab.create_torrent(f"Release {'ABCDE'[index]}")
        host.add_torrent(torrent.write_file(web_seeds=[web_seed.url]), "--wait")
        film_counts[patterns[IS_CONTROL].format(2)] = sum(
            film["film_id"].startswith(torrent.film_id) for film in host.list_films()
        )
    return set(film_counts.values()) == {2}, "2 films for each torrent", film_counts


run_case(check_case)
