import { PlayheadError } from "./api.js";
import { DecoderProbe } from "./decoder_probe.js";
import type { MediaPipeline } from "./media_pipeline.js";
import { EMPTY_BUFFER_S, type VideoPlayhead } from "./video_playhead.js";
import { isWebKit, resumePausedPipeline } from "./webkit.js";

/** A browser that has its media and still shows no new frame for this long has failed. Pre-roll takes seconds. */
const STUCK_TIMEOUT_MS = 6000;
/** The timeout grows by this multiple of a DecoderProbe's duration, up to the maximum. */
const PROBE_DURATION_FACTOR = 10;
const MAX_STUCK_TIMEOUT_MS = 30_000;
const PROBE_DELAY_MS = 3000;
/** A seek resets the browser's demuxers and decoders and keeps the buffer, so one is tried after this time. */
const RESET_DELAY_MS = 3000;
/** WebKit gets another play() once the position has not changed for this long. */
const RESUME_DELAY_MS = 400;
/** A longer time between two updates means that the page was suspended. */
const MAX_UPDATE_INTERVAL_MS = 1000;
/** Browsers round `currentTime` down. */
const GAP_END_OFFSET_S = 1e-3;

/** Guarantees that playback moves on, or fails, once its media has been loaded. */
export class ProgressMonitor {
  readonly #video: HTMLVideoElement;
  readonly #playhead: VideoPlayhead;
  readonly #pipeline: MediaPipeline;
  readonly #onFailure: (error: PlayheadError) => void;
  #previous = { positionS: NaN, timeMs: 0 };
  #stuckDurationMs = 0;
  /** The position of the latest seek that was to end a stall. */
  #resetPositionS = NaN;
  #probe?: DecoderProbe;
  #gapTimer?: ReturnType<typeof setTimeout>;

  constructor(
    video: HTMLVideoElement,
    playhead: VideoPlayhead,
    pipeline: MediaPipeline,
    onFailure: (error: PlayheadError) => void,
  ) {
    this.#video = video;
    this.#playhead = playhead;
    this.#pipeline = pipeline;
    this.#onFailure = onFailure;
  }

  update(): void {
    const video = this.#video;
    const [positionS, timeMs] = [this.#playhead.getPositionS(), performance.now()];
    const shouldMove = video.seeking || video.readyState === 0 || !(video.paused || video.ended || !video.playbackRate);
    const isStuck = shouldMove && positionS === this.#previous.positionS && this.#pipeline.hasLoaded(positionS);
    const elapsedMs = Math.min(timeMs - this.#previous.timeMs, MAX_UPDATE_INTERVAL_MS);
    this.#stuckDurationMs = isStuck && !document.hidden ? this.#stuckDurationMs + elapsedMs : 0;
    this.#previous = { positionS, timeMs };
    this.#updateProbe();
    const probeDurationMs = this.#probe?.getDurationMs() ?? 0;
    const timeoutMs = Math.min(STUCK_TIMEOUT_MS + PROBE_DURATION_FACTOR * probeDurationMs, MAX_STUCK_TIMEOUT_MS);
    const slowdown = 1 / Math.min(video.playbackRate || 1, 1);
    if (this.#stuckDurationMs > timeoutMs * slowdown) {
      const message = `the browser does not play the loaded media at ${positionS.toFixed(1)} s`;
      this.#onFailure(PlayheadError.createFatal("playback_failed", message));
    } else if (this.#stuckDurationMs > RESET_DELAY_MS * slowdown && this.#mayReset(positionS)) {
      this.#resetPositionS = positionS;
      this.#stuckDurationMs = 0;
      this.#playhead.seek(positionS);
    } else {
      if (this.#stuckDurationMs > RESUME_DELAY_MS && isWebKit()) {
        resumePausedPipeline(video);
      }
      this.#skipGap();
    }
  }

  stop(): void {
    clearTimeout(this.#gapTimer);
    this.#probe?.stop();
  }

  /**
   * A browser may move on by a few frames and stall again, which is the same stall. Before its first frame, a seek
   * can deadlock WebKit.
   */
  #mayReset(positionS: number): boolean {
    const isRepeated = Math.abs(positionS - this.#resetPositionS) < EMPTY_BUFFER_S;
    const { readyState, played } = this.#video;
    return !isRepeated && readyState > HTMLMediaElement.HAVE_NOTHING && (played.length > 0 || !isWebKit());
  }

  /** WebKit on a phone loads no video that the user has not started, so its probe would never end. */
  #updateProbe(): void {
    if (this.#stuckDurationMs === 0) {
      this.#probe?.stop();
      this.#probe = undefined;
    } else if (this.#stuckDurationMs > PROBE_DELAY_MS && !isWebKit()) {
      this.#probe ??= new DecoderProbe();
    }
  }

  /**
   * A damaged segment leaves a gap, and so can a switch from `source` with a short buffer: its last B-frames depend on
   * a frame that has been replaced. Chromium plays the sound on through a gap in the video, so the skip is timed.
   */
  #skipGap(): void {
    clearTimeout(this.#gapTimer);
    const { buffered } = this.#video;
    const { positionS, rate } = this.#playhead.getPosition();
    const starts = Array.from({ length: buffered.length }, (_, index) => buffered.start(index));
    const nextIndex = starts.findIndex((startS) => startS > positionS);
    const earlierCount = nextIndex < 0 ? starts.length : nextIndex;
    const gapStartS = Math.max(earlierCount > 0 ? buffered.end(earlierCount - 1) : 0, positionS);
    const damageEndS = this.#pipeline.getDamageEndS(gapStartS);
    const gapEndS = damageEndS ?? (nextIndex < 0 ? this.#pipeline.getOpenGapEndS() : starts[nextIndex]);
    if (
      gapEndS === undefined ||
      gapStartS - positionS > EMPTY_BUFFER_S ||
      (damageEndS === undefined && !this.#pipeline.isGapFinal(gapStartS, gapEndS))
    ) {
      return;
    }
    const skipGap = (): void => void this.#playhead.seek(gapEndS + GAP_END_OFFSET_S);
    if (rate > 0 && !this.#video.seeking && this.#video.readyState >= HTMLMediaElement.HAVE_FUTURE_DATA) {
      this.#gapTimer = setTimeout(skipGap, (1000 * (gapStartS - positionS)) / rate);
    } else if (gapStartS === positionS || nextIndex < 0 || this.#stuckDurationMs > 0) {
      skipGap();
    }
  }
}
