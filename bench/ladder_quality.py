#!/usr/bin/env python3
"""Compare a rendition of the ladder with one continuous x264 `veryfast` encode, by luma PSNR against the scaled source.

The film must be progressive HD with a constant frame rate of at most 30 fps. Sizes and PSNR are deterministic.
"""

import argparse
import json
import math
import mmap
import re
import statistics
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

from worker_benchmark import Worker

REFERENCE_RATE_FACTORS = (17, 20, 23, 26)


@dataclass
class Encode:
    size: int
    frame_errors: list[float]

    def get_psnr_db(self) -> float:
        return convert_to_psnr_db(statistics.mean(self.frame_errors))


def convert_to_psnr_db(mean_square_error: float) -> float:
    return 10 * math.log10(255**2 / max(mean_square_error, 1e-3))


def run_ffmpeg(*arguments: str | Path) -> str:
    return subprocess.check_output(["ffmpeg", "-v", "error", "-y", *arguments], text=True)


def probe_video(path: Path, entries: str) -> str:
    options = f"-v error -select_streams v -count_packets -show_entries stream={entries} -of csv=p=0:s=x"
    return subprocess.check_output(["ffprobe", *options.split(), path], text=True).strip()


def write_original(film: Path, ladder_path: Path, frame_rate: float, original: Path) -> None:
    """Write the frames of film with the size and the matrix of the ladder, without loss."""
    if probe_video(film, "nb_read_packets") != probe_video(ladder_path, "nb_read_packets"):
        raise RuntimeError(f"{film} has no constant frame rate of at most 30 fps")
    matrix = "bt709" if probe_video(film, "color_space") == "unknown" else "auto"
    options = f"flags=bicubic+bitexact+accurate_rnd:in_color_matrix={matrix}:out_color_matrix=bt709"
    filters = f"setpts=N/{frame_rate}/TB,scale={probe_video(ladder_path, 'width,height')}:{options}"
    run_ffmpeg("-i", film, "-vf", filters, "-an", "-c:v", "ffvhuff", original)


def measure_encode(path: Path, original: Path) -> Encode:
    filters = "[0]settb=1,setpts=N[a];[1]settb=1,setpts=N[b];[a][b]psnr,metadata=print:file=-"
    output = run_ffmpeg("-i", path, "-i", original, "-lavfi", filters, "-fps_mode", "passthrough", "-f", "null", "-")
    return Encode(path.stat().st_size, [float(error) for error in re.findall(r"mse\.y=(\S+)", output)])


def encode_reference(original: Path, rate_factor: int, keyframe_interval: int) -> Encode:
    path = original.with_name("reference.mp4")
    options = f"-c:v libx264 -preset veryfast -threads 4 -crf {rate_factor} -g {keyframe_interval}"
    run_ffmpeg("-i", original, *options.split(), path)
    return measure_encode(path, original)


def interpolate_size(references: list[Encode], psnr_db: float) -> float:
    """Return the size at psnr_db on the line through the two nearest references, in the logarithm of the size."""
    nearest = sorted(references, key=lambda reference: abs(reference.get_psnr_db() - psnr_db))[:2]
    slope, intercept = statistics.linear_regression(
        [reference.get_psnr_db() for reference in nearest], [math.log(reference.size) for reference in nearest]
    )
    return math.exp(slope * psnr_db + intercept)


def encode_ladder(program: str, film: mmap.mmap, rendition: str, path: Path) -> dict[str, list[int]]:
    """Write the rendition to path, and return the cuts of its timeline."""
    indexer = Worker(program, "index", film)
    outputs = indexer.run_job({"source_size": len(film), "corrections": ""})
    indexer.stop()
    cuts: dict[str, list[int]] = json.loads(outputs["index"].partition(b"\n")[0])["cuts"]
    worker = Worker(program, "encode", film, outputs["index"])
    segments = [worker.make_segment(index, [rendition])[rendition] for index in range(len(cuts["first_frames"]))]
    worker.stop()
    path.write_bytes(outputs[rendition] + b"".join(segments))
    return cuts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("film", type=Path)
    parser.add_argument("programs", nargs="+", help="playhead-worker programs")
    parser.add_argument("--rendition", default="720p")
    parser.add_argument("--frame-rate", type=float, default=24, help="that of the film")
    arguments = parser.parse_args()
    with arguments.film.open("rb") as file, tempfile.TemporaryDirectory() as directory:
        film = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
        ladder_path, original = Path(directory, "ladder.mp4"), Path(directory, "original.mkv")
        references: list[Encode] = []
        for program in arguments.programs:
            cuts = encode_ladder(program, film, arguments.rendition, ladder_path)
            if not references:
                write_original(arguments.film, ladder_path, arguments.frame_rate, original)
                interval = round(2 * arguments.frame_rate)
                references = [encode_reference(original, factor, interval) for factor in REFERENCE_RATE_FACTORS]
            ladder = measure_encode(ladder_path, original)
            psnrs_db = [convert_to_psnr_db(error) for error in ladder.frame_errors]
            # A seek point is often a scene cut, where the PSNR changes with the content.
            joins = [frame for index, frame in enumerate(cuts["first_frames"]) if index not in cuts["seek_points"]]
            steps_db = [abs(psnrs_db[frame] - psnrs_db[frame - 1]) for frame in joins]
            print(
                f"{program}: {ladder.size * 8e-3 * arguments.frame_rate / len(psnrs_db):.0f} kbit/s,"
                f" {ladder.get_psnr_db():.2f} dB,"
                f" {ladder.size / interpolate_size(references, ladder.get_psnr_db()) - 1:+.1%} bits;"
                f" step at {len(steps_db)} joins: median {statistics.median(steps_db):.1f}, max {max(steps_db):.1f} dB"
            )


if __name__ == "__main__":
    main()
