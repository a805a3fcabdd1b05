import { useEffect } from "preact/hooks";

const CONTROLS_HEIGHT_PX = 68;
/** Browsers draw a line of a cue at about this share of the video's height. */
const LINE_HEIGHT_SHARE = 0.06;
/** The style sheet keeps cues readable on a phone. */
const MIN_LINE_HEIGHT_PX = 17;

/** Keeps the cues at the bottom of `video` above the controls. Firefox has no style for that, so their line is set. */
export function useRaisedCues(video: HTMLVideoElement | undefined, areControlsShown: boolean): void {
  useEffect(() => {
    if (!video) {
      return;
    }
    const placeCues = (): void => {
      const marginPx = ((video.parentElement?.offsetHeight ?? 0) - video.offsetHeight) / 2;
      const coveredPx = Math.max(CONTROLS_HEIGHT_PX - marginPx, 0);
      const lineCount = Math.ceil(coveredPx / Math.max(LINE_HEIGHT_SHARE * video.offsetHeight, MIN_LINE_HEIGHT_PX));
      video.parentElement?.style.setProperty("--uncovered-share", String(1 - coveredPx / video.offsetHeight));
      const cues = [...video.textTracks].flatMap(({ activeCues }) => [...(activeCues ?? [])] as VTTCue[]);
      for (const cue of cues.filter(({ line }) => line !== 0)) {
        // Firefox places a cue's first line there.
        const line = areControlsShown && lineCount > 0 ? -lineCount - cue.text.split("\n").length : "auto";
        if (cue.line !== line) {
          // Chromium keeps the position of a cue that is showing.
          const { track } = cue;
          track?.removeCue(cue);
          cue.line = line;
          track?.addCue(cue);
        }
      }
    };
    placeCues();
    // The event of a track element does not bubble.
    video.addEventListener("cuechange", placeCues, { capture: true });
    return () => video.removeEventListener("cuechange", placeCues, { capture: true });
  });
}
