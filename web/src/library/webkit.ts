/** Defects of WebKitGTK that no API reveals. */
import type { VideoPlayhead } from "./video_playhead.js";

/** A shorter wait loses less film than another seek would cost. */
const MIN_WAIT_MS = 500;

export function isWebKit(): boolean {
  return /AppleWebKit\/(?!.*Chrome\/)/.test(navigator.userAgent);
}

/** During a wait, its clock may run on and a new rate is lost. A seek to the position of the wait corrects both. */
export class WaitCorrector {
  #wait?: { startMs: number; rate: number; durationMs: number; positionS: number };

  update(video: HTMLVideoElement, playhead: VideoPlayhead): void {
    const [wait, positionS, nowMs] = [this.#wait, playhead.getPositionS(), performance.now()];
    if (playhead.getState() === "waiting") {
      const { startMs = nowMs, rate = video.playbackRate } = wait ?? {};
      // The clock has not started before the first frame.
      this.#wait = { startMs, rate, durationMs: video.played.length > 0 ? nowMs - startMs : 0, positionS };
    } else if (wait && video.seeking) {
      wait.positionS = positionS;
    } else if (wait && video.readyState >= HTMLMediaElement.HAVE_FUTURE_DATA) {
      this.#wait = undefined;
      if (wait.durationMs > MIN_WAIT_MS || wait.rate !== video.playbackRate) {
        playhead.seek(wait.positionS);
      }
    }
  }
}
