import { sleepFor, type SeekRange } from "./api.js";
import type { Position } from "./segment_run.js";
import type { PlaybackState } from "./viewing.js";
import { isWebKit, waitForFrame } from "./webkit.js";

/** Browsers stop this far before the end of the buffer. */
export const EMPTY_BUFFER_S = 0.5;
/** Browsers play across a gap of this length. */
const BUFFER_HOLE_S = 0.1;
/** Browsers round `currentTime` down, which would move a seek to a seek point into the segment before it. */
const SEEK_POINT_OFFSET_S = 1e-3;
/** No frame has the time of the film's end, so a seek to the end first presents the frame this far before it. */
export const LAST_FRAME_OFFSET_S = 0.03;
/** Without compositing, WebKitGTK reports no frames. */
const LAST_FRAME_TIMEOUT_MS = 3000;

/** Returns the position to seek to after the proxy has chosen `chosenS` for an approximate seek to `requestedS`. */
export function getSeekTargetS(requestedS: number, chosenS: number): number {
  return chosenS === requestedS || chosenS === 0 ? chosenS : chosenS + SEEK_POINT_OFFSET_S;
}

/** The position, state and buffer of a video element, also before it has media and can seek. */
export class VideoPlayhead {
  /** The position until the video element has reached it. */
  startPositionS?: number;
  /** Set until the proxy has chosen a start position in it, or a seek has replaced that. */
  startRange?: SeekRange;
  readonly #video: HTMLVideoElement;
  readonly #durationS: number;
  /** The target of the seek in progress, if the library knows of it. */
  #seekTargetS = NaN;
  #isSeekingToEnd = false;
  /** WebKitGTK can end a seek before it has decoded the frame. This resolves when it presents the last one. */
  #lastFrame?: Promise<void>;
  /** The `currentTime` of the video element without media at the latest seek(). */
  #earlyTimeS = 0;
  /** The latest `currentTime` that getPositionS() has read, except for the 0 that WebKitGTK can report after an error. */
  #validTimeS = 0;

  constructor(video: HTMLVideoElement, durationS: number, positionS: number, range?: SeekRange) {
    this.#video = video;
    this.#durationS = durationS;
    this.startPositionS = this.clampPosition(positionS);
    this.startRange = range && this.clampRange(this.startPositionS, range);
  }

  clampPosition(positionS: number): number {
    if (!Number.isFinite(positionS)) {
      throw new RangeError(`positionS is ${positionS}; expected a finite number`);
    }
    return Math.min(Math.max(positionS, 0), this.#durationS);
  }

  /** Limits `range` to the film, and extends it to contain `positionS`. */
  clampRange(positionS: number, { minS, maxS }: SeekRange): SeekRange {
    return { minS: this.clampPosition(Math.min(minS, positionS)), maxS: this.clampPosition(Math.max(maxS, positionS)) };
  }

  /** Applies the position that the proxy chose when the viewing opened. */
  resolveStartRange(chosenS: number): void {
    if (this.startRange) {
      this.startPositionS = getSeekTargetS(this.getPositionS(), chosenS);
      this.startRange = undefined;
    }
  }

  /** Returns false if the video element has no media yet, so that only the start position has changed. */
  seek(positionS: number): boolean {
    const hasMedia = this.#video.readyState > HTMLMediaElement.HAVE_NOTHING;
    this.startRange = undefined;
    this.startPositionS = hasMedia ? undefined : positionS;
    if (hasMedia) {
      const isSeekingToEnd = positionS >= this.#durationS;
      const timeS = isSeekingToEnd ? this.#durationS - LAST_FRAME_OFFSET_S : positionS;
      this.#setCurrentTime(timeS);
      this.#seekTargetS = this.#video.currentTime;
      this.#isSeekingToEnd = isSeekingToEnd;
      this.#lastFrame = isSeekingToEnd && isWebKit() ? waitForFrame(this.#video, timeS - EMPTY_BUFFER_S) : undefined;
    } else {
      this.#earlyTimeS = this.#video.currentTime;
    }
    return hasMedia;
  }

  /** The element's own setter may be that of FirstFrameGuard. */
  #setCurrentTime(timeS: number): void {
    Reflect.set(HTMLMediaElement.prototype, "currentTime", timeS, this.#video);
  }

  /** Returns a `currentTime` that was set before seekToStart(). Without media, no event reports it. */
  findEarlySeekS(): number | undefined {
    const { currentTime, seeking, readyState } = this.#video;
    // WebKitGTK has begun to play from time 0 when it reports the first frame, for which seekToStart() may wait.
    const mayHavePlayed = readyState >= HTMLMediaElement.HAVE_CURRENT_DATA && !seeking;
    const isSet = currentTime > 0 ? currentTime !== this.#earlyTimeS && !mayHavePlayed : seeking;
    return this.startPositionS !== undefined && isSet ? this.clampPosition(currentTime) : undefined;
  }

  /** Call it once the video element has media. */
  seekToStart(toleranceS = 0): void {
    const positionS = this.getPositionS();
    this.startPositionS = undefined;
    if (Math.abs(this.#video.currentTime - positionS) > toleranceS) {
      this.seek(positionS);
    }
  }

  /** Returns false if the seek in progress came through the video element, and adoptSeek() has not followed. */
  isOwnSeek(): boolean {
    return Math.abs(this.#video.currentTime - this.#seekTargetS) < SEEK_POINT_OFFSET_S;
  }

  /** Call it for a seek that came through the video element. */
  adoptSeek(): void {
    this.#seekTargetS = this.#video.currentTime;
    this.#isSeekingToEnd = false;
    if (this.#seekTargetS > this.#durationS - SEEK_POINT_OFFSET_S) {
      this.seek(this.#durationS);
    }
  }

  /** Call it at `seeked`. A later seek to the same target is a new one. */
  finishSeek(): void {
    const video = this.#video;
    if (video.seeking) {
      return;
    }
    const lastFrame = this.#lastFrame;
    if (this.#isSeekingToEnd && lastFrame && video.paused) {
      void Promise.race([lastFrame, sleepFor(LAST_FRAME_TIMEOUT_MS)]).then(() => {
        if (this.#lastFrame === lastFrame && this.isOwnSeek()) {
          this.#lastFrame = undefined;
          this.finishSeek();
        }
      });
      return;
    }
    this.#seekTargetS = NaN;
    if (this.#isSeekingToEnd && video.paused && !video.ended) {
      this.#seekTargetS = video.duration;
      this.#setCurrentTime(video.duration);
    }
    this.#isSeekingToEnd = false;
  }

  getPosition(): Position {
    return { positionS: this.getPositionS(), rate: this.getState() === "playing" ? this.#video.playbackRate : 0 };
  }

  getPositionS(): number {
    const { currentTime, error } = this.#video;
    if (currentTime > 0 || !error) {
      this.#validTimeS = currentTime;
    }
    const isAtEnd = this.#video.ended || (this.#isSeekingToEnd && this.isOwnSeek());
    return this.startPositionS ?? (isAtEnd ? this.#durationS : this.clampPosition(this.#validTimeS));
  }

  /** Returns the end of the buffered range at `positionS`, or `positionS` if that is not buffered. */
  getBufferedEndS(positionS = this.getPositionS()): number {
    const { buffered } = this.#video;
    for (let index = 0; index < buffered.length; index += 1) {
      if (buffered.start(index) <= positionS + BUFFER_HOLE_S && positionS < buffered.end(index)) {
        return buffered.end(index);
      }
    }
    return positionS;
  }

  getSecondsToStall(): number {
    const positionS = this.getPositionS();
    const endS = this.getBufferedEndS(positionS);
    return endS > positionS && endS > this.#durationS - EMPTY_BUFFER_S ? Infinity : endS - positionS;
  }

  /** `waiting` outranks other viewers' work, so a seek inside the buffer does not state it. */
  getState(): PlaybackState {
    const video = this.#video;
    const isInterrupted = video.seeking || (video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA && !video.ended);
    if (isInterrupted && this.getSecondsToStall() < EMPTY_BUFFER_S) {
      return "waiting";
    }
    return video.paused || video.playbackRate === 0 ? "paused" : "playing";
  }
}
