# Two system tests that failed on a busy machine

**Found by** CI, and by a run of the system tests on eight overloaded cores.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `test_approximate_seek_starts_at_a_keyframe_that_the_seek_bar_shows` | "resumed at frame 2364" | The player had resumed at the keyframe, 2358, as the element's `seeking` event shows. The test allowed the first frame callback to be three frames late, and the page's thread was busy for 190 ms | It reads the start from the element's played range, to 2 ms instead of three frames, and checks that the first recorded picture is that of its timestamp and not before the start, and that the decoder has counted every frame since |
| Any test that drives mpv | `ConnectionRefusedError` | The harness connected as soon as mpv's socket existed, which is before mpv listens | It waits until the connection succeeds |

Neither was a fault of the product.
