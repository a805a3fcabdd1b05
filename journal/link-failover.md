# Any host serves any link

## Problem

A link named one host, and a viewing of the page three. Any other host answered 404, so behind nginx with two upstream hosts
10 of 20 requests failed. When a link's host stopped, hls.js and Shaka failed, and mpv reported the end of the film.

## Where the playhead is inferred

The inference needs all of a link's requests and their disconnections in one place. Two hosts that each infer from half of
the requests are the two position sources that make an encoder dither. These options were reasoned through, and only the last was built.

| Option | Verdict |
|---|---|
| Redirect to the link's host | That host needs a public name, and Apple's rules forbid redirects of media |
| Proxy the request to the link's host | Each byte crosses a further link, and a hung host stops saved segments too |
| Affinity in the load balancer | It does not know the link's host, and DNS has none |
| Infer at the film's owner | A premiere's 7,500 stock players would send one host 7,500 calls a second |
| Replicate the inference's state | A majority round trip for each request, and concurrent audio and video requests conflict |
| One home for each link, to which other hosts send a call for each request | Chosen |

For a saved segment nobody waits for that call, so a hung home delays nothing that exists. For an unsaved one the call stays
open while the request is held, and its cancellation is the player's disconnection. The serving host fetches the bytes itself.

The id still names one host. Its successors follow from the link's key by rendezvous hashing, so a link outlives any number
of retirements, and a later URL for each device can derive a link without stored state. Three hosts in the id would have
made a host of the previous release run the generation register for a link during an upgrade.

A reader of the film's own file has one long response, and two calls for each MiB would be 120 a second at the paced rate
of a 60 Mbit/s film. So the serving host infers the position, and reports only changes. The home accepts those of the host with the newest
response. The cost: when a seek goes to another host, the earlier host's pending read keeps its priority until the player closes that response.

## Viewings of the page

Any host can be a client of the generation register: it needs two replies instead of one. It keeps the result as a copy, which nobody
asks for a vote. A replica learns of a seek by the write, and a copy does not, so a segment request that overtook its
statement would have waited out its hold. While it holds a request, a host with a copy therefore long-polls one replica.

## What players do when their host fails

Static segments from two mock origins, 10 s of buffer, one run each. Seconds frozen in the 33 s after the fault:

| Master playlist | Player | Refused connections | Hang | 410 |
|---|---|---|---|---|
| Redundant streams | hls.js 1.7.5 | 0 | 20 | 0 |
| Redundant streams | Shaka 5.3.8 | 0 | Fatal error | 0 |
| Content steering | hls.js | 0 | 0.1 | 0 |
| Content steering | Shaka | 0 | 0 | 0 |
| Redundant streams | GStreamer 1.22, `hlsdemux2` | Fatal error | Fatal error | Fatal error |
| Content steering | GStreamer | Fatal error | Not run | Not run |

With redundant streams alone, hls.js repeats a request to a hung host three times, for 10 s each. With steering, the request in
flight still takes its 10 s, and the next goes to the other host. So the steering manifest must come from a host other than the
one that serves the player, and `RELOAD-URI` keeps it so after a move.

GStreamer never requested anything from the second origin. It repeats a failed fragment three times at the same URL, and then stops.
No reply can help, because the failed host gives none; it needs a load balancer. Its source agrees: for a playlist that is not live, a download error in
`adaptivedemux2` schedules the same fragment again after 10 ms, and ends in `gst_adaptive_demux2_stream_error` beyond `MAX_DOWNLOAD_ERROR_COUNT`.

Shaka 5.3.8's defaults (`lib/net/backoff.js`) are a `connectionTimeout` of 10 s and a `baseDelay` of 0.5 to 1.5 s before the retry. Together they exceed its
`bufferingGoal` of 10 s, and a hung host sends nothing that could end the request sooner.

My first run made Shaka look unable to steer. Both origins had one IP address, and Shaka bans a failed location by its domain, without the port.

## nginx

Consistent hashing by viewing id would keep a link on one host. But nginx counts a failure only when its own timeout expires, and the
page aborts a statement after a second, so it would have sent the page to a hung host for ever. `least_conn` has no such state.

## Retirement

Draining already moved films, runs and copies, but only for the seconds before the process exited. `retire` drains without exiting, and
counts what is left. It does not refuse a link's requests to push the player away: a TV that cannot fail over would lose its film.

## Wrong turns in the measurements

hls.js seemed to freeze for good after a kill. The benchmark's network namespace has only loopback, so Chromium reported itself offline, and hls.js waited for the
network instead of failing over. With nginx's default `fail_timeout` of 10 s, Kodi lost 22 s of 45 to a hung host, which nginx kept trying again; with 30 s, 4.5 s, about as much as its clock lost after a kill.

That clock was wrong too. ALSA's null device takes sound at any speed, so Kodi's audio queue was always empty, and it sought back every few seconds to resynchronize.
Its reported position also stands still during any slow read, because the thread that reads updates it. I had designed two ways to make nginx leave a hung host sooner: a short first
attempt that a live host answers with `X-Accel-Redirect`, and an `auth_request` probe that chooses the host. The first restarts the delays of a switch, and the second adds a round trip to every request.
Neither was needed. With a sound device that reads in real time, and checksums of the screen, the picture goes on for 9.2 s after a hang, and nginx leaves after 8.
