"""The only peer has the whole video, but has deselected the VobSub files. The film stays in `indexing`, as
"downloading".

With --control the deselected subtitle file is an .srt file.
"""

from connector_lab import Host, IS_CONTROL, MockPeer, run_case, start_tracker


def check_case(lab):
    film_size = lab.create_film("Film/Film.mkv").stat().st_size
    index = b"# VobSub index file, v7 (do not modify this line!)\nsize: 720x480\nid: en, index: 0\n"
    if IS_CONTROL:
        lab.write_file("Film/Subs/Film.srt", b"1\n00:00:01,000 --> 00:00:02,000\nText\n")
    else:
        lab.write_file("Film/Subs/Film.idx", index + b"timestamp: 00:00:01:000, filepos: 000000000\n")
        lab.write_file("Film/Subs/Film.sub", bytes(2048))
    torrent, host = lab.create_torrent("Film", "hybrid"), Host(lab)
    peer = MockPeer(lab, torrent, torrent.read_content(), pieces=range(-(-film_size // torrent.info[b"piece length"])))
    film_id = host.add_torrent(torrent.write_file([start_tracker(lab, [peer.endpoint]).url]))
    state = host.wait_for_index(film_id, 90)
    indexing = host.get_film(film_id).get("indexing") or {}
    return (
        state == "ready" or indexing.get("reason") == "dead",
        "state ready, or indexing.reason dead",
        f"state {state}, indexing={indexing}, {peer.uploaded_size} bytes fetched",
    )


run_case(check_case)
