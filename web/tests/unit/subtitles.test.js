import assert from "node:assert/strict";
import { test } from "node:test";

import { selectDefaultSubtitles, selectInitialTracks } from "../../src/library/tracks.ts";
import { parseSubtitleSegment } from "../../src/library/webvtt.ts";

/** Each description is a language tag followed by flags. Returns the description of the chosen track. */
function chooseSubtitles(audioDescriptions, subtitleDescriptions) {
  const createTrack = (kind) => (description) => ({
    id: kind === "audio" ? `audio ${description}` : description,
    kind,
    language_tag: description.split(" ")[0] || undefined,
    is_default: description.includes("default"),
    is_forced: description.includes("forced"),
  });
  const tracks = [
    ...audioDescriptions.map(createTrack("audio")),
    ...subtitleDescriptions.map(createTrack("subtitles")),
  ];
  return selectDefaultSubtitles(tracks, tracks[0].id);
}

for (const [audio, subtitles, expected] of [
  [["de"], ["en forced", "de", "de forced"], "de forced"],
  [["pt-BR"], ["pt forced"], "pt forced"],
  [["en"], [" forced", "en forced"], "en forced"],
  [[""], ["en forced"], "en forced"],
  [["en"], ["en default", "fr"], undefined],
  [["en"], ["fr forced"], undefined],
  [["ja"], ["en default forced"], "en default forced"],
  [["ja", "en"], ["en forced", "en default"], "en default"],
  [["en", "ja"], ["en forced", "en default"], "en forced"],
  [["en", "de"], ["de default forced", "en forced"], "en forced"],
]) {
  test(`audio in [${audio}] with subtitles [${subtitles}] shows ${expected}`, () => {
    assert.equal(chooseSubtitles(audio, subtitles), expected);
  });
}

test("a segment's cues keep their identifier, placement and lines", () => {
  const ass = { header: "[Script Info]\n\n", events: [{ start_ms: 1, end_ms: 2, fields: "0" }], has_fonts: false };
  const blocks = [
    "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:0,LOCAL:00:00:00.000",
    `NOTE ${JSON.stringify({ ass })}`,
    "01:00:01.500 --> 01:00:02.000 line:0\n12\n<i>Second</i>",
    '{"image":""}\n00:00:03.000 --> 00:00:04.000',
  ];
  assert.deepEqual(parseSubtitleSegment(`${blocks.join("\n\n")}\n\n`), {
    ass,
    cues: [
      { id: "", startS: 3601.5, endS: 3602, isAtTop: true, text: "12\n<i>Second</i>" },
      { id: '{"image":""}', startS: 3, endS: 4, isAtTop: false, text: "" },
    ],
  });
});

test("a preferred audio track gets its forced subtitles, unless subtitles are turned off", () => {
  const tracks = [
    { id: "audio", kind: "audio" },
    { id: "forced", kind: "subtitles", is_forced: true },
  ];
  assert.equal(selectInitialTracks(tracks, { audioTrack: "audio" }).subtitleTrack, "forced");
  assert.equal(selectInitialTracks(tracks, { audioTrack: "audio", subtitleTrack: undefined }).subtitleTrack, undefined);
});
