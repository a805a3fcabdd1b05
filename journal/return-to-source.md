# Returning to `source` when no encoder is free

## Problem

After a site's loss or a full link, stock players of `source` fall to the lowest transcode. If the encoders were full, that request waited without a limit, because
[a refusal needed a lower variant](link-offers.md#refusals). `source` needs no encoder. On 12 hosts one such wait took 64 s.

## What real players do

One run each, seeking in `source` just after the link's home has hung. The connection has 12 Mbit/s and 40 ms, and the keyframes are 4 s apart.

| Player | Runs | Result |
|---|---|---|
| hls.js 1.7 | 2 | It waited its 10 s, and went on in `source` at the next host |
| hls.js 1.7 | 1 | After half an entry it fell to 360p at the next host. It returned to `source` by itself after two segments, and six were encoded |
| Shaka 5.3 | 1 | It waited its 10 s, and went on in `source` |

So with free encoders the fall is rare and short. The simulated player always falls, and stays low for longer, since it counts its timeout as a slow transfer. That was left as it is.

By its source, hls.js answers a 4xx for its lowest variant by trying its highest, and never requests the refused one again.

## Options

| Option | Verdict |
|---|---|
| A successor home refuses the first unsaved transcode | Written, and dropped after the runs above. hls.js would lose its lowest variant for the rest of the film, to save six segments |
| Refuse the lowest variant whenever `source` is available | It would keep a slow connection in a variant that it cannot carry |
| The same, if the link has played three entries of `source` and has had no encoder for 2 s | Chosen. A player on a slow connection leaves `source` sooner |

A successor has no history, so the home tells its three successors once for each link. The refusal is not repeated until `source` has been served again, because Shaka fails at a second one.
The simulated player follows this refusal as hls.js does.

## Result

One host whose encoders are full. The player seeks in `source` while its connection briefly falls to 0.5 Mbit/s.

| Player | Before | After |
|---|---|---|
| hls.js | It waited for 360p for 74 s, until the other viewer's run ended | It gets one 429, and plays `source` 5.3 s after the seek |
| Shaka | Not run | It repeats the request, and waits as before. It went back to `source` by itself after 13 s, without an error |

One run each, on a busy machine. The fleet's runs with a lost site have not been repeated.

The cost: a viewer whose connection has really become slow while the encoders are full loses the lowest variant in hls.js.
A film whose `source` has another codec than its transcodes gains nothing, because players keep to their codec.
