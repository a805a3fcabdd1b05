"""Writes H.264 with field pictures (PAFF), which x264 cannot. Each frame is a flat grey of I_PCM macroblocks, at 25
frames per second.
"""

import re

WIDTH_IN_MACROBLOCKS, HEIGHT_IN_MACROBLOCKS = 6, 4
MACROBLOCK_COUNT = WIDTH_IN_MACROBLOCKS * HEIGHT_IN_MACROBLOCKS


def encode_golomb(*values):
    return "".join("0" * ((value + 1).bit_length() - 1) + f"{value + 1:b}" for value in values)


def build_unit(header, bits):
    bits += "1" + "0" * (-(len(bits) + 1) % 8)
    return (
        b"\0\0\0\1"
        + bytes([header])
        + re.sub(b"\0\0(?=[\0-\3])", b"\0\0\3", int(bits, 2).to_bytes(len(bits) // 8, "big"))
    )


def build_parameter_sets():
    # The timing, pic_struct_present_flag, and one reordered frame
    usability = "0000" + f"1{1:032b}{50:032b}1" + "001" + "11" + encode_golomb(0, 0, 10, 10, 1, 2)
    sequence = (
        f"{77:08b}{0:08b}{30:08b}"
        + encode_golomb(0, 4, 0, 6, 1)
        + "0"
        + encode_golomb(WIDTH_IN_MACROBLOCKS - 1, HEIGHT_IN_MACROBLOCKS // 2 - 1)
        + "0010"
        + "1"
        + usability
    )
    return build_unit(0x67, sequence) + build_unit(0x68, "11" + "00" + "111" + "000" + "111" + "000")


def build_picture(luma, frame_num, order_count, is_reference, field_index, idr_id):
    """`field_index` is None for a frame picture, and `idr_id` is None unless the picture is an IDR picture."""
    is_idr = idr_id is not None
    bits = (
        encode_golomb(0, 7 if is_idr else 5, 0)
        + f"{frame_num:08b}"
        + ("0" if field_index is None else f"1{field_index}")
    )
    bits += (
        (encode_golomb(idr_id) if is_idr else "")
        + f"{order_count:010b}"
        + "00"
        + "0" * (is_reference and not is_idr)
        + "1"
    )
    for _ in range(MACROBLOCK_COUNT // (1 if field_index is None else 2)):
        bits += encode_golomb(25) if is_idr else encode_golomb(0, 30)
        bits += "0" * (-len(bits) % 8) + f"{luma:08b}" * 256 + f"{128:08b}" * 128
    timing = f"{1:08b}{1:08b}" + ("00110010" if field_index is None else f"{1 + field_index:04b}0100")
    return (
        build_unit(9, "111")
        + (build_parameter_sets() if is_idr else b"")
        + build_unit(6, timing)
        + build_unit(0x65 if is_idr else 0x41 if is_reference else 1, bits)
    )


def build_stream(interval_count, frames_per_keyframe, is_field_pair):
    """Two non-reference frames follow each later reference frame, as B-frames do. `frames_per_keyframe` is 1 modulo
    3.
    """
    pictures = []
    for interval in range(interval_count):
        order = [(0, 0)] + [
            (anchor + step, anchor // 3 + (step != 0))
            for anchor in range(3, frames_per_keyframe, 3)
            for step in (0, -2, -1)
        ]
        for position, frame_num in order:
            frame_index = interval * frames_per_keyframe + position
            for field_index in (0, 1) if is_field_pair(frame_index) else (None,):
                pictures.append(
                    build_picture(
                        30 + frame_index * 37 % 190,
                        frame_num,
                        2 * position + (field_index or 0),
                        position % 3 == 0,
                        field_index,
                        interval if position == 0 and not field_index else None,
                    )
                )
    return b"".join(pictures)
