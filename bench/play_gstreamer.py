"""Plays a URL in GStreamer's playbin3, with the input and the output of web/tests/browser/play_stock.js."""

import json
import sys
from threading import Thread

import gi

gi.require_version("Gst", "1.0")
from gi.repository import Gst  # noqa: E402


def print_sample(**sample: object) -> None:
    print(json.dumps(sample), flush=True)


def read_seeks(player: Gst.Element) -> None:
    for line in sys.stdin:
        player.seek_simple(Gst.Format.TIME, Gst.SeekFlags.FLUSH | Gst.SeekFlags.KEY_UNIT, float(line) * Gst.SECOND)


def report_frame(_sink: Gst.Element, frame: Gst.Buffer, pad: Gst.Pad) -> None:
    print_sample(position_s=frame.pts / Gst.SECOND, height=pad.get_current_caps().get_structure(0).get_value("height"))


def main() -> None:
    Gst.init(None)
    player = Gst.parse_launch('playbin3 audio-sink="fakesink sync=true" flags=video+audio+native-video+buffering')
    sink = Gst.parse_launch("fakesink sync=true signal-handoffs=true")
    sink.connect("handoff", report_frame)
    player.set_property("video-sink", sink)
    player.set_property("uri", sys.argv[1])
    print_sample(is_loading=True)
    player.set_state(Gst.State.PLAYING)
    (reader := Thread(target=read_seeks, args=(player,))).start()
    while reader.is_alive():
        message = player.get_bus().timed_pop_filtered(
            100 * Gst.MSECOND, Gst.MessageType.ERROR | Gst.MessageType.BUFFERING
        )
        if message and message.type == Gst.MessageType.ERROR:
            print_sample(error=message.parse_error()[0].message)
        elif message:
            # GStreamer leaves it to the application to pause while the buffer fills.
            player.set_state(Gst.State.PLAYING if message.parse_buffering() == 100 else Gst.State.PAUSED)
    player.set_state(Gst.State.NULL)


if __name__ == "__main__":
    main()
