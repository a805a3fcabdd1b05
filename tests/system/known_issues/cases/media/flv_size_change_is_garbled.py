"""After an FLV recording changes its frame size with a new AVC sequence header, all but the first keyframe interval
are garbled.

--control has the same size in both parts.
"""

from media_harness import IS_CONTROL, check_pictures, run_check, run_ffmpeg, write_file

FLV_HEADER_SIZE = 13
SCRIPT_TAG_TYPE = 18
END_OF_SEQUENCE_PACKET_TYPE = 2


def check_film():
    tags = []
    for start_ms, size in ((0, "320x180"), (10000, "320x180" if IS_CONTROL else "480x270")):
        data = run_ffmpeg(
            f"-f lavfi -i testsrc2=s={size}:r=25:d=10 -c:v libx264 -preset veryfast -g 50 -sc_threshold 0", "part.flv"
        ).read_bytes()
        offset = FLV_HEADER_SIZE
        while offset < len(data):
            tag = bytearray(data[offset : offset + 15 + int.from_bytes(data[offset + 1 : offset + 4], "big")])
            tag[4:7] = (int.from_bytes(tag[4:7], "big") + start_ms).to_bytes(3, "big")
            offset += len(tag)
            if tag[0] != SCRIPT_TAG_TYPE and tag[12] != END_OF_SEQUENCE_PACKET_TYPE:
                tags.append(tag)
    return check_pictures(write_file("film.flv", data[:FLV_HEADER_SIZE] + b"".join(tags)))


run_check(check_film)
