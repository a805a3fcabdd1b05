"""A segment reply must honour a single byte range. --control sends FFmpeg's User-Agent in place of mpv's."""

from access_lab import Host, IS_CONTROL, make_film, report_result, send_request, serve_film

host = Host()
film_id = host.add_film(serve_film(make_film(20, keyframe_interval_s=10)).torrent_path)
base_url = host.open_viewing(host.create_token("viewer"), film_id, plain=True, rendition="source")["base_urls"][0]
reply = send_request(
    "GET",
    base_url + "/source/interval-0.m4s",
    headers={"Range": "bytes=1000-1999", "User-Agent": "Lavf/59.27.100" if IS_CONTROL else "libmpv"},
)
report_result(
    (reply.status, len(reply.body)) == (206, 1000),
    "206 with 1000 bytes",
    f"{reply.status} with {len(reply.body)} bytes",
)
