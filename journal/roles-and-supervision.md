# Splitting the roles, typed calls and task supervision

## Problem

`src/owner` held five components behind one `HostContext`, so any of them could reach any service. Each host-to-host
schema was written at both ends as JSON look-ups, and a reply that did not decode threw a `json::exception` past handlers
that caught only `Error`. That ended the task that had made the call, for good, with one log line: forwarding for a film,
or repair for a host. About 20 retry constants and three exponential loops had no jitter.

## Typed calls

`RpcMethod<Request, Reply>` is a constant that the caller and the handler share. The default codec is the type's JSON
conversion. Two messages contain time points, which must travel as durations, so the codec takes `now`.

- Considered: a thread-local "now" inside the JSON conversion of `TimePoint`. Every struct would then have had one
  macro, but a stored or logged time point would silently have been relative too.
- The relay used to forward batches as raw JSON, so a playhead's age left out its time in the relay's queue. Decoding at
  the relay fixed that as a side effect.
- A refusal that carried the epoch in an error's untyped details became a member of the reply.

## Supervision

`EventLoop::supervise` takes a function that makes the task, and calls it again after a failure. The question was how a
test makes *each* task throw.

| Option | Verdict |
|---|---|
| Pass each task a stop token, and let the test request it | The task sees `cancelled`, which is not what a bug throws, and every task needs another parameter |
| An executor per task, which `suspend` compares | Strands change the order of handlers, which seeded tests depend on |
| The loop remembers which supervised task is running, and calls a failpoint when it resumes | Chosen. Every task suspends in one function, so it is four lines, and the test can list the tasks that it has seen |

Restarting is right only if the task keeps its unfinished work outside its frame. Three did not: the forwarder lost the
closes in its current batch, and the poller and the relay erased their map entry while unwinding, so a restart would have
found nothing to do. Two periodic jobs were timers that set themselves again as their last statement, and so would have
ended at the first exception; they are tasks now.

## Wrong guesses

- A backoff from 200 ms for a full disk broke a test's limit of 5 attempts in 10 s (7). That is a probe, not a retry, and
  keeps its fixed 2 s.
- Turning the encoder host's timer into `update; sleep 100 ms` changed its phase: the timer used to start again with
  each assignment. Six simultaneous opens then began 487 jobs against a limit of 485. Waiting on a condition with a 100 ms
  deadline restored the order of events. That test's margin is evidently thin.
- The steady-playback test passed if one viewer of eight played. Checking every viewer failed 3 of 80 cases. In two, a host
  with 3 usable cores of 4 had admitted viewers up to 95% of 4, and all of them stalled.

## Cost of a build

One full build is 43 core-minutes. For a typical file of the owner, parsing takes 6.0 s of 7.2 s, so `-O0` gains nothing
(7.0 s). A precompiled header of the standard library, JSON and Asio's awaitable saves 30 to 50% on four sample files. It is
not in the project's build, because it hides missing includes.
