# Preparing with one decode, and while idle

All figures are from four cores of an overloaded Xeon, so CPU seconds mean more than durations.

## One decode

`prepare` had a run for each rendition, and each decoded the film. Now a job feeds every decoded frame to one encoder per rendition. Each has its
own filters and rate controller, so its bytes are those of a job of its own. A rendition that exceeds its peak is decoded and encoded again alone.

| 20 s of 2160p HDR at 40 Mbit/s, four renditions; one run each | Jobs | Core-seconds |
|---|---|---|
| fd916d25 | 40 | 221 |
| One decode | 10 | 107 |

Scaling each rung from the one above would save more, but would make a rung's bytes depend on how it was made. It was not tried.

A run has one rendition everywhere in the planner. So the highest incomplete transcode gets the runs, the others ride along, and they get runs
afterwards only where the first was saved already. The first version made each run's first segment alone: the host recognizes a
preparation by its deadline, which the message had rounded down.

## While idle

| Question | Choice | Rejected |
|---|---|---|
| Who decides | Each owner, for the kept films that its library already lists | A fleet-wide ranking, or a flag in the catalogue: a write to 3,000 hosts for each film |
| When | After 15 minutes without a viewer's run | At once: runs would start and end between any two viewers of an evening |
| How it yields | Speculative jobs, and the task ends when the film has a transcode's viewer | Keeping both: a run extends to the next one, so an idle run would resize a viewer's |
| Space | The hosts of each shard are asked first | A lower class of eviction. It is exact, but every copy and repair would have to carry the class |

"Only free space" would have worked for the first weeks, because a cache in use is always full. So segments that nobody has used for a week count as free.
At first the writes made room in the ordinary order, and so evicted `source` segments and source pieces that viewers had just used. The host now deletes
the unused segments when it is asked for the space.

## The gain by itself

`bench/idle_preparation.py`: 30 minutes of 1080p H.264 with keyframes every 4 s, watched once in 720p; seeks with a tolerance of 5 s. Three
alternating runs of 100 seeks, at a load average above 100.

| | p50, ms | Maximum, ms | Cost before the first seek |
|---|---|---|---|
| Nothing prepared | 546, 656, 623 | 798, 854, 838 | |
| Starts and seek points | 22, 23, 27 | 46, 49, 55 | 266 to 356 core-seconds, 170 MB |

Exact seeks gain only inside prepared segments, and were not measured. Nor was playback after these seeks.

## Thumbnails

One sheet for a whole film would be a job of minutes for 2160p, and hold a remux slot. A sheet of 25 can be made for a
request. Two pictures of 2160p HDR at 40 Mbit/s took 1.4 core-seconds, with the opening of the film.
