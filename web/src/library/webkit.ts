/** Defects of WebKitGTK that no API reveals. */
import { concatenateBytes, type Bytes } from "./api.js";
import { encodeFragment, parseSamples, readTimescale } from "./mp4_fragment.js";
import type { VideoPlayhead } from "./video_playhead.js";

/** A shorter wait loses less film than another seek would cost. */
const MIN_WAIT_MS = 500;
/** A first frame that takes longer than this after the metadata is waiting for its segment. */
const FIRST_FRAME_TIMEOUT_MS = 3000;
/** It exceeds any ordinary reordering of frames. */
const DECODING_LEAD_S = 0.5;
/** The decoding times at the film's start cannot be negative, so they are divided by this instead. */
const START_COMPRESSION_FACTOR = 16;

export function isWebKit(): boolean {
  return /AppleWebKit\/(?!.*Chrome\/)/.test(navigator.userAgent);
}

/** WebKit on Linux plays with GStreamer. */
export function usesGStreamer(): boolean {
  return isWebKit() && navigator.userAgent.includes("Linux");
}

/**
 * GStreamer delays the frames of a fragment by its largest negative composition offset. This returns the video `segment`
 * with earlier decoding times, which leave no offset negative. A transcode needs them too, so that they ascend at a switch.
 * Within a fragment they would have to differ by the frames' durations, so each frame gets its own.
 */
export function advanceDecodingTimes(segment: Bytes, initSegment: Bytes): Bytes {
  const lead = DECODING_LEAD_S * readTimescale(initSegment);
  const advanceTime = (time: number): number => Math.floor(Math.max(time - lead, time / START_COMPRESSION_FACTOR));
  return concatenateBytes(
    parseSamples(segment).map((sample) =>
      encodeFragment([{ ...sample, decodingTime: advanceTime(sample.decodingTime) }]),
    ),
  );
}

/** Resolves when `video` presents a frame from `minTimeS` on, and never if it does not report frames. */
export function waitForFrame(video: Partial<HTMLVideoElement>, minTimeS: number): Promise<void> {
  return new Promise((resolve) => {
    const checkNextFrame = (): void =>
      void video.requestVideoFrameCallback?.((_, { mediaTime }) =>
        mediaTime >= minTimeS ? resolve() : checkNextFrame(),
      );
    checkNextFrame();
  });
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

/**
 * While its pipeline prerolls after a seek, it reverts pause() at once, and pauses the pipeline afterwards, even if play()
 * has followed. So until `signal` aborts, a pause during a seek takes effect at its end, and is only reported before.
 * A preroll can outlast its seek; a reverted call is then repeated.
 */
export function deferPausesDuringSeeks(video: HTMLVideoElement, signal: AbortSignal): void {
  const { prototype } = HTMLMediaElement;
  let isPausePending = false;
  const isPipelinePaused = (): boolean => Reflect.get(prototype, "paused", video);
  const applyPause = (): void => {
    isPausePending = false;
    prototype.pause.call(video);
    if (!isPipelinePaused()) {
      prototype.pause.call(video);
    }
  };
  const setPausePending = (isPending: boolean): void => {
    if (isPausePending !== isPending) {
      isPausePending = isPending;
      setTimeout(() => video.dispatchEvent(new Event(isPending ? "pause" : "play")));
    }
  };
  video.pause = (): void => (video.seeking && !isPipelinePaused() ? setPausePending(true) : applyPause());
  video.play = (): Promise<void> => {
    setPausePending(false);
    return prototype.play.call(video);
  };
  Object.defineProperty(video, "paused", { configurable: true, get: () => isPausePending || isPipelinePaused() });
  video.addEventListener("seeked", () => isPausePending && !video.seeking && applyPause(), { signal });
  signal.addEventListener("abort", () => {
    ["pause", "play", "paused"].forEach((name) => Reflect.deleteProperty(video, name));
    if (isPausePending) {
      applyPause();
    }
  });
}

/** After a pause and a play() during one preroll, its pipeline is paused while the video element is not. */
export function resumePausedPipeline(video: HTMLVideoElement): void {
  if (!video.paused && !video.seeking && !video.ended) {
    video.play().catch(() => undefined);
  }
}

/**
 * A seek or a change of audio track between the metadata and the first frame can deadlock the page (WebKit bug 272975).
 * This defers both, and until then passes the video element's `currentTime` setter on to `onSeek`. It always passes on
 * a seek to the end, which the element itself turns into a seek to time 0.
 */
export class FirstFrameGuard {
  readonly #video: HTMLVideoElement;
  /** undefined once nothing is deferred any more. */
  #actions?: (() => void)[] = [];

  constructor(video: HTMLVideoElement, signal: AbortSignal, onSeek: (positionS: number) => void) {
    this.#video = video;
    const get = (): number => Reflect.get(HTMLMediaElement.prototype, "currentTime", video);
    const set = (value: unknown): void => {
      // The element's own setter converts its value too.
      const timeS = Number(value);
      if (this.#actions || timeS >= video.duration) {
        onSeek(timeS);
      } else {
        Reflect.set(HTMLMediaElement.prototype, "currentTime", timeS, video);
      }
    };
    Object.defineProperty(video, "currentTime", { configurable: true, get, set });
    const releaseActions = (): void => {
      const actions = this.#actions;
      this.#actions = undefined;
      actions?.forEach((action) => signal.aborted || action());
    };
    video.addEventListener("loadedmetadata", () => setTimeout(releaseActions, FIRST_FRAME_TIMEOUT_MS), { signal });
    video.addEventListener("loadeddata", releaseActions, { signal });
    signal.addEventListener("abort", releaseActions);
    signal.addEventListener("abort", () => Reflect.deleteProperty(video, "currentTime"));
  }

  /** Returns false, and drops `action`, if the caller may act at once. */
  deferAction(action: () => void): boolean {
    const actions = this.#video.readyState > HTMLMediaElement.HAVE_NOTHING ? this.#actions : undefined;
    actions?.push(action);
    return actions !== undefined;
  }
}
