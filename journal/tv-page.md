# The page on a TV

## Problem

With the JavaScript of a 2022 TV the page never played, arrow keys moved no focus, and each browser kept its own positions.

## Old browsers

| Option | Verdict |
|---|---|
| A second bundle with all of core-js | Two products to test, and it lacks the DOM features that broke the page |
| `lib: ES2020` in the type checker | Covers no DOM feature either. `AbortSignal.throwIfAborted` was the first failure |
| **One bundle for Chromium 79, three polyfills, and a lint rule over MDN's data** | The rule uses the type checker, so it knows that `signal.throwIfAborted` is `AbortSignal`'s |

The rule cannot see options, such as `signal` of `addEventListener`, nor CSS. So a test runs the page in a real old engine: Debian's
Qt WebEngine 5.15 is Chromium 87. Debian has no Chromium 79. A selector with `:has()` invalidates its whole rule there, so the controls
would never have hidden; `old_browsers.css` has the few rules that are needed.

One run in Chromium 79.0.3945 itself, from the npm package `chrome-aws-lambda` 2.0.2, paired, played, switched, sought and went on to the next episode. It found
two things that no lint rule sees: `fetch` rejects a `DELETE` with `keepalive`, so no viewing was closed, and flex containers have no `gap`. That build is not its makers' own, so no test depends on it.

## Arrow keys

LRUD Spatial chooses the nearest control in a direction. The test, which has only arrow keys and Enter, found two dead ends in its first runs: Up from
the first film led to the logo and not to the search field, and Right from the last transport button led to the seek bar above it, which is
nearer than the menus and takes Right as a skip. The logo is now ignored, and the row of buttons is a container.

The arrow keys were already shortcuts in a film, and a keyboard user expects that. They stay so while no control has the focus. Enter moves the focus into the controls,
and it leaves when they hide, unless the user has pressed Tab.

## No round trip before playback

A position in the fleet would add a request between the click and the open. Each entry of a listing therefore carries the film's whole description,
the position and the tracks, and the page starts from the entry that was chosen. The entry is at most 5 s old.

## The next episode

| Option | Verdict |
|---|---|
| A second video element that is loaded in advance | No gap, but many TVs have one hardware decoder, and full screen would have to move. Not built |
| **The same element, and a paused viewing that prepares the start** | The gap is a warm open. A paused viewing uses only spare capacity and does not count as a stream |
