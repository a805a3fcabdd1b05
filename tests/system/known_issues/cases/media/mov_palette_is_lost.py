"""A QuickTime film with 256 colours is black. --control uses a codec with 24-bit colours."""

from media_harness import IS_CONTROL, check_pictures, run_check, run_ffmpeg

codec_options = "-c:v qtrle -pix_fmt rgb24" if IS_CONTROL else "-c:v smc -pix_fmt pal8"
run_check(
    lambda: check_pictures(run_ffmpeg(f"-f lavfi -i testsrc2=s=320x180:r=25:d=6 {codec_options} -g 50", "film.mov"))
)
