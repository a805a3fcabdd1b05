# Burnt-in subtitles

## Problem

A foreign film whose only subtitles are PGS had none on a plain link.

## Options

| Option | Verdict |
|---|---|
| The images in IMSC1 tracks | No encoder is needed, but Apple's players take only its text profile, and libavformat neither |
| OCR to WebVTT | It gives wrong text, and needs a model for each language |
| An encoder per link that draws the track | It is outside the plan, so neither shared, saved nor within the budget |
| Renditions for every track and rung in the film's record | A Blu-ray with 30 tracks would add 120 renditions to a record that every host holds |
| Renditions that are named by a rule | Chosen |

`FilmInfo::find_rendition` resolves `720p-with-subtitles-2` to the description of `720p`. Keys carry the full name, so the planner,
the store and replication needed no change beyond the owner's list of renditions to plan. The init segment is that of `720p`.

## Drawing

Cues are drawn after scaling and tone mapping, so they are as sharp as the rung allows and an HDR film does not dim them. Each is
scaled once per segment with premultiplied alpha, by the bit-exact scaler, and blended in integers. A segment therefore stays
a pure function of its name and index.

At first only tracks inside the film's file qualified, because a remux job gives up its slot while it waits for another file, and an encoder's job cannot.
It now keeps its slot, as it does while it waits for the film's own bytes. It asks the film's owner for the file, because only that host may have a swarm session.
The worker keeps the parsed track, so only a run's first segment pays for the transfer and for one interrupted attempt.

## When

Many releases flag a bitmap track in the spoken language as the default. Burning that in would replace `source` by a transcode for
viewers who want no subtitles. Only a default in another language is burnt in unasked.
