"""The scrub must find a kept film's damaged torrent.

Two hosts keep a private torrent. One bit flips in the stored torrent of the host that is not the film's owner.
Six check intervals and scrub passes later, the owner's disk is lost. --control flips the bit in a chunk instead.
"""

import glob
import shutil
import time

from storage_lab import IS_CONTROL, Swarm, check_segment, flip_bit, log_message, make_video, report_result, start_fleet

video = make_video("Film.mkv", 20)
swarm = Swarm()
etcd, hosts = start_fleet(2, {"source.check_interval_s": 10})
film = hosts[0].add_film(swarm.seed_path(video, is_private=True).path)
hosts[0].wait_until_kept(film, 2)
time.sleep(3)
swarm.stop()
holder, owner = sorted(hosts, key=lambda host: len(host.read_events("source_replicated")))
path = holder.list_chunks(film)[1] if IS_CONTROL else glob.glob(holder.data_directory + "/torrents/*")[0]
content = open(path, "rb").read()
flip_bit(path)
time.sleep(60)
is_repaired = open(path, "rb").read() == content
log_message(
    holder.get_source(film),
    "problems:",
    holder.list_problems(),
    "exit code of verify:",
    holder.verify_store().returncode,
)
owner.kill()
shutil.rmtree(owner.data_directory)
owner.start()
time.sleep(15)
log_message("after the loss of the owner's disk:", holder.get_source(film), "problems:", holder.list_problems())
report_result(
    {"is_repaired": True, "segment": "ok"},
    {"is_repaired": is_repaired, "segment": check_segment(holder, film, video, "360p", 5, 20)},
)
